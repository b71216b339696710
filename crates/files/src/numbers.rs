//! Numbers as programs spell them: with a decimal comma, or whole ones as floats.

use std::borrow::Cow;
use std::str::FromStr;

use anyhow::{Result, ensure};

use crate::quote;

/// From this many digits on, a spreadsheet rounds a whole number and shows it with an exponent.
const ROUNDED_DIGITS: usize = 12;
/// No integer of 64 bits has more.
const DIGITS_MAX: usize = 20;

/// `None` if the bytes are no such value.
#[inline]
pub fn parse_word<T: FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}

/// Whether it has digits, and is a number with either decimal mark.
pub fn is_number(word: &[u8]) -> bool {
    word.iter().any(u8::is_ascii_digit) && parse_word::<f64>(&with_point(word)).is_some()
}

/// What a file puts before a fraction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum DecimalMark {
    /// As in `0.5`.
    #[default]
    Point,
    /// As in `0,5`.
    Comma,
}

impl DecimalMark {
    /// From some of a file's numbers.
    pub fn of<'a>(mut numbers: impl Iterator<Item = &'a [u8]>) -> Self {
        match numbers.any(|word| word.contains(&b',') && is_number(word) && !may_mark_thousands(word, b',')) {
            true => Self::Comma,
            false => Self::Point,
        }
    }

    /// Spells a number with a decimal point. The other mark is refused where it could set off thousands.
    #[inline]
    pub fn standardize(self, word: &[u8]) -> Result<Cow<'_, [u8]>> {
        if self == Self::Point && !word.contains(&b',') {
            return Ok(Cow::Borrowed(word));
        }
        ensure!(
            !may_mark_thousands(word, if self == Self::Point { b',' } else { b'.' }),
            "{} may have a fraction or a mark between thousands; write numbers with a decimal point, and no other mark",
            quote(word)
        );
        Ok(if is_number(word) { Cow::Owned(with_point(word)) } else { Cow::Borrowed(word) })
    }
}

fn with_point(word: &[u8]) -> Vec<u8> {
    word.iter().map(|&byte| if byte == b',' { b'.' } else { byte }).collect()
}

fn may_mark_thousands(word: &[u8], mark: u8) -> bool {
    let word = word.strip_prefix(b"-").unwrap_or(word);
    let digits = |run: &[u8]| run.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let (before, after) = word.split_at(digits(word));
    matches!(before, [b'1'..=b'9'] | [b'1'..=b'9', _] | [b'1'..=b'9', _, _])
        && after.strip_prefix(&[mark]).is_some_and(|rest| {
            digits(rest) == 3 && rest.iter().all(|byte| byte.is_ascii_digit() || b".,".contains(byte))
        })
}

/// The plain digits of a whole number that is spelled as a float: `12.0` by pandas, `1e+05` by R, `1.20e+01` by NumPy.
/// `None` for any other word, for `1.000`, which may be a thousand, and for `1.23457E+15`, which may have been rounded.
pub fn whole_number(word: &[u8]) -> Option<String> {
    let text = str::from_utf8(word).ok().filter(|_| !may_mark_thousands(word, b'.'))?;
    let (sign, text) = text.strip_prefix('-').map_or(("", text), |rest| ("-", rest));
    let (significand, exponent) = match text.split_once(['e', 'E']) {
        Some((significand, exponent)) => (significand, exponent.parse::<u8>().ok()?.into()),
        None => (text.contains('.').then_some(text)?, 0),
    };
    let (whole, fraction) = significand.split_once('.').unwrap_or((significand, ""));
    let (moved, rest) = fraction.split_at_checked(fraction.len().min(exponent))?;
    let digits = format!("{whole}{moved:0<exponent$}");
    let plain = digits.trim_start_matches('0');
    let digits_max = if moved.len() == exponent { DIGITS_MAX } else { ROUNDED_DIGITS - 1 };
    let is_whole = !whole.is_empty()
        && digits.bytes().all(|byte| byte.is_ascii_digit())
        && rest.bytes().all(|byte| byte == b'0')
        && plain.len() <= digits_max;
    is_whole.then(|| if plain.is_empty() { "0".to_owned() } else { format!("{sign}{plain}") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_float_that_is_surely_whole_becomes_an_integer() {
        let whole = |word: &str| whole_number(word.as_bytes());
        for (word, plain) in [
            ("12.0", "12"),
            ("-0.0", "0"),
            ("1e+05", "100000"),
            ("-1.200000000000000000e+01", "-12"),
            ("18446744073709551615.0", "18446744073709551615"),
        ] {
            assert_eq!(whole(word).unwrap(), plain);
        }
        for word in
            ["12", "1.5", "1.25e1", "1e-1", "1.000", "1.23457E+15", "e5", ".", "1.é", "1.éée1", "0x1.0"]
        {
            assert_eq!(whole(word), None, "{word}");
        }
    }

    #[test]
    fn a_mark_that_may_set_off_thousands_needs_other_numbers_to_explain_it() {
        let read = |others: &str, word: &str| {
            let mark = DecimalMark::of(others.split(' ').map(str::as_bytes));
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
