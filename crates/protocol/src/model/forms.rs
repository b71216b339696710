//! Finds the form of an update that comes as steps, among those that were seen lately.

use crate::model::form::{Filled, Form};
use crate::model::table::Place;
use crate::model::update::Step;
use foldhash::fast::FixedState;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::Arc;

/// With the next, this bounds what is kept to about 5 MB.
const CELLS: usize = 256;
/// A longer form is seldom seen twice, and working it out costs little beside carrying it out.
const KEPT_STEPS_MAX: usize = 256;

/// A bounded cache of forms. Each has one cell that it may be in, and takes that from whichever had it.
#[derive(Debug)]
pub struct Forms {
    cells: Vec<Arc<Form>>,
    /// The cell of the last update's form, which the next is likely to have too.
    last: usize,
    places: Vec<Place>,
    operands: Vec<u64>,
}

impl Default for Forms {
    fn default() -> Forms {
        let empty = Arc::new(Form::default());
        Forms { cells: vec![empty; CELLS], last: 0, places: Vec::new(), operands: Vec::new() }
    }
}

impl Forms {
    /// Gives `take` the update that `steps` spell out.
    #[inline]
    pub fn with<T>(&mut self, steps: &[Step], take: impl FnOnce(Filled) -> T) -> T {
        if steps.len() > KEPT_STEPS_MAX {
            let (mut places, operands) = (Vec::new(), Vec::from_iter(steps.iter().map(|step| step.operand)));
            let form = Arc::new(Form::of(steps, &mut places));
            return take(Filled { form: &form, places: &places, operands: &operands, receipts: &[] });
        }
        if !self.fills_last(steps) {
            self.last = cell_of(steps);
            if !self.fills_last(steps) {
                self.cells[self.last] = Arc::new(Form::of(steps, &mut self.places));
            }
        }
        self.operands.clear();
        self.operands.extend(steps.iter().map(|step| step.operand));
        take(Filled {
            form: &self.cells[self.last],
            places: &self.places,
            operands: &self.operands,
            receipts: &[],
        })
    }

    /// Whether the steps are of the last form. If so, it leaves their records in `places`.
    #[inline]
    fn fills_last(&mut self, steps: &[Step]) -> bool {
        let form = &self.cells[self.last];
        self.places.clear();
        form.steps().len() == steps.len()
            && form.steps().iter().zip(steps).all(|(known, step)| {
                let record = known.record as usize;
                let is_its_record = match self.places.get(record) {
                    Some(&place) => place == step.place,
                    None => {
                        self.places.push(step.place);
                        form.table(record) == step.place.table
                    }
                };
                is_its_record && (known.span, known.action) == (step.span, step.action)
            })
    }
}

fn cell_of(steps: &[Step]) -> usize {
    let mut hasher = FixedState::default().build_hasher();
    for step in steps {
        (step.place.table.0, step.span.0, step.place == steps[0].place, step.action).hash(&mut hasher);
    }
    hasher.finish() as usize % CELLS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::ids::TableId;
    use crate::model::lines::Lines;
    use crate::model::table::Shape;
    use crate::model::update::{Action, Change, Collation, Comparison, Span};

    fn draw_steps(random: &mut fastrand::Rng, count: usize) -> Vec<Step> {
        let actions = [
            Action::Test(Comparison::Equal, Collation::Unsigned),
            Action::Plain(Change::Set),
            Action::Plain(Change::AddInteger),
            Action::Counter(Change::AddInteger),
        ];
        let step = |_| {
            let table = TableId(random.u32(1..3));
            Step {
                place: Shape::new(table, 96, 2, 3).place(random.u64(..3)),
                operand: random.u64(..),
                span: Span::new(56 * random.usize(..2), 8),
                action: actions[random.usize(..actions.len())],
            }
        };
        (0..count).map(step).collect()
    }

    #[test]
    fn a_filled_form_says_what_its_steps_say_whatever_came_before() {
        let (mut forms, mut random) = (Forms::default(), fastrand::Rng::with_seed(1));
        for round in 0..20_000 {
            let count = if round % 500 == 0 { 300 } else { random.usize(..4) };
            let steps = draw_steps(&mut random, count);
            forms.with(&steps, |update| {
                let form = update.form;
                assert_eq!(update.steps().collect::<Vec<_>>(), steps);
                let tests = (0..count as u32).filter(|&it| steps[it as usize].change().is_none());
                assert_eq!(form.tests(), tests.collect::<Vec<_>>());
                for record in 0..form.records() {
                    assert_eq!(form.table(record), update.places[record].table);
                    let own = || (0..count).filter(|&it| form.steps()[it].record as usize == record);
                    let edits = form.edits(record).iter();
                    let edits = edits.map(|it| (it.step as usize, it.span, it.change, it.is_plain));
                    let expected = own().filter_map(|it| {
                        Some((it, steps[it].span, steps[it].change()?, steps[it].needs_lock()))
                    });
                    assert!(edits.eq(expected));
                    let plain = || own().map(|it| steps[it]).filter(Step::needs_lock);
                    let mut lines = Lines::default();
                    plain().for_each(|step| lines.add(step.span));
                    let is_read = plain().any(|step| step.action != Action::Plain(Change::Set));
                    let locked = form.locked().iter().filter(|it| it.record as usize == record);
                    assert!(
                        locked.map(|it| (it.lines, it.is_read)).eq(plain().next().map(|_| (lines, is_read)))
                    );
                }
            });
        }
    }

    #[test]
    fn a_form_is_worked_out_once_and_not_kept_for_ever() {
        let (mut forms, mut random) = (Forms::default(), fastrand::Rng::with_seed(2));
        let mut form_of = |steps: &[Step]| forms.with(steps, |update| Arc::downgrade(update.form));
        let [one, other, long] = [10, 9, KEPT_STEPS_MAX + 1].map(|count| draw_steps(&mut random, count));
        let first = form_of(&one);
        form_of(&other);
        assert!(form_of(&one).ptr_eq(&first));
        assert_eq!(form_of(&long).strong_count(), 0);
        (0..20 * CELLS).for_each(|_| drop(form_of(&draw_steps(&mut random, 8))));
        assert_eq!(first.strong_count(), 0);
    }
}
