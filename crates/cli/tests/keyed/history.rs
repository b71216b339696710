//! Judges what workers were told of one key.
//!
//! Each operation concerns one key, so the whole history is strictly serializable if each key's is.

use std::collections::HashSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// The key had this id, or none, and was left so.
    Saw(Option<u64>),
    Inserted(u64),
    Deleted(u64),
    /// A deletion that had no answer.
    MayHaveDeleted,
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub start: u64,
    /// The largest number, if it had no answer.
    pub end: u64,
    pub effect: Effect,
}

/// Whether there is an order of the operations that explains them all, and agrees with the clock.
pub fn is_explained(mut operations: Vec<Operation>) -> bool {
    let mut ids = HashSet::new();
    if !operations.iter().all(|it| if let Effect::Inserted(id) = it.effect { ids.insert(id) } else { true }) {
        return false;
    }
    operations.sort_by_key(|operation| operation.start);
    let (mut open, mut tried) = (vec![(Vec::from_iter(0..operations.len()), None)], HashSet::new());
    while let Some((left, state)) = open.pop() {
        let effect = |place: usize| operations[left[place]].effect;
        if (0..left.len()).all(|place| effect(place) == Effect::MayHaveDeleted) {
            return true;
        }
        let first_end = left.iter().map(|&index| operations[index].end).min().unwrap();
        let may_be_next = 0..left.partition_point(|&index| operations[index].start <= first_end);
        // It never hurts to take at once what changes nothing.
        let look = may_be_next.clone().find(|&place| effect(place) == Effect::Saw(state));
        for place in look.map_or(may_be_next, |place| place..place + 1) {
            let next = match (effect(place), state) {
                (Effect::Saw(seen), _) if seen == state => state,
                (Effect::Inserted(id), None) => Some(id),
                (Effect::Deleted(id), Some(present)) if id == present => None,
                (Effect::MayHaveDeleted, Some(_)) => None,
                _ => continue,
            };
            let rest = ([&left[..place], &left[place + 1..]].concat(), next);
            if tried.insert(rest.clone()) {
                open.push(rest);
            }
        }
    }
    false
}

#[test]
fn the_judge_tells_right_histories_from_wrong_ones() {
    use Effect::{Deleted, Inserted, MayHaveDeleted, Saw};
    let judge = |history: &[(u64, u64, Effect)]| {
        is_explained(history.iter().map(|&(start, end, effect)| Operation { start, end, effect }).collect())
    };
    assert!(judge(&[(0, 9, Inserted(1)), (1, 2, Saw(None)), (3, 4, Inserted(2)), (5, 6, Deleted(2))]));
    assert!(judge(&[
        (0, 1, Inserted(1)),
        (2, u64::MAX, MayHaveDeleted),
        (3, 4, Saw(Some(1))),
        (5, 6, Saw(None))
    ]));
    assert!(!judge(&[(0, 9, Inserted(1)), (0, 9, Inserted(2))]), "a key is there twice");
    assert!(!judge(&[(0, 1, Inserted(1)), (2, 3, Saw(None))]), "a key is missed");
    assert!(!judge(&[(0, 9, Inserted(1)), (1, 2, Saw(Some(1))), (3, 4, Saw(None))]), "a read goes back");
    assert!(!judge(&[(0, 1, Inserted(1)), (2, 9, Deleted(1)), (2, 9, Deleted(1))]), "it is deleted twice");
    assert!(!judge(&[(0, 1, Inserted(1)), (2, 3, Deleted(1)), (4, 5, Inserted(1))]), "an id comes back");
    assert!(!judge(&[(0, 1, Inserted(1)), (2, 3, Saw(None)), (4, u64::MAX, MayHaveDeleted)]), "too soon");
}
