//! A file's lines, one at a time, with the place of each for messages. It may be gzipped, and in UTF-16 if it says so.

use std::io::{BufRead, Cursor, Read};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::{BadQuote, gzip};

/// A longer line, or row of several lines, is refused.
pub const LINE_BYTES_MAX: usize = 1 << 20;
/// How much is read at a time, and so how far [`Lines::ahead`] sees at least.
const PIECE_BYTES: usize = 1 << 18;
const AHEAD_LINES_MAX: usize = 1000;
const TAR_HEADER_BYTES: u64 = 512;
const TAR_MARK: Range<usize> = 257..265;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A line, without its ending.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    /// Its file.
    pub path: &'a Path,
    /// From one.
    pub number: u64,
    /// Without a byte order mark, which files that were joined have in the middle too.
    pub text: &'a [u8],
}

impl Line<'_> {
    /// The file's name and the line's number, for a message.
    pub fn place(self) -> String {
        format!("{}, line {}", self.path.display(), self.number)
    }
}

/// Lines end in `\n`, `\r\n` or `\r`.
pub struct Lines<'a> {
    input: Box<dyn Read + 'a>,
    path: &'a Path,
    buffer: Vec<u8>,
    has_ended: bool,
    /// The present line in `buffer`, and where the next begins.
    line: Range<usize>,
    next: usize,
    number: u64,
    /// More than `number` if a row takes several lines.
    last_number: u64,
}

impl<'a> Lines<'a> {
    /// Starts before the first line. `path` is for messages.
    pub fn new(mut input: impl BufRead + 'a, path: &'a Path) -> Result<Self> {
        let context = || format!("cannot read {}", path.display());
        let start = input.fill_buf().with_context(context)?;
        ensure!(
            !(start.is_empty() && gzip::is_named_so(path)),
            "{}: the file is cut short, since even an empty one has some bytes when it is gzipped",
            path.display()
        );
        let (mut input, mut start) = (gzip::unpacked(input).with_context(context)?, Vec::new());
        input.by_ref().take(TAR_HEADER_BYTES).read_to_end(&mut start).with_context(|| damaged(path))?;
        refuse_binary(&start).with_context(context)?;
        let input = Cursor::new(start).chain(input);
        let input = Box::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).build(input));
        Ok(Self {
            input,
            path,
            buffer: Vec::new(),
            has_ended: false,
            line: 0..0,
            next: 0,
            number: 0,
            last_number: 0,
        })
    }

    /// Goes to the next line, if there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        (self.line, self.number) = (self.next..self.next, self.last_number + 1);
        self.extend()
    }

    /// Adds the next line, if there is one, to the present one.
    #[inline]
    fn extend(&mut self) -> Result<bool> {
        loop {
            let found = self.line_from(self.next);
            if found.map_or(self.buffer.len(), |(end, _)| end) - self.line.start > LINE_BYTES_MAX {
                return Err(anyhow!("the line is too long, or a quote is never closed").context(self.place()));
            }
            match found {
                Some(found) => (self.line.end, self.next) = found,
                None if self.has_ended => return Ok(false),
                None => {
                    self.read_more()?;
                    continue;
                }
            }
            self.last_number += 1;
            return Ok(true);
        }
    }

    /// Where the line that begins at `start` ends, and where the next begins, if the buffer shows that.
    #[inline]
    fn line_from(&self, start: usize) -> Option<(usize, usize)> {
        let rest = &self.buffer[start..];
        let end = start + memchr::memchr2(b'\n', b'\r', rest).unwrap_or(rest.len());
        match self.buffer[end..] {
            [b'\r', b'\n', ..] => Some((end, end + 2)),
            [b'\n', ..] | [_, _, ..] => Some((end, end + 1)),
            _ => (self.has_ended && !rest.is_empty()).then_some((end, self.buffer.len())),
        }
    }

    fn read_more(&mut self) -> Result<()> {
        let dropped = self.buffer.drain(..self.line.start).len();
        (self.line, self.next) = (0..self.line.len(), self.next - dropped);
        let length = (&mut self.input).take(PIECE_BYTES as u64).read_to_end(&mut self.buffer);
        self.has_ended = length.with_context(|| damaged(self.path))? < PIECE_BYTES;
        Ok(())
    }

    /// The present line.
    #[inline]
    pub fn line(&self) -> Line<'_> {
        self.line_at(self.line.clone(), self.number)
    }

    #[inline]
    fn line_at(&self, range: Range<usize>, number: u64) -> Line<'_> {
        let text = &self.buffer[range];
        Line { path: self.path, number, text: text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text) }
    }

    /// The present line and up to a thousand after it, by which to judge the file. It stays where it is.
    pub fn ahead(&mut self) -> Result<Vec<Line<'_>>> {
        if !self.has_ended {
            self.read_more()?;
        }
        let (mut lines, mut start) = (vec![self.line()], self.next);
        while let Some((end, next)) = self.line_from(start).filter(|_| lines.len() <= AHEAD_LINES_MAX) {
            lines.push(self.line_at(start..end, self.last_number + lines.len() as u64));
            start = next;
        }
        Ok(lines)
    }

    /// Has `parse` take the present line, and with it the following ones for as long as it finds a quote open.
    /// An error is given its place.
    #[inline]
    pub fn parse_row<T>(&mut self, mut parse: impl FnMut(Line) -> Result<T>) -> Result<T> {
        loop {
            match parse(self.line()) {
                Err(error)
                    if error.downcast_ref() == Some(&BadQuote::Open) && self.extend_to_a_quote()? => {}
                result => return result.with_context(|| self.place()),
            }
        }
    }

    fn extend_to_a_quote(&mut self) -> Result<bool> {
        loop {
            let seen = self.line.len();
            if !self.extend()? {
                return Ok(false);
            }
            if self.buffer[self.line.start + seen..self.line.end].contains(&b'"') {
                return Ok(true);
            }
        }
    }

    /// Only a file's last line can lack one.
    #[inline]
    pub fn has_ending(&self) -> bool {
        self.next > self.line.end
    }

    /// The file's name, and the present line's number.
    pub fn place(&self) -> String {
        Line { path: self.path, number: self.number, text: &[] }.place()
    }
}

fn damaged(path: &Path) -> String {
    format!("{}: the file is cut short or damaged", path.display())
}

/// Judges a file by its first bytes.
fn refuse_binary(start: &[u8]) -> Result<()> {
    let packing = match start {
        [b'P', b'A', b'R', b'1', 0x15, ..] => bail!("it is Parquet, and not text"),
        [0x93, b'N', b'U', b'M', b'P', b'Y', ..] => bail!("it is a NumPy array, and not text"),
        [b'P', b'K', 3, 4, ..] => {
            bail!("it is a zip file; unpack it first, or if it is a spreadsheet, save it as CSV")
        }
        [b'B', b'Z', b'h', _, b'1', b'A', b'Y', ..] => "bzip2",
        [0xfd, b'7', b'z', b'X', b'Z', ..] => "xz",
        [0x28, 0xb5, 0x2f, 0xfd, ..] => "zstd",
        _ if matches!(start.get(TAR_MARK), Some(b"ustar\x0000" | b"ustar  \0")) => {
            bail!("it is a tar archive; unpack it first")
        }
        _ => return Ok(()),
    };
    bail!("it is packed with {packing}, and only gzip is read; unpack it first")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn all(bytes: &[u8]) -> Vec<Vec<u8>> {
        let (mut lines, mut all) = (Lines::new(bytes, Path::new("file")).unwrap(), Vec::new());
        while lines.advance().unwrap() {
            assert_eq!(lines.line().number, all.len() as u64 + 1);
            all.push(lines.line().text.to_vec());
        }
        all
    }

    #[test]
    fn every_ending_ends_one_line_wherever_the_pieces_meet() {
        for ending in ["\n", "\r\n", "\r"] {
            for length in PIECE_BYTES - 3..PIECE_BYTES + 2 {
                let expected = ["a".repeat(length), String::new(), "b".to_owned()];
                for last in ["", ending] {
                    let found = all((expected.join(ending) + last).as_bytes());
                    assert!(found.iter().eq(expected.iter().map(String::as_bytes)), "{ending:?} at {length}");
                }
            }
        }
    }

    #[test]
    fn utf_16_is_decoded_and_other_bytes_are_kept() {
        assert_eq!(all(b"\xff\xfe\xe9\0\r\0\n\0b\0"), ["é".as_bytes(), b"b"]);
        assert_eq!(all(b"\xef\xbb\xbf\xe9\n\xef\xbb\xbfb\n"), [b"\xe9", b"b"]);
    }
}
