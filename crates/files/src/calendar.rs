//! Whether the numbers in the names of some parts may be dates that come in another order than the numbers do.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::parse_word;

pub const YEARS: RangeInclusive<u128> = 1900..=2199;

/// The ways to write a date that do not begin with its year, by day, week, month and year.
const LAYOUTS: [&str; 8] = ["dmy", "mdy", "my", "dm", "md", "m", "w", "d"];
/// The units from the longest down, each with the values at which it may end and begin again.
const UNITS: [(char, RangeInclusive<u128>); 4] =
    [('y', 9999..=9999), ('m', 12..=12), ('w', 52..=53), ('d', 28..=31)];

/// As `2024`, `202401` and `20240131` do.
pub fn begins_with_year(number: u128) -> bool {
    let is_month = |number: u128| YEARS.contains(&(number / 100)) && (1..=12).contains(&(number % 100));
    YEARS.contains(&number) || is_month(number) || is_month(number / 100)
}

/// Whether the `numbers` are all the months of a year, all its weeks, or all the days of a month. Those may have begun
/// anywhere.
pub fn fill_a_round(numbers: impl Iterator<Item = u128>) -> bool {
    let numbers = BTreeSet::from_iter(numbers);
    let count = numbers.len() as u128;
    numbers.into_iter().eq(1..=count) && UNITS[1..].iter().any(|(_, ends)| ends.contains(&count))
}

/// Each of the sorted `names` is its runs of digits, from the first in which they differ. Against a count that
/// `is_unbroken`, it takes a year or the end of a month to speak for dates.
pub fn has_other_order(names: &[Vec<&[u8]>], is_unbroken: bool) -> bool {
    LAYOUTS.into_iter().any(|layout| {
        let Some(dates) = names.iter().map(|runs| date(runs, layout)).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let is_likely = layout.contains('y') || dates.iter().flatten().any(|&value| value >= 28);
        if is_unbroken {
            is_likely && !dates.is_sorted()
        } else {
            !dates.is_sorted() || may_wrap(&dates, layout)
        }
    })
}

/// Its values, from the longest unit down. They may have a run each, or share one.
fn date(runs: &[&[u8]], layout: &str) -> Option<Vec<u128>> {
    let fields = match runs.first()?.split_at_checked(2 * (layout.len() - 1)) {
        Some((pairs, last @ [_, _, ..])) => pairs.chunks(2).chain([last]).collect(),
        _ => runs.to_vec(),
    };
    let value = |at: usize, unit: char, top: u128| {
        let (digits, value) = (fields.get(at)?.len(), parse_word(fields[at])?);
        let fits = match unit {
            'y' => digits == 2 || YEARS.contains(&value),
            _ => digits <= 2 && (1..=top).contains(&value),
        };
        fits.then_some(value)
    };
    UNITS.iter().filter_map(|(unit, ends)| Some(value(layout.find(*unit)?, *unit, *ends.end()))).collect()
}

/// Dates with no year skip where one has ended. So do counts, so a lone number must also reach both ends of its round.
fn may_wrap(dates: &[Vec<u128>], layout: &str) -> bool {
    let leading = Vec::from_iter(BTreeSet::from_iter(dates.iter().map(|date| date[0])));
    let skips = leading.windows(2).filter(|pair| pair[1] - pair[0] > 1).count();
    let ends_round =
        UNITS.iter().any(|(unit, ends)| layout.contains(*unit) && ends.contains(&leading[leading.len() - 1]));
    match layout.len() {
        1 => skips == 1 && leading[0] == 1 && ends_round,
        _ => skips > 0 && !layout.contains('y'),
    }
}
