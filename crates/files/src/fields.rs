//! Splits a line into fields with the `csv` crate's parser, which is given one field at a time. Between fields this
//! drops padding, and refuses the quotes that the parser would guess at: it would take `"1"2` for 12.

use std::fmt;
use std::ops::Range;

use csv_core::{ReadFieldResult, Reader, ReaderBuilder, Terminator};

/// What stands between fields.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs, reason = "they would clutter --help")]
#[repr(u8)]
pub enum Separator {
    // Any run of spaces and tabs.
    Space = b' ',
    Tab = b'\t',
    Comma = b',',
    Semicolon = b';',
    Pipe = b'|',
}

impl Separator {
    /// Every one, with the runs of blanks last.
    pub const ALL: [Self; 5] = [Self::Tab, Self::Semicolon, Self::Pipe, Self::Comma, Self::Space];

    /// Its character.
    pub fn byte(self) -> u8 {
        self as u8
    }
}

impl fmt::Display for Separator {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Space => "spaces or tabs",
            Self::Tab => "tabs",
            Self::Comma => "commas",
            Self::Semicolon => "semicolons",
            Self::Pipe => "pipes",
        })
    }
}

/// Why a line has no fields.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum BadQuote {
    /// The row may go on in the next line.
    #[error("a quote is never closed, so the file may be cut short")]
    Open,
    /// As in `"1"2`.
    #[error("it has text after a closing quote")]
    TextAfter,
}

/// The fields of one line, without their quotes and the blanks around them.
#[derive(Clone, Debug, Default)]
pub struct Row {
    bytes: Vec<u8>,
    /// Where each is in `bytes`, and whether it had quotes.
    fields: Vec<(Range<usize>, bool)>,
    may_go_on: bool,
}

impl Row {
    /// How many fields it has.
    #[inline]
    pub fn width(&self) -> usize {
        self.fields.len()
    }

    /// The same without the empty ones at its end, which spreadsheets leave.
    #[inline]
    pub fn filled_width(&self) -> usize {
        self.fields.iter().rposition(|(range, _)| !range.is_empty()).map_or(0, |last| last + 1)
    }

    /// A field, which is empty if the row is too short.
    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        self.fields.get(index).map_or(&[], |(range, _)| &self.bytes[range.clone()])
    }

    /// Whether that field had quotes.
    pub fn is_quoted(&self, index: usize) -> bool {
        self.fields.get(index).is_some_and(|&(_, is_quoted)| is_quoted)
    }

    /// Whether it ends here only because `\"` was taken for a quote. By RFC 4180 it goes on in the next line.
    pub fn may_go_on(&self) -> bool {
        self.may_go_on
    }

    /// Those up to the last that is not empty.
    pub fn filled(&self) -> impl Iterator<Item = &[u8]> + Clone {
        (0..self.filled_width()).map(|index| self.get(index))
    }
}

/// Splits the lines of one file.
pub struct Splitter {
    separator: Separator,
    /// By byte: whether it is a separator, a blank or a quote.
    is_special: [bool; 256],
    parser: Reader,
    row: Row,
}

impl Splitter {
    /// For lines that have this separator.
    pub fn new(separator: Separator) -> Self {
        // The parser knows one delimiter, but its terminator ends a field just as well.
        let other = if separator == Separator::Space { b'\t' } else { b'\n' };
        let mut parser =
            ReaderBuilder::new().delimiter(separator.byte()).terminator(Terminator::Any(other)).build();
        // It would drop a byte order mark from its very first field.
        parser.read_field(&[separator.byte()], &mut [0]);
        let is_special =
            std::array::from_fn(|byte| [separator.byte(), b' ', b'\t', b'"'].contains(&(byte as u8)));
        Self { separator, is_special, parser, row: Row::default() }
    }

    /// Within quotes, a quote is `""`. A line that makes no sense so may have `\"`, as R's `write.table` and Spark write.
    #[inline]
    pub fn split(&mut self, text: &[u8]) -> Result<&Row, BadQuote> {
        self.row.may_go_on = false;
        if !self.cut(text)
            && let Err(fault) = self.parse(text)
        {
            let mut doubled = text.to_vec();
            memchr::memmem::find_iter(text, b"\\\"").for_each(|at| doubled[at] = b'"');
            self.parse(&doubled).map_err(|_| fault)?;
            self.row.may_go_on = fault == BadQuote::Open;
        }
        Ok(&self.row)
    }

    /// Gives the same fields as the parser, and sooner (journal/graph-files.md), but gives up at a quote.
    #[inline]
    fn cut(&mut self, text: &[u8]) -> bool {
        let Self { separator, is_special, row: Row { bytes, fields, .. }, .. } = self;
        text.clone_into(bytes);
        fields.clear();
        // The field so far, without its padding, and where its next word begins.
        let (mut field, mut start) = (0..0, 0);
        loop {
            let end =
                start + text[start..].iter().take_while(|&&byte| !is_special[usize::from(byte)]).count();
            if start < end {
                field = if field.is_empty() { start } else { field.start }..end;
            }
            match text.get(end) {
                Some(b'"') => return false,
                _ if *separator == Separator::Space && field.is_empty() => {}
                Some(&byte) if *separator != Separator::Space && byte != separator.byte() => {}
                _ => fields.push((std::mem::take(&mut field), false)),
            }
            if end == text.len() {
                return true;
            }
            start = end + 1;
        }
    }

    fn parse(&mut self, mut text: &[u8]) -> Result<(), BadQuote> {
        let Self { separator, parser, row: Row { bytes, fields, .. }, .. } = self;
        let is_padding = |byte: &&u8| **byte == b' ' || (**byte == b'\t' && *separator != Separator::Tab);
        fields.clear();
        if bytes.len() <= text.len() {
            bytes.resize(text.len() + 1, 0);
        }
        let mut start = 0;
        loop {
            text = &text[text.iter().take_while(is_padding).count()..];
            if text.is_empty() && *separator == Separator::Space {
                return Ok(());
            }
            let (mut result, mut taken, mut length) = (ReadFieldResult::InputEmpty, 0, 0);
            // To the parser, no input is the end of the file.
            if !text.is_empty() {
                (result, taken, length) = parser.read_field(text, &mut bytes[start..]);
            }
            let is_last = result == ReadFieldResult::InputEmpty;
            if is_last && parser.read_field(&[separator.byte()], &mut [0]).0 == ReadFieldResult::InputEmpty {
                parser.read_field(&[b'"', separator.byte()], &mut [0]);
                return Err(BadQuote::Open);
            }
            let raw = &text[..taken - usize::from(!is_last)];
            let padding = raw.iter().rev().take_while(is_padding).count();
            let (raw, field) = (&raw[..raw.len() - padding], start..start + length - padding);
            let is_quoted = raw.first() == Some(&b'"');
            if is_quoted {
                let inner_quotes = bytes[field.clone()].iter().filter(|&&byte| byte == b'"').count();
                if raw.last() != Some(&b'"') || raw.len() != field.len() + inner_quotes + 2 {
                    return Err(BadQuote::TextAfter);
                }
            }
            (start, text) = (field.end, &text[taken..]);
            fields.push((field, is_quoted));
            if is_last {
                return Ok(());
            }
        }
    }
}

/// Has `split` take the `first` line, and with it the `following` ones for as long as a quote is open.
pub fn split_through_quotes<'a>(
    first: &[u8],
    mut following: impl Iterator<Item = &'a [u8]>,
    mut split: impl FnMut(&[u8]) -> Result<Row, BadQuote>,
) -> Result<Row, BadQuote> {
    let (mut text, mut row) = (first.to_vec(), split(first));
    while let Err(BadQuote::Open) = row
        && let Some(more) = following.next()
    {
        text.extend(b"\n".iter().chain(more));
        if more.contains(&b'"') {
            row = split(&text);
        }
    }
    row
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_and_padding_are_no_part_of_a_field_and_a_bad_line_spoils_no_other() {
        for (separator, lines) in [
            (
                Separator::Comma,
                &[
                    (r#" a b , "c, ""d""" ,,e"f,"#, Ok(r#"a b/c, "d"//e"f/"#)),
                    (r#""a"#, Err(BadQuote::Open)),
                    (r#""a"""#, Err(BadQuote::Open)),
                    (r#""1"2,3"#, Err(BadQuote::TextAfter)),
                    (r#""1"2",3"#, Err(BadQuote::TextAfter)),
                    (r#""a \"b\"","c:\d""#, Ok(r#"a "b"/c:\d"#)),
                    (r#""c:\"," ""#, Ok(r"c:\/ ")),
                ][..],
            ),
            (
                Separator::Space,
                &[("\"a", Err(BadQuote::Open)), (" a\t\t\"b\tc\"\t\"\"  d ", Ok("a/b\tc//d"))],
            ),
            (Separator::Tab, &[("\ta b \t\tc", Ok("/a b//c"))]),
        ] {
            let mut splitter = Splitter::new(separator);
            for (line, expected) in lines {
                let join =
                    |row: &Row| Vec::from_iter((0..row.width()).map(|index| row.get(index))).join(&b'/');
                let found = splitter.split(line.as_bytes()).map(join);
                assert_eq!(found, expected.map(|text| text.as_bytes().to_vec()), "{line}");
            }
        }
    }

    #[test]
    fn a_line_with_no_quotes_is_cut_as_it_would_be_parsed() {
        for separator in Separator::ALL {
            let mut splitter = Splitter::new(separator);
            let fields = |row: &Row| Vec::from_iter((0..row.width()).map(|index| row.get(index).to_vec()));
            for number in 0..4usize.pow(6) {
                let letters = [b'a', b' ', b'\t', separator.byte()];
                let line = Vec::from_iter((0..6).map(|place| letters[number >> (2 * place) & 3]));
                splitter.parse(&line).unwrap();
                assert_eq!(fields(&splitter.row), fields(splitter.split(&line).unwrap()), "{line:?}");
            }
        }
    }
}
