//! Numbers as programs spell them, with a decimal point or a decimal comma, and which of them are surely integers.

use std::borrow::Cow;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::{Separator, quote};

/// From this many digits on, a spreadsheet rounds a whole number and shows it with an exponent.
const ROUNDED_DIGITS: usize = 12;

/// `None` if the bytes are no such value.
#[inline]
pub fn parse_word<T: FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}

/// Whether it has digits, and is a number with either decimal mark.
pub fn is_number(word: &[u8]) -> bool {
    value_of(word).is_some()
}

/// That of such a number.
pub fn value_of(word: &[u8]) -> Option<f64> {
    word.iter().any(u8::is_ascii_digit).then(|| parse_word(&with_point(word)))?
}

/// What a file puts before a fraction, as far as its numbers show.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub enum DecimalMark {
    /// As in `0.5`.
    #[default]
    Point,
    /// As in `0,5`.
    Comma,
    /// No number shows it, and nothing speaks against a point.
    Presumed,
    /// No number shows it, and whole ones have no zeros added. So `1.125` has a fraction, but `1.200` may have none.
    Unpadded,
    /// No number shows it, and the file has semicolons, as it would where a point sets off thousands.
    Unknown,
}

impl DecimalMark {
    /// From some numbers of a column, in a file that has this separator.
    pub fn among<'a>(numbers: impl Iterator<Item = &'a [u8]>, separator: Separator) -> Self {
        let mut evidence = MarkEvidence::default();
        numbers.for_each(|word| evidence.add(word, String::new));
        evidence.mark(separator)
    }

    /// What is known once a `later` part of the same input has been seen too.
    pub fn and(self, later: Self) -> Self {
        match (self, later) {
            (Self::Point | Self::Comma, _) => self,
            (Self::Presumed, _) | (_, Self::Point | Self::Comma) => later,
            _ => self,
        }
    }

    /// Spells a number with a decimal point. A mark that could set off thousands is refused.
    #[inline]
    pub fn standardize(self, word: &[u8]) -> Result<Cow<'_, [u8]>> {
        let has_comma = word.contains(&b',');
        let is_point_in_doubt = match self {
            Self::Point | Self::Presumed => false,
            Self::Unpadded => word.ends_with(b"0"),
            Self::Comma | Self::Unknown => true,
        };
        let is_in_doubt = (is_point_in_doubt && may_mark_thousands(word, b'.'))
            || (has_comma && self != Self::Comma && may_mark_thousands(word, b','));
        ensure!(
            !is_in_doubt,
            "{} may have a fraction or a mark between thousands; write thousands with no mark, and fractions with \
             more or fewer than three decimals",
            quote(word)
        );
        Ok(if has_comma && is_number(word) { Cow::Owned(with_point(word)) } else { Cow::Borrowed(word) })
    }
}

/// What the numbers of a column have shown of its decimal mark so far.
#[derive(Clone, Default)]
pub struct MarkEvidence {
    has_comma: bool,
    has_point: bool,
    /// The length of the longest that has no mark.
    bare_digits: usize,
    /// The first like `1.125` and the first like `1.200`, each with its place.
    doubtful: [Option<(Vec<u8>, String)>; 2],
}

impl MarkEvidence {
    /// Takes any word, and a way to say where it is.
    #[inline]
    pub fn add(&mut self, word: &[u8], place: impl FnOnce() -> String) {
        let is_decimal = |mark| word.contains(&mark) && !may_mark_thousands(word, mark) && is_number(word);
        if unsigned(word).iter().all(u8::is_ascii_digit) {
            self.bare_digits = self.bare_digits.max(unsigned(word).len());
        } else if may_mark_thousands(word, b'.') {
            self.doubtful[usize::from(word.ends_with(b"0"))].get_or_insert_with(|| (word.to_vec(), place()));
        } else {
            self.has_comma = self.has_comma || is_decimal(b',');
            self.has_point = self.has_point || is_decimal(b'.');
        }
    }

    fn mark(&self, separator: Separator) -> DecimalMark {
        match separator {
            _ if self.has_comma => DecimalMark::Comma,
            _ if self.has_point => DecimalMark::Point,
            _ if self.bare_digits > 3 => DecimalMark::Presumed,
            Separator::Semicolon => DecimalMark::Unknown,
            Separator::Tab | Separator::Comma | Separator::Pipe if self.bare_digits > 0 => {
                DecimalMark::Unpadded
            }
            _ => DecimalMark::Presumed,
        }
    }

    /// Refuses a point that was taken for a decimal one before later numbers put it in doubt.
    pub fn confirm(&self, separator: Separator) -> Result<()> {
        let confirm = |(word, place): &(Vec<u8>, String)| {
            self.mark(separator).standardize(word).map(drop).context(place.clone())
        };
        self.doubtful.iter().flatten().try_for_each(confirm)
    }
}

fn unsigned(word: &[u8]) -> &[u8] {
    if let [b'-' | b'+', rest @ ..] = word { rest } else { word }
}

/// With a point for each comma.
pub fn with_point(word: &[u8]) -> Vec<u8> {
    word.iter().map(|&byte| if byte == b',' { b'.' } else { byte }).collect()
}

/// Whether the first mark in it is this one, and stands where it could set off thousands.
pub fn may_mark_thousands(word: &[u8], mark: u8) -> bool {
    let word = unsigned(word);
    let digits = |run: &[u8]| run.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (before, after) = word.split_at(digits(word));
    matches!(before, [b'1'..=b'9'] | [b'1'..=b'9', _] | [b'1'..=b'9', _, _])
        && after.strip_prefix(&[mark]).is_some_and(|rest| {
            digits(rest) == 3 && rest.iter().all(|byte| byte.is_ascii_digit() || b".,".contains(byte))
        })
}

/// Why a value is not surely an integer. It reads on from that value in a message.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Inexact {
    /// A word, nothing at all, NaN or an infinity.
    #[error("is not a number")]
    NoNumber,
    /// As in `1.5`.
    #[error("has a fraction")]
    Fraction,
    /// As in `1.000`.
    #[error("may have a fraction or a mark between thousands")]
    Thousands,
    /// Several integers would have become this float, or would have been written so.
    #[error("may have been rounded; save such numbers as integers, with all their digits")]
    Rounded,
}

/// The one integer that plain digits or a float can stand for: `12.0` by pandas, `1e+05` by R, `1.20e+01` by NumPy, `1.2E7` by Spark.
#[inline]
pub fn exact_integer(word: &[u8]) -> Result<i128, Inexact> {
    parse_word(word).map_or_else(|| exact_float(whole_float(word)?, f64::MANTISSA_DIGITS), Ok)
}

/// The same for a float whose type has so many binary digits.
#[inline]
pub fn exact_float(float: f64, mantissa_digits: u32) -> Result<i128, Inexact> {
    match float {
        _ if !float.is_finite() => Err(Inexact::NoNumber),
        _ if float.fract() != 0.0 => Err(Inexact::Fraction),
        _ if float.abs() >= (1u64 << mantissa_digits) as f64 => Err(Inexact::Rounded),
        _ => Ok((float as i64).into()),
    }
}

/// The float that `word` spells, if that has no fraction and has lost no digits in being written.
fn whole_float(word: &[u8]) -> Result<f64, Inexact> {
    let float = parse_word::<f64>(word).filter(|float| float.is_finite()).ok_or(Inexact::NoNumber)?;
    if may_mark_thousands(word, b'.') {
        return Err(Inexact::Thousands);
    }
    let text = str::from_utf8(unsigned(word)).map_err(|_| Inexact::NoNumber)?;
    let (significand, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = significand.split_once('.').unwrap_or((significand, ""));
    let shift = i64::from(exponent.parse::<i32>().map_err(|_| Inexact::NoNumber)?);
    if let Ok(decimals) = usize::try_from(fraction.len() as i64 - shift) {
        let is_whole = whole.bytes().chain(fraction.bytes()).rev().take(decimals).all(|digit| digit == b'0');
        return if is_whole { Ok(float) } else { Err(Inexact::Fraction) };
    }
    // The last digits are left out. `%g`, `%e` and spreadsheets do that whatever they are, and these only if they are zeros.
    let digits = format!("{:.0}", float.abs()).len();
    let is_from_r = text.contains('e') && text.len() <= digits && !fraction.ends_with('0');
    let is_from_java = text.contains('E') && !exponent.starts_with('+');
    let is_round = float == 0.0 || fraction.is_empty() || is_from_r || is_from_java;
    if is_round && digits < ROUNDED_DIGITS { Ok(float) } else { Err(Inexact::Rounded) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cell;

    #[test]
    fn only_a_float_that_is_surely_whole_becomes_an_integer() {
        let exact = |word: &str| exact_integer(word.as_bytes());
        for (word, integer) in [
            ("18446744073709551615", u64::MAX.into()),
            ("12.0", 12),
            ("-0.0", 0),
            ("1e+05", 100_000),
            ("1.5e+07", 15_000_000),
            ("1.234567E7", 12_345_670),
            ("1.234567e+06", 1_234_567),
            ("-1.200000000000000000e+01", -12),
            ("9007199254740991.0", (1 << 53) - 1),
        ] {
            assert_eq!(exact(word), Ok(integer), "{word}");
        }
        for (words, why) in [
            ("1.5 1.25e1 1e-1 1.00000000000000000001 1e-999", Inexact::Fraction),
            ("1.000 -12.000", Inexact::Thousands),
            ("e5 . 1.é 1.éée1 0x1.0 nan inf 1e999 ", Inexact::NoNumber),
            ("1.23457E+15 1E+11 1.23E+08 1.2346e+05 1.23457e+06 1.20e+09", Inexact::Rounded),
            ("9007199254740992.0 1.2345678901234563e+18 1.234567890123456256e+18", Inexact::Rounded),
        ] {
            words.split(' ').for_each(|word| assert_eq!(exact(word), Err(why), "{word}"));
        }
        let floats = [Cell::Single(16_777_215.0), Cell::Single(16_777_216.0), Cell::Double(0.5)];
        assert_eq!(
            floats.map(Cell::integer),
            [Ok(16_777_215), Err(Inexact::Rounded), Err(Inexact::Fraction)]
        );
    }

    #[test]
    fn a_point_is_in_doubt_where_a_spreadsheet_may_have_put_it_between_thousands() {
        for (separator, column, is_read) in [
            (Separator::Semicolon, "900 1.234", false),
            (Separator::Semicolon, "0.5 1.200", true),
            (Separator::Semicolon, "2500 1.200", true),
            (Separator::Tab, "900 1.200", false),
            (Separator::Tab, "900 1.125", true),
            (Separator::Comma, "9.000 1.200", true),
            (Separator::Space, "900 1.200", true),
        ] {
            let words = || column.split(' ').map(str::as_bytes);
            let mark = DecimalMark::among(words(), separator);
            assert_eq!(
                words().all(|word| mark.standardize(word).is_ok()),
                is_read,
                "{column} with {separator}"
            );
        }
    }

    #[test]
    fn a_mark_that_may_set_off_thousands_needs_other_numbers_to_explain_it() {
        let read = |others: &str, word: &str| {
            let mark = DecimalMark::among(others.split(' ').map(str::as_bytes), Separator::Tab);
            mark.standardize(word.as_bytes()).ok().and_then(|word| parse_word::<f64>(&word))
        };
        assert_eq!(
            [read("2", "0,125"), read("0,5", "1,200"), read("0.5", "1.200")],
            [0.125, 1.2, 1.2].map(Some)
        );
        assert_eq!(
            [read("2", "1,200"), read("0,5", "1.200"), read("0,5", "1.200,5"), read("2", "1,200.5")],
            [None; 4]
        );
    }
}
