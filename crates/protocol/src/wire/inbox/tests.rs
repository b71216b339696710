//! Batches go through an inbox and the log, and must do to records what their steps would.

use super::heading::HEADING_BYTES;
use super::*;
use crate::map::{Map, Placement};
use crate::model::bounded::Guard;
use crate::model::form::Form;
use crate::model::ids::{BatchNumber, Epoch, Incarnation, MemberIndex, TableId, WriterId};
use crate::model::slot;
use crate::model::table::{Place, Shape};
use crate::model::update::{Action, Change, Span, Step};
use crate::wire::{edits, layout};
use farline_verbs::Region;
use std::collections::{BTreeMap, BTreeSet};
use zerocopy::IntoBytes;

type Edit = (Place, Span, Change, u64);

const SHAPES: [Shape; 3] = [
    Shape::new(TableId(16), 96, 0, 2_000_000_000),
    Shape::new(TableId(17), 8, 0, 1 << 40),
    Shape::new(TableId(u32::MAX - 1), 4096, 0, 3),
];

/// What the one holder gets, behind the heading.
fn post(changes: &mut Changes, posts: &mut Posts, edits: &[Edit], freed: &[Place]) -> Vec<u64> {
    changes.clear();
    for &(place, span, change, operand) in edits {
        let record = changes.record(place);
        changes.edit(record, span, change, operand);
    }
    for &place in freed {
        let record = changes.record(place);
        changes.free_lock(record, slot::Words::PRIMARY);
    }
    encode(changes, posts)
}

fn encode(changes: &Changes, posts: &mut Posts) -> Vec<u64> {
    let member = crate::fingerprint::member();
    let placement = Placement { holders: [MemberIndex(0)][..].into(), ..Placement::default() };
    let map = Map { shards: vec![placement], ..Map::first(77, Epoch(2), vec![member]) };
    posts.encode(&map, Incarnation(1), BatchNumber(1), changes, Enclosures::default());
    posts.bytes(MemberIndex(0)).as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect()
}

fn find(post: &[u64]) -> (Vec<u64>, std::ops::Range<usize>) {
    let (inboxes, mut words) = (Region::sparse(layout::inboxes_bytes(2)).unwrap(), Vec::new());
    let writer = Session { writer_id: WriterId(1), incarnation: Incarnation(1) };
    let cell_words = post.len().min(layout::CELL_BYTES as usize / 8);
    inboxes.write(layout::Row::Usual.cell_offset(writer.writer_id, BatchNumber(1)), &post[..cell_words]);
    for place in [|id, batch| layout::Row::Usual.batch_offset(id, batch), layout::large_batch_offset] {
        inboxes.write(
            place(writer.writer_id, BatchNumber(1)) + HEADING_BYTES as u64,
            &post[HEADING_BYTES / 8..],
        );
    }
    let range =
        Posted::find(&inboxes, writer, BatchNumber(1)).unwrap().copy_if_whole(&inboxes, &mut words).unwrap();
    (words, range)
}

fn draw(random: &mut fastrand::Rng) -> Vec<Edit> {
    let mut place = |_| {
        let shape = SHAPES[random.usize(..3)];
        shape.place(random.u64(..shape.record_count) >> (28 * random.u32(..2)))
    };
    let places = Vec::from_iter((0..60).map(&mut place));
    let (places, is_plain) = (&places[..random.usize(1..=60)], random.bool());
    let count = random.usize(..400);
    let edit = |_| {
        let (place, change) =
            (places[random.usize(..places.len())], Change::ALL[random.usize(..Change::ALL.len())]);
        let bytes = if change == Change::AddFloat { 4 << random.usize(..2) } else { random.usize(1..=8) };
        let span = Span::new(8 * random.usize(..place.record_words()) + random.usize(..=8 - bytes), bytes);
        let span = if is_plain { Span::new(0, 8) } else { span };
        (place, span, change, (random.i64(..) >> random.u32(..64)) as u64)
    };
    (0..count).map(edit).collect()
}

#[test]
fn entries_and_their_copies_in_the_log_do_what_the_edits_would() {
    let (mut random, mut changes, mut posts) =
        (fastrand::Rng::with_seed(1), Changes::default(), Posts::default());
    for _ in 0..500 {
        let edits = draw(&mut random);
        let mut freed = Vec::from_iter(edits.iter().map(|edit| edit.0).filter(|_| random.u8(..9) == 0));
        freed.push(SHAPES[0].place(12345));
        let mut expected = BTreeMap::new();
        for &(place, span, change, operand) in &edits {
            change.apply(span, operand, expected.entry((place.table, place.offset)).or_insert(vec![7; 688]));
        }
        let (words, range) = find(&post(&mut changes, &mut posts, &edits, &freed));
        let (bytes, mut applied, mut unlocked) = (words.as_bytes(), BTreeMap::new(), BTreeSet::new());
        for group in groups(bytes, range) {
            let record_words = SHAPES.iter().find(|it| it.table == group.table).unwrap().record_words();
            for entry in group.entries(bytes) {
                unlocked.extend(group.frees_locks.then_some((group.table, entry.offset)));
                let (mut slot, mut replayed, mut log) = (vec![7; 688], vec![7; 688], vec![0; 8]);
                edits::apply(group.pattern(bytes).edits(record_words), bytes, entry.operands, &mut slot);
                log.extend(&bytes[group.pattern_range.clone()]);
                log.extend(&bytes[entry.operands..][..group.pattern(bytes).operand_bytes()]);
                edits::apply_runs(&log, 8..log.len(), record_words, &mut replayed);
                assert_eq!(slot, replayed);
                assert!(!group.has_edits() || applied.insert((group.table, entry.offset), slot).is_none());
            }
        }
        assert_eq!(applied, expected);
        assert_eq!(unlocked, freed.iter().map(|place| (place.table, place.offset)).collect());
    }
}

#[test]
fn a_member_is_told_to_free_only_its_named_words_and_gets_no_other_bare_entry() {
    let holders = |first: u16| (0..3).map(|rank| MemberIndex((first + rank) % 3)).collect();
    let shards =
        Vec::from_iter((0..4).map(|first| Placement { holders: holders(first), ..Placement::default() }));
    let map = Map { shards, ..Map::first(77, Epoch(2), vec![crate::fingerprint::member(); 3]) };
    let (mut random, mut changes, mut posts) =
        (fastrand::Rng::with_seed(4), Changes::default(), Posts::default());
    let (shape, mut expected) = (Shape::new(TableId(16), 96, 2, 1000), BTreeSet::new());
    changes.clear();
    for place in (0..200).map(|id| shape.place(id)) {
        let (record, has_edits) = (changes.record(place), random.bool());
        if has_edits {
            changes.edit(record, Span::new(0, 8), Change::Set, 1);
        }
        for (rank, &member) in map.placement(place.shard).holders.iter().enumerate() {
            let is_named = random.bool();
            if is_named {
                changes.free_lock(record, slot::Words::at(rank));
            }
            expected.extend((has_edits || is_named).then_some((member, place.offset, has_edits, is_named)));
        }
    }
    posts.encode(&map, Incarnation(1), BatchNumber(1), &changes, Enclosures::default());
    let mut found = BTreeSet::new();
    for member in map.indexes() {
        let post = Vec::from_iter(posts.bytes(member).as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)));
        let (words, range) = find(&post);
        for group in groups(words.as_bytes(), range) {
            for entry in group.entries(words.as_bytes()) {
                assert!(found.insert((member, entry.offset, group.has_edits(), group.frees_locks)));
            }
        }
    }
    assert_eq!(found, expected);
}

/// In how many of 200 batches the entries do something else than the edits of the updates that are not refused.
fn guarded_batches_that_go_wrong() -> usize {
    let (mut random, mut changes, mut posts) =
        (fastrand::Rng::with_seed(3), Changes::default(), Posts::default());
    let is_refused = |guard: Guard| guard.0 % 3 == 1;
    let goes_wrong = |_: &usize| {
        let (mut expected, mut applied) = (BTreeMap::new(), BTreeMap::new());
        changes.clear();
        for ((place, span, change, operand), number) in draw(&mut random).into_iter().zip(1..) {
            let guard = if random.bool() { Guard(number) } else { Guard::NONE };
            let change = if random.bool() { Change::AddInteger } else { change };
            // Fields never overlap.
            let span = Span::new(8 * span.word(), 8);
            let record = changes.guarded_record(place, guard);
            changes.edit(record, span, change, operand);
            if !is_refused(guard) {
                change.apply(
                    span,
                    operand,
                    expected.entry((place.table, place.offset)).or_insert(vec![7; 688]),
                );
            }
        }
        let (words, range) = find(&encode(&changes, &mut posts));
        let bytes = words.as_bytes();
        for group in groups(bytes, range) {
            for entry in group.entries(bytes).filter(|&entry| !is_refused(group.guard(bytes, entry))) {
                let slot = applied.entry((group.table, entry.offset)).or_insert(vec![7; 688]);
                edits::apply(group.pattern(bytes).edits(512), bytes, entry.operands, slot);
            }
        }
        applied != expected
    };
    (0..200).filter(goes_wrong).count()
}

#[test]
fn guarded_entries_of_one_record_take_effect_in_the_order_of_their_updates() {
    assert_eq!(guarded_batches_that_go_wrong(), 0);
    #[cfg(feature = "sabotage")]
    assert!(farline_verbs::rules::Rule::B7.without(guarded_batches_that_go_wrong) > 100);
}

/// In how many of 400 batches of whole updates the entries do something else than the steps, and how many entries they have.
fn batches_of_forms_that_go_wrong(has_only_moves: bool) -> (usize, usize) {
    let (mut random, mut changes, mut posts) =
        (fastrand::Rng::with_seed(5), Changes::default(), Posts::default());
    let (add, set) = (Action::Counter(Change::AddInteger), Action::Plain(Change::Set));
    // Each step's record and word. Word 0 is plain, and the last form sets a whole record.
    let shapes: [&[(u64, usize, Action)]; 6] = [
        &[(0, 0, set), (1, 1, add), (1, 2, add), (2, 1, add), (2, 2, add)],
        &[(0, 0, set), (1, 0, set), (0, 1, add)],
        &[(0, 2, add)],
        &[(0, 1, Action::Counter(Change::MaxUnsigned)), (1, 1, add), (0, 1, add)],
        &[(0, 2, Action::Counter(Change::Set))],
        &[(0, 0, set), (0, 1, set), (0, 2, set)],
    ];
    let forms = shapes.map(|steps| {
        let step = |&(id, word, action): &_| Step {
            place: SHAPES[0].place(id),
            operand: 0,
            span: Span::new(8 * word, 8),
            action,
        };
        std::sync::Arc::new(Form::of(&Vec::from_iter(steps.iter().map(step)), &mut Vec::new()))
    });
    let (mut wrong, mut entries) = (0, 0);
    for _ in 0..400 {
        let (mut expected, mut applied, mut locked) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        let (rare, mut last_guard) = (random.usize(2..forms.len()), 0);
        changes.clear();
        for _ in 0..20 {
            let form = &forms[if has_only_moves { 0 } else { [0, 0, 1, 1, 2, rare][random.usize(..6)] }];
            let mut updates = changes.column(form);
            for _ in 0..random.usize(1..8) {
                let mut id = |record| random.u64(..if has_only_moves && record == 0 { 1 << 30 } else { 40 });
                let places = Vec::from_iter((0..form.records()).map(|record| SHAPES[0].place(id(record))));
                let operands =
                    Vec::from_iter(form.steps().iter().map(|_| random.u64(..) >> random.u32(..64)));
                let words =
                    Vec::from_iter(form.locked().iter().map(|it| {
                        slot::Words::first(locked.insert(places[it.record as usize].offset).into())
                    }));
                let is_guarded = !has_only_moves && random.u8(..4) == 0;
                last_guard += 7 * u16::from(is_guarded);
                let guard = if is_guarded { Guard(last_guard) } else { Guard::NONE };
                updates.push(&places, &operands, &words, guard);
                for (step, &operand) in form.steps().iter().zip(&operands).filter(|_| guard.0 % 3 != 1) {
                    let slot = expected.entry(places[step.record as usize].offset).or_insert([7; 16]);
                    step.action.posted_change().unwrap().apply(step.span, operand, slot);
                }
            }
        }
        let (words, range) = find(&encode(&changes, &mut posts));
        let (bytes, mut unlocked) = (words.as_bytes(), BTreeSet::new());
        for group in groups(bytes, range) {
            for entry in group.entries(bytes) {
                entries += 1;
                unlocked.extend(group.frees_locks.then_some(entry.offset));
                if group.has_edits() && group.guard(bytes, entry).0 % 3 != 1 {
                    let slot = applied.entry(entry.offset).or_insert([7; 16]);
                    edits::apply(group.pattern(bytes).edits(12), bytes, entry.operands, slot);
                }
            }
        }
        assert_eq!(unlocked, locked);
        wrong += usize::from(applied != expected);
    }
    (wrong, entries)
}

#[test]
fn whole_updates_take_effect_in_their_order_and_popular_counters_are_summed() {
    assert_eq!(batches_of_forms_that_go_wrong(false).0, 0);
    #[cfg(feature = "sabotage")]
    assert!(farline_verbs::rules::Rule::B7.without(|| batches_of_forms_that_go_wrong(false)).0 > 100);
    // Some 80 moves, among 40 communities.
    let (wrong, entries) = batches_of_forms_that_go_wrong(true);
    assert!(wrong == 0 && entries < 400 * 125, "{wrong} {entries}");
}

#[test]
fn a_move_among_two_billion_records_takes_under_fifty_bytes_for_each_copy() {
    let (mut random, mut edits, mut freed) = (fastrand::Rng::with_seed(1), Vec::new(), Vec::new());
    let word = |word: usize| Span::new(8 * word, 8);
    for _ in 0..100 {
        let [vertex, from, to] = [(); 3].map(|()| SHAPES[0].place(random.u64(..2_000_000_000)));
        freed.push(vertex);
        edits.push((vertex, word(0), Change::Set, random.u64(..2_000_000_000)));
        edits.push((vertex, word(6), Change::Set, random.u64(..)));
        for (at, amount) in [(1, random.u64(1..100)), (2, 1), (7, random.u64(..))] {
            edits.push((from, word(at), Change::AddInteger, amount.wrapping_neg()));
            edits.push((to, word(at), Change::AddInteger, amount));
        }
    }
    let bytes = 8 * post(&mut Changes::default(), &mut Posts::default(), &edits, &freed).len();
    assert!(bytes < 100 * 50, "{bytes}");
}

#[test]
fn damaged_entries_change_nothing_outside_the_record() {
    let (mut random, mut changed) = (fastrand::Rng::with_seed(2), 0);
    for _ in 0..1000 {
        let edits = draw(&mut random);
        let mut posts = Posts::default();
        let post = post(&mut Changes::default(), &mut posts, &edits, &[]);
        if edits.is_empty() {
            assert_eq!(posts.members().count(), 0, "a batch with no edits has no post");
            continue;
        }
        let (mut words, range) = find(&post);
        for _ in 0..range.len() / 30 {
            words.as_mut_bytes()[random.usize(range.clone())] = random.u8(..);
        }
        let (bytes, mut slot) = (words.as_bytes(), [0; 16]);
        for group in groups(bytes, range.clone()) {
            for entry in group.entries(bytes) {
                edits::apply(group.pattern(bytes).edits(7), bytes, entry.operands, &mut slot);
            }
        }
        range.clone().step_by(7).for_each(|start| edits::apply_runs(bytes, start..range.end, 7, &mut slot));
        changed += usize::from(slot != [0; 16]);
        (0..7).for_each(|word| slot[slot::position(word)] = 0);
        assert_eq!(slot, [0; 16]);
    }
    assert!(changed > 500, "{changed}");
}
