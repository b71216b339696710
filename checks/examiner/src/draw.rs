//! Who does what to a page, and when. Values are few, so that conditions go both ways and the order of updates shows.

use crate::model::{FIELDS, Kind, MARKS, Number, RECORDS, Step, UPDATES, Verb};
use crate::record::{Heat, Intent, MILLISECOND, Time};
use fastrand::Rng;
use std::ops::Range;

/// So many pages in a row have updates of the same forms, which can therefore go as columns.
const RUN: u64 = 16;
/// So many pages in a row use the same kinds of field, so that some batches have no bounded counter, and some no lock.
const PHASE: u64 = 512;
const SEATS: u8 = 3;

/// The numbers of this worker's updates of a page. A page has three workers, or one that sends them all.
pub fn numbers(page: u64, worker: u64, workers: u64) -> Range<u8> {
    let each = if page.is_multiple_of(7) { UPDATES } else { UPDATES / SEATS };
    let first = ((worker + page / 7 + page) % workers * u64::from(each)).min(UPDATES.into()) as u8;
    first..(first + each).min(UPDATES)
}

/// How long after its page's time an operation is sent.
pub fn delay(page: u64, random: &mut Rng) -> Time {
    random.u64(..=[0, 2, 10, 40, 300][(page % 5) as usize] * MILLISECOND)
}

/// Updates of one form differ only in their pages and values.
pub fn form(page: u64, number: u8) -> (u64, u8) {
    (page / RUN, number)
}

pub fn intent(seed: u64, page: u64, number: u8, random: &mut Rng) -> Intent {
    let (kinds, is_hot): (&[Kind], bool) = match page / PHASE % 6 {
        0 | 3 => (&[Kind::Plain, Kind::Counter], false),
        1 => (&[Kind::Counter], false),
        2 => (&[Kind::Bounded, Kind::Counter], false),
        phase => (&[Kind::Plain, Kind::Counter, Kind::Bounded], phase == 5),
    };
    // All updates of a run keep to a few cells, so that they meet.
    let mut shared = Rng::with_seed(seed.rotate_left(32) ^ (page / RUN));
    let is_used = |&field: &u8| !MARKS.contains(&field) && kinds.contains(&FIELDS[usize::from(field)].0);
    let of_record = |record| (0..FIELDS.len() as u8).filter(is_used).map(move |field| (record, field));
    let count = shared.usize(1..=6);
    let cells = shared.choose_multiple((0..RECORDS as u8).flat_map(of_record), count);
    let mut shared = Rng::with_seed(shared.u64(..) ^ u64::from(number));

    let mut steps = Vec::new();
    for is_condition in [vec![true; shared.usize(..3)], vec![false; shared.usize(1..=4)]].concat() {
        let (record, field) = cells[shared.usize(..cells.len())];
        let (kind, of) = FIELDS[usize::from(field)];
        let fetch = if kind == Kind::Bounded { Verb::FetchAdd } else { Verb::Add };
        let verb = match is_condition {
            true if kind == Kind::Counter => continue,
            true => Verb::Require([0, 1, 2, 3, 3, 4, 5, 5][shared.usize(..8)]),
            false => [Verb::Set, Verb::Add, fetch, fetch, Verb::Min, Verb::Max][shared.usize(..6)],
        };
        let value = if is_condition && random.bool() { 0 } else { value(of, random) };
        steps.push(Step { verb, record, field, value });
    }
    for record in 0..RECORDS as u8 {
        if steps.iter().any(|step| step.record == record && !step.is_condition()) {
            steps.extend(MARKS.map(|field| Step { verb: Verb::Add, record, field, value: 1 << number }));
        }
    }
    let heat = [Heat::None, Heat::Ticket, Heat::TicketAndLock][shared.usize(..3) * usize::from(is_hot)];
    Intent { page, number, steps, heat }
}

fn value(of: Number, random: &mut Rng) -> u64 {
    match of {
        Number::Wide => [-3, -2, -1, 1, 1, 2, 5, i64::MAX][random.usize(..8)].cast_unsigned(),
        Number::Narrow => [1, 1, 2, 100, 200, 255][random.usize(..6)],
        Number::Float => [-1e16, -1.0, -0.3, 0.1, 1.0, 2.5, 1e16, f64::NAN][random.usize(..8)].to_bits(),
    }
}
