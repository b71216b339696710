//! Follows one column that says which record a row is, through all the parts of an input.

use std::fmt;

use anyhow::{Result, anyhow, bail, ensure};
use farline_files::{Cell, Inexact, quote, value_of};
use twox_hash::XxHash3_64;

use super::numbering::Numbering;
use super::roles::{Claim, Marker};

/// Without the blanks around text, and with one form for all that stands for a missing value.
#[inline]
fn plainest(cell: Cell) -> Cell {
    match cell {
        Cell::Text(text) if matches!(text.trim_ascii(), b"" | b"NA" | b"NaN" | b"nan") => Cell::Missing,
        Cell::Text(text) => Cell::Text(text.trim_ascii()),
        Cell::Single(_) | Cell::Double(_) if cell.float().is_some_and(f64::is_nan) => Cell::Missing,
        _ => cell,
    }
}

/// The ids for which a cell may stand: by its value, as `12.000` does, and by its digits, as `v12` and `1,005` do.
fn guesses(cell: Cell) -> [Option<i128>; 2] {
    let Cell::Text(text) = cell else { return [None; 2] };
    let digits = Vec::from_iter(text.iter().copied().filter(u8::is_ascii_digit));
    [value_of(text).and_then(|it| Cell::Double(it).integer().ok()), farline_files::parse_word(&digits)]
}

fn explain(cell: Cell, why: Inexact) -> String {
    match (cell, cell.float()) {
        (_, Some(float)) => format!("the float {float} {why}"),
        (Cell::Text(text), _) => format!("{} {why}", quote(text)),
        (Cell::Missing, _) => "a value is missing".into(),
        (Cell::Doubtful(doubt), _) => doubt.into(),
        _ => "a value is not an integer".into(),
    }
}

#[derive(Default)]
pub struct Index {
    pub marker: Marker,
    /// The first integer, and the last with its row.
    first: Option<i128>,
    last: Option<(i128, u64)>,
    /// The last section into which it has counted on from an earlier one, by the row with which that begins.
    pub continued_into: Option<u64>,
    /// Whether it has words, and whether it has anything but integers.
    has_words: bool,
    has_others: bool,
    /// By how many its words outnumber its integers. Some hashes and names have only digits.
    lead_of_words: i64,
    /// The number in the last word, if that was like `v12`.
    last_in_word: Option<u64>,
    has_begun_again: bool,
    has_jumped: bool,
    /// By each of the [guesses].
    numberings: [Numbering; 2],
    /// Of its integers with their rows, if it is an index that may give the ids.
    digest: u64,
}

impl Index {
    pub fn new(marker: Marker) -> Index {
        Index { marker, ..Index::default() }
    }

    /// Takes the value of a `row` of the input, in the section that begins with the row `section`. If the column gives
    /// the ids, it returns this row's.
    #[inline]
    pub fn take(&mut self, cell: Cell, row: u64, section: u64) -> Result<Option<u64>> {
        let (claim, cell) = (self.marker.claim, plainest(cell));
        let integer = cell.integer();
        if claim == Claim::Perhaps || (claim == Claim::Index && integer.is_err()) {
            let guesses = integer.map_or_else(|_| guesses(cell), |integer| [Some(integer); 2]);
            for (numbering, guess) in self.numberings.iter_mut().zip(guesses) {
                guess.into_iter().for_each(|number| numbering.add(number));
            }
        }
        let integer = match integer {
            Ok(integer) => integer,
            Err(why) => return self.take_other(cell, why).map(|()| None),
        };
        self.lead_of_words -= 1;
        let first = *self.first.get_or_insert(integer);
        if let Some((last, last_row)) = self.last.replace((integer, row)) {
            if last.checked_add((row - last_row).into()) == Some(integer) {
                self.continued_into = if last_row < section { Some(section) } else { self.continued_into };
            } else if (row == section || claim == Claim::Ids)
                && integer == first
                && matches!(first, 0 | 1)
                && claim != Claim::CalledId
            {
                self.has_begun_again = true;
            } else {
                self.has_jumped = true;
                let may_jump =
                    matches!(claim, Claim::Ids | Claim::Rival | Claim::Perhaps) || self.lead_of_words > 0;
                ensure!(may_jump, "{self} goes from {last} to {integer}, {}", self.dilemma());
            }
        }
        if claim == Claim::Rival || (claim == Claim::Ids && self.marker.title.is_empty()) {
            self.digest =
                self.digest.wrapping_add(XxHash3_64::oneshot_with_seed(row, &integer.to_le_bytes()));
        }
        let id = (claim == Claim::Ids).then(|| integer.try_into()).transpose();
        id.map_err(|_| anyhow!("{self} has {integer}, which is no record's id"))
    }

    /// An index of words, dates or fractions cannot be meant to give the ids.
    fn take_other(&mut self, cell: Cell, why: Inexact) -> Result<()> {
        self.has_others = true;
        let may_be_integer =
            matches!(why, Inexact::Rounded | Inexact::Thousands) || matches!(cell, Cell::Doubtful(_));
        let claim = self.marker.claim;
        match claim {
            Claim::CalledId if why == Inexact::NoNumber && self.take_name(cell) => self.has_words = true,
            Claim::Ids => bail!("{self} gives the ids, and {}", explain(cell, why)),
            Claim::Perhaps | Claim::Rival => {}
            Claim::Index if matches!(cell, Cell::Missing) => {}
            Claim::Index if self.has_words || !may_be_integer => {
                self.has_words |= why == Inexact::NoNumber;
                self.lead_of_words += i64::from(why == Inexact::NoNumber);
                self.last = None;
            }
            Claim::Index | Claim::CalledId => bail!(
                "{self} may be meant to give the records' ids, but {}; if the rows are in the order of the records, write \
                 them without it",
                explain(cell, why)
            ),
        }
        Ok(())
    }

    /// Whether a column `id` still has only names. Those like `v12` may be ids, so they must count the rows too.
    fn take_name(&mut self, cell: Cell) -> bool {
        let Cell::Text(text) = cell else { return false };
        let word = str::from_utf8(text).unwrap_or_default();
        let number = match word.strip_prefix("0x") {
            Some(digits) => u64::from_str_radix(digits, 16),
            None => word.trim_matches(|letter: char| !letter.is_ascii_digit()).parse(),
        };
        let last = std::mem::replace(&mut self.last_in_word, number.ok());
        self.first.is_none()
            && last.zip(self.last_in_word).is_none_or(|(last, this)| last.checked_add(1) == Some(this))
    }

    /// Refuses what only all the `rows` show. Without ids, the first of them is the record `first_id`.
    pub fn finish(&self, rows: u64, first_id: u64) -> Result<()> {
        ensure!(
            self.marker.claim != Claim::Ids
                || !self.marker.title.is_empty()
                || self.has_jumped
                || !self.has_begun_again,
            "the index counts the rows of each part afresh, so it cannot give the records' ids; leave out --id-column"
        );
        ensure!(
            !self.numberings.iter().any(|it| it.is_shuffled(rows, first_id)),
            "{self} numbers the rows in another order than theirs, {}",
            self.dilemma()
        );
        Ok(())
    }

    /// Whether this is a second index, with other integers than the one that gives the `ids`.
    pub fn contradicts(&self, ids: &Index) -> bool {
        (self.marker.claim, ids.marker.claim) == (Claim::Rival, Claim::Ids)
            && !self.has_others
            && self.digest != ids.digest
    }

    /// Where it begins, if that is neither where a count does nor at the record `first_id`, which R counts from one.
    pub fn late_start(&self, first_id: u64) -> Option<i128> {
        let is_late =
            |first: &i128| [0, first_id.into()].iter().all(|start| !(*start..=start + 1).contains(first));
        self.first
            .filter(|first| matches!(self.marker.claim, Claim::Index | Claim::CalledId) && is_late(first))
    }

    fn dilemma(&self) -> String {
        let respelling = if self.has_others { "write them as plain integers and " } else { "" };
        format!(
            "so either it or the order of the rows may give the records' ids; {respelling}give --id-column '{}', or put the rows in \
             the order of the records and write them without it",
            self.marker.title
        )
    }
}

impl fmt::Display for Index {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.marker.fmt(formatter)
    }
}

impl fmt::Display for Marker {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &*self.title {
            "" => write!(formatter, "the index"),
            title => write!(formatter, "the column {title:?}"),
        }
    }
}
