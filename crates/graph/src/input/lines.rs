//! A file's lines, one at a time, with the place of each for messages.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

use super::comments::Comments;
use super::{Layout, foreign, gzip};
use crate::Check;
use crate::edge_list::EdgeList;

pub const LINE_BYTES_MAX: u64 = 1 << 20;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub struct Lines<'a> {
    input: BufReader<Box<dyn Read + 'a>>,
    path: &'a Path,
    check: Check<'a>,
    line: Vec<u8>,
    /// Of the present line, from one.
    pub number: u64,
    pub comments: Comments,
}

impl<'a> Lines<'a> {
    pub fn new(
        mut input: impl BufRead + 'a,
        path: &'a Path,
        layout: Layout,
        check: Check<'a>,
    ) -> Result<Self> {
        let context = || format!("cannot read {}", path.display());
        let start = input.fill_buf().with_context(context)?;
        foreign::refuse_binary(start).with_context(context)?;
        ensure!(
            !(start.is_empty() && gzip::is_named_so(path)),
            "{}: the file is cut short, since even an empty list has some bytes when it is gzipped",
            path.display()
        );
        let input: Box<dyn Read> = match start.starts_with(&gzip::MAGIC) {
            true => Box::new(gzip::Members::new(input)),
            false => Box::new(input),
        };
        Ok(Self {
            input: BufReader::with_capacity(1 << 16, input),
            path,
            check,
            line: Vec::new(),
            number: 0,
            comments: Comments::new(layout),
        })
    }

    /// Goes to the next line, if there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        self.number += 1;
        if self.number.is_multiple_of(4096) {
            (self.check)()?;
        }
        self.line.clear();
        // Nearly every line is whole in the buffer, and the general way costs much for a short one.
        if let Some(end) = memchr::memchr(b'\n', self.input.buffer()) {
            self.line.extend_from_slice(&self.input.buffer()[..=end]);
            self.input.consume(end + 1);
            return Ok(true);
        }
        let length = (&mut self.input).take(LINE_BYTES_MAX).read_until(b'\n', &mut self.line);
        let length = length.with_context(|| format!("{}: the file is cut short or damaged", self.place()))?;
        if length as u64 == LINE_BYTES_MAX {
            return Err(anyhow::anyhow!("the line is too long").context(self.place()));
        }
        Ok(length > 0)
    }

    /// Without its ending. Files that were joined have a byte order mark in the middle too.
    #[inline]
    pub fn text(&self) -> &[u8] {
        let mut text = self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line);
        while let [rest @ .., b'\n' | b'\r'] = text {
            text = rest;
        }
        text
    }

    /// A blank line counts as one.
    #[inline]
    pub fn is_comment(&self) -> bool {
        matches!(self.text().trim_ascii_start(), [] | [b'#' | b'%', ..])
    }

    /// Goes to the next line that is no comment, if there is one.
    #[inline]
    pub fn advance_to_row(&mut self) -> Result<bool> {
        while self.advance()? {
            if !self.is_comment() {
                return Ok(true);
            }
            self.note_comment();
            ensure!(
                !super::matrix_market::is_banner(self.text()),
                "{}: a Matrix Market banner must come first, and only once",
                self.place()
            );
        }
        Ok(false)
    }

    /// Call this for each comment that is skipped.
    pub fn note_comment(&mut self) {
        self.comments
            .note(self.line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&self.line).trim_ascii(), self.number);
    }

    /// Call this at the end of an edge list.
    pub fn refuse_comments_like_rows(&self, list: &EdgeList) -> Result<()> {
        let Some(line) = self.comments.like_a_row_of(list) else { return Ok(()) };
        bail!(
            "{}: this may be a comment or an edge; put a blank after a comment's mark, or double quotes around a \
             name that begins with # or %",
            self.place_of(line)
        )
    }

    pub fn has_ending(&self) -> bool {
        self.line.ends_with(b"\n")
    }

    pub fn place(&self) -> String {
        self.place_of(self.number)
    }

    pub fn place_of(&self, number: u64) -> String {
        format!("{}, line {number}", self.path.display())
    }
}
