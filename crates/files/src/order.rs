//! What the names of a folder's parts prove of their order. They prove it only if they count the parts: words and random
//! names can be sorted too, but not as the rows were.

use std::ffi::OsString;

use crate::calendar::{self, YEARS};

/// How Spark marks its parts. It writes none for a partition that has no rows.
const SPARK_MARK: &str = "-c000";
/// A number behind one of these words is no date.
const WORDS_FOR_A_PART: &str = "part partition chunk shard batch piece block split rank worker vertex vertices node nodes edges records rows";

/// What the names of some parts prove.
#[derive(Clone, Debug, PartialEq)]
pub enum Order {
    /// They count the parts.
    Counted {
        /// The first place where the count skips.
        gap: Option<Gap>,
    },
    /// They do not.
    Unknown,
}

/// A place where a part may have been lost.
#[derive(Clone, Debug, PartialEq)]
pub struct Gap {
    /// For a message, such as "between part-0 and part-2".
    pub place: String,
    /// Whether whole folders have such gaps too, as they do between dates.
    pub is_usual: bool,
}

/// The numbers in a name, by which it is sorted.
type Key = Vec<u128>;

impl Order {
    /// Sorts `names` by what counts them, or else byte by byte.
    pub(crate) fn sort(names: &mut Vec<OsString>) -> Order {
        names.sort();
        if names.len() < 2 {
            return Order::Counted { gap: shortfall(names) };
        }
        let bytes = Vec::from_iter(names.iter().map(|name| name.as_encoded_bytes()));
        let is_only_numbers = bytes.iter().all(|name| words(name).eq(words(bytes[0])));
        let keys = match is_only_numbers {
            true => by_numbers(&bytes).or_else(|| by_counter(&bytes, true)),
            false => by_counter(&bytes, false),
        };
        let Some(keys) = keys else {
            return Order::Unknown;
        };
        let is_a_round = may_begin_anywhere(&keys, bytes[0]);
        let mut sorted = Vec::from_iter(keys.into_iter().zip(names.drain(..)));
        sorted.sort();
        let keys: Vec<Key>;
        (keys, *names) = sorted.into_iter().unzip();
        if is_a_round {
            return Order::Unknown;
        }
        Order::Counted { gap: shortfall(names).or_else(|| gap(&keys, names)) }
    }
}

/// Whether what counts the parts may be a whole round of the calendar. `name` is that of one of them.
fn may_begin_anywhere(keys: &[Key], name: &[u8]) -> bool {
    let name = String::from_utf8_lossy(name).to_lowercase();
    let is_count = name
        .split(|it: char| !it.is_alphabetic())
        .any(|word| WORDS_FOR_A_PART.split(' ').any(|it| it == word))
        || name.contains("-of-");
    let has_year = numbers(name.as_bytes()).filter_map(crate::parse_word).any(calendar::begins_with_year);
    let varying = (0..keys[0].len()).find(|&place| keys.iter().any(|key| key[place] != keys[0][place]));
    !is_count && !has_year && varying.is_some_and(|at| calendar::fill_a_round(keys.iter().map(|key| key[at])))
}

fn runs(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    name.chunk_by(|one, other| one.is_ascii_digit() == other.is_ascii_digit())
}

/// A name with its numbers blanked out.
fn words(name: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    runs(name).map(|run| (!run[0].is_ascii_digit()).then_some(run))
}

fn numbers(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    runs(name).filter(|run| run[0].is_ascii_digit())
}

/// For names that differ only in decimal numbers. The first counts most. After a year, that is beyond doubt. Otherwise a
/// later one may go back only to count afresh, and the numbers must not be dates in another order.
fn by_numbers(names: &[&[u8]]) -> Option<Vec<Key>> {
    let key = |name: &&[u8]| numbers(name).map(crate::parse_word).collect();
    let keys: Vec<Key> = names.iter().map(key).collect::<Option<_>>()?;
    let mut sorted = Vec::from_iter(keys.iter().zip(names));
    sorted.sort();
    let (start, width) = (sorted[0].0, keys[0].len());
    let year = (0..width).find(|&place| keys.iter().all(|key| calendar::begins_with_year(key[place])));
    let follows_year = |place: usize| year.is_some_and(|year| year <= place);
    let (mut is_unbroken, mut varying) = (true, width);
    for pair in sorted.windows(2) {
        let (before, after) = (pair[0].0, pair[1].0);
        let first = (0..width).find(|&place| before[place] != after[place])?;
        let mut fallen = (first..width).filter(|&place| after[place] < before[place]);
        if !follows_year(first) && fallen.clone().any(|place| after[place] > 1) {
            return None;
        }
        // A range of rows begins where the last has ended.
        is_unbroken &=
            before[first..].contains(&(after[first] - 1)) && fallen.all(|place| after[place] == start[place]);
        varying = varying.min(first);
    }
    let runs = Vec::from_iter(sorted.iter().map(|(_, name)| numbers(name).skip(varying).collect()));
    (follows_year(varying) || !calendar::has_other_order(&runs, is_unbroken)).then_some(keys)
}

/// For names that begin to differ in a count: in decimal, in hexadecimal as from Polars, or in letters as from `split`.
/// Words and random names read as such too, so it must have zeros before it, or run from its start with no gap.
fn by_counter(names: &[&[u8]], may_be_dates: bool) -> Option<Vec<Key>> {
    let (first, last) = (names[0], names[names.len() - 1]);
    let shared = first.iter().zip(last).take_while(|(one, other)| one == other).count();
    let start = shared - first[..shared].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let counters =
        names.iter().filter_map(|name| name[start..].split(|it| !it.is_ascii_alphanumeric()).next());
    let counters = Vec::from_iter(counters);
    let have_one_width = counters.iter().all(|counter| counter.len() == counters[0].len());
    let are_padded = have_one_width && counters.iter().all(|counter| counter.starts_with(b"00"));
    let alphabets: [&[u8]; 3] = [b"0123456789", b"0123456789abcdef", b"abcdefghijklmnopqrstuvwxyz"];
    alphabets[..if have_one_width { 3 } else { 1 }].iter().find_map(|alphabet| {
        let counts: Vec<u128> =
            counters.iter().map(|counter| count(counter, alphabet)).collect::<Option<_>>()?;
        let mut sorted = counts.clone();
        sorted.sort_unstable();
        let is_step = |pair: &[u128]| pair[1] - pair[0] == 1 || (are_padded && pair[1] > pair[0]);
        let is_count =
            (are_padded || sorted[0] <= u128::from(!may_be_dates)) && sorted.windows(2).all(is_step);
        is_count.then(|| counts.into_iter().map(|count| vec![count]).collect())
    })
}

fn count(counter: &[u8], alphabet: &[u8]) -> Option<u128> {
    let count = counter.iter().try_fold(0u128, |count, byte| {
        let digit = alphabet.iter().position(|digit| digit.eq_ignore_ascii_case(byte))?;
        count.checked_mul(alphabet.len() as u128)?.checked_add(digit as u128)
    });
    count.filter(|_| !counter.is_empty())
}

/// Parts are counted in ones, or in even steps if each is named after its first row.
fn gap(keys: &[Key], names: &[OsString]) -> Option<Gap> {
    let change = |pair: &[Key]| {
        pair[0].iter().zip(&pair[1]).find(|(from, to)| from != to).map(|(&from, &to)| (from, to - from))
    };
    let (starts, steps): (Vec<_>, Vec<_>) = keys.windows(2).filter_map(change).unzip();
    let unit = steps.iter().copied().min().filter(|&least| least >= 10).unwrap_or(1);
    let at =
        steps.iter().position(|&step| step != unit).filter(|_| steps.iter().all(|step| step % unit == 0))?;
    let [one, other] = [at, at + 1].map(|at| names[at].to_string_lossy().into_owned());
    let is_dated = keys[0].iter().any(|number| YEARS.contains(number));
    let is_usual = starts[0] > 1 || is_dated || one.contains(SPARK_MARK);
    Some(Gap { place: format!("between {one} and {other}"), is_usual })
}

/// For names that say how many parts there are, as `part-00000-of-00003` does.
fn shortfall(names: &[OsString]) -> Option<Gap> {
    let name = names.first()?.to_str()?;
    let total: usize = crate::parse_word(runs(name.rsplit_once("-of-")?.1.as_bytes()).next()?)?;
    let is_counted = name.rsplit_once("-of-")?.0.ends_with(|last: char| last.is_ascii_digit());
    let place = format!("beside {name}, since the folder has {} of {total}", names.len());
    (is_counted && names.len() < total).then_some(Gap { place, is_usual: false })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If the order is known, it must be the one given.
    fn order(names: &str) -> Order {
        let given = Vec::from_iter(names.split(' ').map(OsString::from));
        let mut sorted = Vec::from_iter(given.iter().rev().cloned());
        let order = Order::sort(&mut sorted);
        assert!(order == Order::Unknown || sorted == given, "{sorted:?}");
        order
    }

    #[test]
    fn names_that_count_the_parts_give_their_order() {
        for names in [
            "only.csv",
            "part.9.csv part.10.csv part.11.csv",
            "00000009.csv 0000000a.csv 0000000b.csv",
            "0000000f.csv 00000010.csv",
            "xaa xab xac",
            "a.csv b.csv",
            "1-jan.csv 2-feb.csv 3-mar.csv",
            "part-00000-f3a1-c000 part-00001-07bc-c000",
            "part-00000-tid-7-124 part-00001-tid-7-123",
            "part-0-c000 part-0-c001 part-1-c000",
            "rows-0-99 rows-100-199 rows-200-250",
            "2023-12-31 2024-01-01",
            "20240130_2300 20240131_0100",
            "202401302000 202401312000",
            "rows-1-10 rows-11-20",
            "1-1 1-2 2-1",
            "run1-part1 run1-part2 run2-part1 run2-part2 run3-part1",
            "001-001 001-002 002-001",
            "01 02 03",
            "part-0-4711 part-1-815",
        ] {
            assert_eq!(order(names), Order::Counted { gap: None }, "{names}");
        }
    }

    #[test]
    fn other_names_do_not() {
        for names in [
            "jan.csv feb.csv mar.csv",
            "dec.csv feb.csv",
            "train.csv test.csv",
            "t.csv t2.csv",
            "3fa9-0.parquet 4b07-0.parquet",
            "part-00000-a1f-c000 part-00000-b2e-c000",
            "part-1 part-01",
            "12-2023 01-2024",
            "31-01-2024 01-02-2024",
            "31-01-24 01-02-24",
            "31012024 01022024",
            "02-23 01-24",
            "300124 310124 010224",
            "12-30 12-31 01-01",
            "30-12 31-12 01-01",
            "part-0-1700000005 part-0-1700000009 part-1-1700000005",
            "11 12 01 02",
            "day-30 day-31 day-1",
            "week-52 week-1 week-2",
            "1230 1231 0101",
            "122023 012024",
            "2-1 1-2",
            "1-1-2024 2-1-2024 1-2-2024",
            "01-01-24 02-01-24 01-02-24",
            &Vec::from_iter((0..59).map(|day| format!("{}-{}", day % 31 + 1, day / 31 + 1))).join(" "),
            "part-i part-ii part-iii part-iv",
        ] {
            assert_eq!(order(names), Order::Unknown, "{names}");
        }
    }

    #[test]
    fn a_whole_round_of_the_calendar_may_have_begun_anywhere() {
        let names = |pattern: &str, numbers: std::ops::RangeInclusive<u32>| {
            Vec::from_iter(numbers.map(|it| pattern.replace('#', &format!("{it:02}")))).join(" ")
        };
        for (pattern, last) in [("#.csv", 12), ("sales_#", 12), ("#-15", 12), ("day-#", 31), ("week#", 52)] {
            assert_eq!(order(&names(pattern, 1..=last)), Order::Unknown, "{pattern}");
        }
        let counted = Vec::from_iter((1..=12).map(|it| OsString::from(format!("data_{it}.csv"))));
        let mut sorted = counted.clone();
        assert_eq!((Order::sort(&mut sorted), sorted), (Order::Unknown, counted));
        for (pattern, numbers) in [
            ("part-#", 1..=12),
            ("vertices_#.csv", 1..=12),
            ("rank#.csv", 1..=30),
            ("#-of-12", 1..=12),
            ("2024-#", 1..=12),
            ("#-2024", 1..=12),
            ("#", 0..=11),
            ("#", 1..=13),
        ] {
            assert_eq!(order(&names(pattern, numbers)), Order::Counted { gap: None }, "{pattern}");
        }
    }

    #[test]
    fn a_count_that_skips_shows_where() {
        for (names, after, is_usual) in [
            ("part-0 part-1 part-3", "part-1", false),
            ("part-0 part-2", "part-0", false),
            ("part-1 part-2 part-10", "part-2", false),
            ("2024-01 2024-02 2024-12", "2024-02", true),
            ("0-of-3 1-of-3", "0-of-3", false),
            ("rows-0 rows-100 rows-300", "rows-100", false),
            ("00000000 00000001 0000000b", "00000001", false),
            ("part-00000-c000 part-00007-c000", "part-00000-c000", true),
            ("2024-01-01 2024-01-04", "2024-01-01", true),
        ] {
            let Order::Counted { gap: Some(gap) } = order(names) else { panic!("{names}") };
            assert_eq!((gap.place.split([' ', ',']).nth(1), gap.is_usual), (Some(after), is_usual));
        }
    }
}
