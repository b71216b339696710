//! The first lines of edge lists, and the choice of those from which a whole input is described.

use anyhow::Result;
use farline_files::{Lines, Splitter, is_number};
use serde::{Deserialize, Serialize};

use super::separator::{self, Reading};
use super::{Layout, comments, foreign, header};

/// A sample that has less than both of these is all of its file.
pub const LINES_MAX: usize = 1000;
const BYTES_MAX: usize = 1 << 17;
const COMMENTS_MAX: usize = 8;

/// The lines from a list's first row on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sample {
    file: String,
    /// Of the run.
    part: usize,
    /// What the user has said of this file's first row.
    pub header: Option<bool>,
    pub has_comments: bool,
    /// Whether `--header` means the line just above that row, though it begins as a comment does.
    pub has_commented_header: bool,
    /// The comments above that row, as [`remember`] keeps them.
    pub comment: Vec<u8>,
    /// With their numbers.
    pub lines: Vec<(u64, Vec<u8>)>,
}

/// Adds a line to the last few comments.
pub fn remember(comments: &mut Vec<u8>, line: &[u8]) {
    let oldest = memchr::memrchr_iter(b'\n', comments).nth(COMMENTS_MAX - 1);
    comments.drain(..oldest.map_or(0, |end| end + 1));
    comments.extend(line.iter().chain(b"\n"));
}

impl Sample {
    /// `lines` is at the first row, and stays there.
    pub fn take(lines: &mut Lines, comment: &[u8], layout: Layout) -> Result<Self> {
        let mut this = Self {
            file: lines.line().path.display().to_string(),
            part: 0,
            header: layout.header,
            has_comments: layout.has_comments(),
            has_commented_header: false,
            comment: comment.to_vec(),
            lines: lines.ahead()?.iter().map(|line| (line.number, line.text.to_vec())).collect(),
        };
        if (layout.header, layout.comments) == (Some(true), None) && this.follows_marked_titles(layout) {
            (this.header, this.has_commented_header) = (None, true);
        }
        Ok(this)
    }

    /// Whether a line such as `#Drug Gene` is just above rows of names, whose first does not have the titles itself.
    fn follows_marked_titles(&self, layout: Layout) -> bool {
        let last = self.comment.rsplit(|&byte| byte == b'\n').nth(1).unwrap_or_default();
        self.split(layout).is_ok_and(|reading| {
            let (mut splitter, first) = (Splitter::new(reading.separator), &reading.rows[0]);
            !comments::has_blank(last)
                && splitter.split(last).is_ok_and(|row| row.width() == first.width())
                && !first.filled().all(is_number)
                && header::find(&reading).is_none()
        })
    }

    /// That of its first row.
    pub fn place(&self) -> String {
        self.place_of(self.lines[0].0)
    }

    fn place_of(&self, number: u64) -> String {
        format!("{}, line {number}", self.file)
    }

    /// Gives an error its place, unless some line shows that the file is in another format.
    pub fn explain(&self, error: anyhow::Error) -> anyhow::Error {
        let foreign =
            self.lines.iter().find_map(|(number, text)| Some((*number, foreign::refuse_text(text).err()?)));
        let (number, error) = foreign.unwrap_or((self.lines[0].0, error));
        error.context(self.place_of(number))
    }

    /// Its rows, by the separator that the user has given or that they show.
    pub fn split(&self, layout: Layout) -> Result<Reading<'_>> {
        layout.separator.map_or_else(|| separator::find(self), |it| Ok(Reading::new(self, it)))
    }

    /// How many rows it has below titles, if it surely has those.
    fn titled_rows(&self, layout: Layout) -> Option<usize> {
        let reading = self.split(layout).ok()?;
        let at = header::find(&reading).filter(|_| self.header != Some(false));
        (at.is_some() || header::in_comment(&self.comment, &reading).is_some())
            .then(|| reading.body(at).len())
    }

    /// Goes on with the next file's lines, as if the two were one.
    fn join(mut self, next: Self) -> Self {
        if self.lines.iter().map(|(_, text)| text.len()).sum::<usize>() < BYTES_MAX {
            let room = LINES_MAX.saturating_sub(self.lines.len());
            self.lines.extend(next.lines.into_iter().take(room));
        }
        self
    }
}

/// What is worth keeping of the samples of any number of files.
#[derive(Default, Serialize, Deserialize)]
pub struct Samples {
    /// The one with the most rows below titles, and how many those are.
    titled: Option<(usize, Sample)>,
    /// The others, joined.
    untitled: Option<Sample>,
}

impl Samples {
    pub fn of(sample: Sample, layout: Layout) -> Self {
        match sample.titled_rows(layout) {
            Some(rows) => Self { titled: Some((rows, sample)), untitled: None },
            None => Self { titled: None, untitled: Some(sample) },
        }
    }

    pub fn of_part(mut self, part: usize) -> Self {
        self.untitled.iter_mut().for_each(|sample| sample.part = part);
        self
    }

    /// `later` is of later files, or of another part. The first file of which `--header` speaks has the header.
    pub fn merge(self, later: Self) -> Self {
        let longer = |one: (usize, Sample), other: (usize, Sample)| if other.0 > one.0 { other } else { one };
        let order = |sample: &Sample| (sample.header != Some(true), sample.part);
        let join = |one: Sample, other: Sample| {
            if order(&other) < order(&one) { other.join(one) } else { one.join(other) }
        };
        Self {
            titled: self.titled.into_iter().chain(later.titled).reduce(longer),
            untitled: self.untitled.into_iter().chain(later.untitled).reduce(join),
        }
    }

    /// The lines that say most of the whole input. A header may have a file to itself.
    pub fn best(self, layout: Layout) -> Option<Sample> {
        match (self.titled, self.untitled) {
            (Some((0, header)), Some(rows)) => Some(header.join(rows.clone()))
                .filter(|both| both.titled_rows(layout).is_some())
                .or(Some(rows)),
            (titled, untitled) => titled.map(|(_, sample)| sample).or(untitled),
        }
    }
}
