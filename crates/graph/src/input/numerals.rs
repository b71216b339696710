//! Which names are one number. If all are whole, then `2`, `2.0`, `2,0` and `2e+00` are one vertex: pandas, R and NumPy
//! write ids as their columns' types have it.

use farline_files::{Inexact, exact_integer, may_mark_thousands, with_point};
use serde::{Deserialize, Serialize};

use super::names::{Name, is_integer};

const MARKS: [u8; 2] = *b".,";

/// What some names show of how a graph's numbers are written.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Numerals {
    /// Whether one is no whole number, whatever its marks mean.
    has_others: bool,
    /// Whether one is not written as a plain integer.
    pub has_spellings: bool,
    /// Whether one is whole only if its mark sets off thousands, as in `1,005`.
    has_thousands: bool,
    /// For each mark, whether one is like `5.000`, and whether one shows the mark to be decimal, as `0.000` does.
    is_doubted: [bool; 2],
    is_decimal: [bool; 2],
}

impl Numerals {
    /// Names that `are_literal` are no numbers, whatever they look like.
    pub fn of<'a>(names: impl Iterator<Item = &'a [u8]>, are_literal: bool) -> Self {
        let mut this = Self { has_others: are_literal, ..Self::default() };
        for name in names.filter(|name| !is_integer(name)) {
            this.has_spellings = true;
            match (MARKS.iter().position(|mark| name.contains(mark)), readings(name)) {
                (_, [None, None]) => return Self { has_others: true, ..this },
                (_, [None, Some(_)]) => this.has_thousands = true,
                (Some(mark), [Some(_), Some(_)]) => this.is_doubted[mark] = true,
                (Some(mark), [Some(_), None]) => this.is_decimal[mark] = true,
                (None, _) => {}
            }
        }
        this
    }

    pub fn merge(self, other: Self) -> Self {
        Self {
            has_others: self.has_others || other.has_others,
            has_spellings: self.has_spellings || other.has_spellings,
            has_thousands: self.has_thousands || other.has_thousands,
            is_doubted: [0, 1].map(|mark| self.is_doubted[mark] || other.is_doubted[mark]),
            is_decimal: [0, 1].map(|mark| self.is_decimal[mark] || other.is_decimal[mark]),
        }
    }

    /// Whether each name is surely the number that [`float_as_integer`] makes of it.
    pub fn are_whole(self) -> bool {
        let is_settled = |mark: usize| self.is_decimal[mark] || !self.is_doubted[mark];
        !self.has_others && !self.has_thousands && (0..MARKS.len()).all(is_settled)
    }

    /// Whether all may be whole numbers, but not surely these or those.
    pub fn are_in_doubt(self) -> bool {
        !self.has_others && !self.are_whole()
    }

    /// The plain integers for which a name may then stand.
    pub fn meanings(self, name: &[u8]) -> impl Iterator<Item = Name> + use<> {
        let [decimal, grouped] = readings(name);
        [decimal.filter(|_| grouped.is_none() || !self.has_thousands), grouped].into_iter().flatten()
    }
}

/// The integer that a name is if its mark is decimal, and if that sets off thousands.
fn readings(name: &[u8]) -> [Option<Name>; 2] {
    let is_grouped = |&mark: &u8| {
        let mut groups = name.split(move |&byte| byte == mark).skip(1);
        may_mark_thousands(name, mark) && groups.all(|it| it.len() == 3 && it.iter().all(u8::is_ascii_digit))
    };
    let without = |mark| name.iter().copied().filter(|&byte| byte != mark).collect();
    [float_as_integer(name), MARKS.into_iter().find(is_grouped).map(without)]
}

/// With neither a decimal mark nor a sign in its exponent, as in `12e3`, a name is more likely hexadecimal.
pub fn of_float(name: &[u8]) -> Result<i128, Inexact> {
    match name {
        _ if name.contains(&b',') => exact_integer(&with_point(name)),
        [_, rest @ ..] if name.contains(&b'.') || rest.contains(&b'+') => exact_integer(name),
        _ => Err(Inexact::NoNumber),
    }
}

/// It takes any mark for a decimal one.
pub fn float_as_integer(name: &[u8]) -> Option<Name> {
    match of_float(name) {
        Ok(integer) => Some(Name::from_slice(itoa::Buffer::new().format(integer).as_bytes())),
        Err(Inexact::Thousands) => with_point(name).strip_suffix(b".000").map(Name::from_slice),
        Err(_) => None,
    }
}
