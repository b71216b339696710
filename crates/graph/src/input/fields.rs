//! Splits lines into fields. A file has one kind of separator, so that none becomes part of a name,
//! and neither a decimal comma nor a space in a name is taken for one.

use std::borrow::Cow;
use std::ops::Range;

use anyhow::{Result, bail, ensure};

use super::quote;

/// What stands between fields.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
#[allow(missing_docs, reason = "they would clutter --help")]
pub enum Separator {
    Space,
    Tab,
    Comma,
    Semicolon,
}

#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Class {
    Letter,
    /// Part of a name when inside it, and padding when around it.
    Padding,
    /// A run of these is one separator.
    Blank,
    /// Each of these is a separator.
    Mark(Separator),
    Control,
}

pub struct Splitter {
    classes: [Class; 256],
    /// Whether a tab too many is sure not to mark an empty field, as when the user has said what separates.
    pub tabs_may_pad: bool,
    /// The first that was met.
    separator: Option<Separator>,
    fields: Vec<Range<usize>>,
}

/// The fields of one line.
#[derive(Clone, Copy)]
pub struct Fields<'a> {
    pub text: &'a [u8],
    ranges: &'a [Range<usize>],
}

impl<'a> Fields<'a> {
    pub fn len(self) -> usize {
        self.ranges.len()
    }

    #[inline]
    pub fn get(self, index: usize) -> Option<&'a [u8]> {
        self.ranges.get(index).map(|range| &self.text[range.clone()])
    }

    fn is_quoted(self, index: usize) -> bool {
        self.text[..self.ranges[index].start].ends_with(b"\"")
    }

    /// The name that a field stands for. Within quotes, two quotes in a row are one.
    #[inline]
    pub fn name(self, index: usize) -> Cow<'a, [u8]> {
        let field = &self.text[self.ranges[index].clone()];
        if !(self.is_quoted(index) && field.contains(&b'"')) {
            return Cow::Borrowed(field);
        }
        Cow::Owned(field.split_inclusive(|&byte| byte == b'"').step_by(2).flatten().copied().collect())
    }

    /// Refuses a name that holds what elsewhere starts a comment. At the start of a line `#rust` would be one, so
    /// a graph that had such a vertex would lose edges unseen.
    #[inline]
    pub fn refuse_comment(self, index: usize) -> Result<()> {
        let Range { start, end } = self.ranges[index];
        let name = &self.text[start..end];
        let starts_comment =
            |at: usize| is_comment_mark(name[at]) && (at == 0 || name[at - 1].is_ascii_whitespace());
        ensure!(
            !(0..name.len()).any(starts_comment) || self.is_quoted(index),
            "the name {} looks like a comment; put it in double quotes wherever it occurs, or a comment on a line of its own",
            quote(name)
        );
        Ok(())
    }

    /// Whether nothing follows the last field, not even a closing quote.
    pub fn ends_in_a_field(self) -> bool {
        self.ranges.last().is_some_and(|last| last.end == self.text.len())
    }

    pub fn iter(self) -> impl Iterator<Item = &'a [u8]> {
        self.ranges.iter().map(move |range| &self.text[range.clone()])
    }
}

impl Splitter {
    pub fn new(only: Option<Separator>) -> Self {
        let mark = |separator| only.is_none_or(|only| only == separator);
        let classes = std::array::from_fn(|byte| match byte as u8 {
            b',' if mark(Separator::Comma) => Class::Mark(Separator::Comma),
            b';' if mark(Separator::Semicolon) => Class::Mark(Separator::Semicolon),
            b'\t' if only == Some(Separator::Tab) => Class::Mark(Separator::Tab),
            b' ' | b'\t' if mark(Separator::Space) => Class::Blank,
            b' ' | b'\t' => Class::Padding,
            0..0x20 => Class::Control,
            _ => Class::Letter,
        });
        Self { classes, tabs_may_pad: only.is_some(), separator: None, fields: Vec::new() }
    }

    /// What has separated the fields so far.
    pub fn separators(&self) -> &'static str {
        describe(self.separator.unwrap_or(Separator::Space))
    }

    #[inline(always)]
    pub fn split<'a>(&'a mut self, text: &'a [u8]) -> Result<Fields<'a>> {
        let Self { classes, tabs_may_pad, separator, fields } = self;
        let class = |at: usize| text.get(at).map(|&byte| classes[usize::from(byte)]);
        let skip_blanks = |mut at| {
            while matches!(class(at), Some(Class::Blank | Class::Padding)) {
                at += 1;
            }
            at
        };
        fields.clear();
        let mut start = skip_blanks(0);
        loop {
            let mut end = start;
            if text.get(start) == Some(&b'"') {
                end = closing_quote(text, start)? + 1;
                fields.push(start + 1..end - 1);
            } else {
                let is_inside =
                    |&&byte: &&u8| matches!(classes[usize::from(byte)], Class::Letter | Class::Padding);
                end += text[start..].iter().take_while(is_inside).count();
                fields.push(start..start + text[start..end].trim_ascii_end().len());
            }
            start = skip_blanks(end);
            let found = match class(start) {
                None => break,
                Some(Class::Mark(mark)) => {
                    start = skip_blanks(start + 1);
                    mark
                }
                Some(Class::Control) if text[start] == b'\r' => {
                    bail!("a carriage return alone does not end a line; convert the file with tr '\\r' '\\n'")
                }
                Some(Class::Control) => bail!("this is not text: it holds the byte {:#04x}", text[start]),
                Some(_) if is_comment_mark(text[start]) => break,
                Some(_) => {
                    ensure!(
                        class(end) == Some(Class::Blank),
                        "text follows a closing quote in {}",
                        quote(text)
                    );
                    // A table that is separated by tabs shows an empty cell by one too many.
                    let tabs = |blanks: &[u8]| blanks.iter().filter(|&&byte| byte == b'\t').count();
                    ensure!(
                        *tabs_may_pad || (tabs(&text[end..start]) < 2 && tabs(&text[..fields[0].start]) == 0),
                        "a tab may be padding or mark an empty field, in {}; say which with --separator space or \
                         --separator tab",
                        quote(text)
                    );
                    Separator::Space
                }
            };
            let usual = *separator.get_or_insert(found);
            ensure!(
                found == usual,
                "both {} and {} seem to separate fields, in {}; say which do with --separator",
                describe(usual),
                describe(found),
                quote(text)
            );
        }
        Ok(Fields { text, ranges: fields })
    }
}

pub fn is_comment_mark(byte: u8) -> bool {
    matches!(byte, b'#' | b'%')
}

/// As in CSV, two quotes in a row do not close a field.
fn closing_quote(text: &[u8], opening: usize) -> Result<usize> {
    let mut at = opening + 1;
    loop {
        match text[at..] {
            [b'"', b'"', ..] => at += 2,
            [b'"', ..] => return Ok(at),
            [_, ..] => at += 1,
            [] => bail!("a quote is not closed in {}", quote(text)),
        }
    }
}

fn describe(separator: Separator) -> &'static str {
    match separator {
        Separator::Space => "spaces or tabs",
        Separator::Tab => "tabs",
        Separator::Comma => "commas",
        Separator::Semicolon => "semicolons",
    }
}
