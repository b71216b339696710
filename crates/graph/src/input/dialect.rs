//! Decides how an edge list is laid out, from its first lines and what the user has said. With the [`Dialect`], any
//! of its rows can then be parsed with no knowledge of the others.

use anyhow::{Result, ensure};
use farline_files::{DecimalMark, Line, Row, Separator, Splitter, is_number, is_title_of_row_names};

use super::separator::{self, Reading};
use super::{Columns, Layout, header, remarks, row_names};

const USUAL_COLUMNS: Columns = Columns { ends: [0, 1], weight: Some(2) };

#[derive(Clone, Copy, Debug)]
pub struct Dialect {
    pub separator: Separator,
    /// Whether the user has named it.
    pub is_separator_given: bool,
    pub columns: Columns,
    /// How many fields every row has. Without it, a row is two vertices and perhaps a weight.
    pub width: Option<usize>,
    pub decimal_mark: DecimalMark,
    /// Whether a row may end in NetworkX's attributes. Those have no header.
    pub may_have_attributes: bool,
    /// Whether the first column counts the rows, though nothing says so.
    pub seems_numbered: bool,
}

/// How a list begins.
pub enum Opening {
    /// With this line, and perhaps a title above it.
    Header {
        number: u64,
        row: Row,
    },
    Edge,
    /// Only the rest of the graph can show.
    Undecided,
}

impl Dialect {
    /// That of a list with no header.
    pub fn plain(separator: Separator, layout: Layout) -> Self {
        Self {
            separator,
            is_separator_given: layout.separator.is_some(),
            columns: layout.columns.unwrap_or(USUAL_COLUMNS),
            width: layout.columns.map(|columns| columns.width()),
            decimal_mark: DecimalMark::Point,
            may_have_attributes: true,
            seems_numbered: false,
        }
    }

    /// `lines` are the first that are no comments, and at least one. `comment` is the line above them.
    pub fn decide(comment: &[u8], lines: &[Line], layout: Layout) -> Result<(Self, Opening)> {
        let Reading { separator, rows } = match layout.separator {
            Some(separator) => Reading::new(lines, separator),
            None => separator::find(lines)?,
        };
        let body_below = |at: usize| {
            let below = rows.iter().zip(lines).skip(at + 1);
            let is_body = |(row, line): &(&Row, &Line)| row.filled_width() > 1 && line.text != lines[at].text;
            Vec::from_iter(below.filter(is_body).map(|(row, _)| row))
        };
        let has_attributes = remarks::strip(lines[0].text, separator).1.is_some();
        let below_title = rows.iter().position(|row| row.filled_width() > 1).unwrap_or(0);
        let is_short =
            |at: usize| body_below(at).first().is_some_and(|row| row.width() == rows[at].width() + 1);
        let is_header = |at: usize| {
            let is_padded_index =
                lines[at].text.starts_with(b" ") && header::has_numbers_for_titles(&rows[at]);
            header::is_header(&rows[at], &body_below(at)) || (is_short(at) && is_padded_index)
        };
        let header_at = match layout.header {
            Some(false) => None,
            _ if !has_attributes && is_header(below_title) => Some(below_title),
            Some(true) => Some(0),
            None => None,
        };

        let mut dialect = Self::plain(separator, layout);
        let (body, opening) = match header_at {
            Some(at) => {
                let body = body_below(at);
                dialect.follow_header(&rows[at], &body, layout)?;
                (body, Opening::Header { number: lines[at].number, row: rows[at].clone() })
            }
            None => {
                let body = Vec::from_iter(rows.iter().filter(|row| row.filled_width() > 1));
                if layout.columns.is_none() && !has_attributes {
                    dialect.follow_bare_rows(comment, &body)?;
                }
                let is_edge = layout.header == Some(false) || has_attributes;
                (body, if is_edge { Opening::Edge } else { Opening::Undecided })
            }
        };
        // With a header, a row that has a separator too many must not set the width for the rest.
        if let (Some(width), Some(first), true) =
            (&mut dialect.width, body.first(), dialect.may_have_attributes)
        {
            *width = first.width();
        }
        if let Some(column) = dialect.columns.weight {
            dialect.decimal_mark = DecimalMark::of(body.iter().map(|row| row.get(column)));
        }
        Ok((dialect, opening))
    }

    fn follow_bare_rows(&mut self, comment: &[u8], rows: &[&Row]) -> Result<()> {
        // NumPy writes its header as a comment.
        if let Ok(titles) = Splitter::new(self.separator).split(comment.get(1..).unwrap_or_default())
            && header::has_usual_titles(titles)
            && rows.first().is_some_and(|row| row.width() == titles.width())
            && let Ok(columns) = header::columns(&Vec::from_iter(titles.filled()), rows)
            && (columns.ends != USUAL_COLUMNS.ends || titles.width() > USUAL_COLUMNS.width())
        {
            (self.columns, self.width) = (columns, Some(titles.width()));
            return Ok(());
        }
        self.seems_numbered = rows.len() > 2 && row_names::counts_rows(rows);
        if row_names::begin_bare_rows(rows)? && rows[0].width() <= 4 {
            self.columns = Columns { ends: [1, 2], weight: (rows[0].width() == 4).then_some(3) };
            self.width = Some(rows[0].width());
        }
        Ok(())
    }

    /// A first line that does not fit the rows, or is made of counts, is only skipped.
    fn follow_header(&mut self, first: &Row, body: &[&Row], layout: Layout) -> Result<()> {
        let most_have =
            |width: usize| 2 * body.iter().filter(|row| row.width() == width).count() > body.len();
        let are_counts = first.filled().all(is_number) && !header::has_numbers_for_titles(first);
        let mut titles = Vec::from_iter((0..first.width()).map(|column| first.get(column)));
        if are_counts || first.filled_width() < 2 || body.is_empty() {
            return Ok(());
        }
        if most_have(titles.len() + 1) && row_names::lack_a_title(first, body, layout.columns.is_some())? {
            titles.insert(0, b"");
        }
        if !most_have(titles.len()) && !header::has_usual_titles(first) {
            return Ok(());
        }
        let titled = header::columns(&titles, body);
        if let Some(chosen) = layout.columns {
            ensure!(
                !(is_title_of_row_names(titles[0]) && chosen.ends.contains(&0))
                    || titled.is_ok_and(|titled| titled.ends.contains(&0)),
                "column 1 holds row names, as pandas and R write them, and --columns counts it: {}",
                header::list(titles.iter().copied())
            );
            if !most_have(titles.len()) {
                return Ok(());
            }
        } else {
            let titled = titled?;
            if titled.ends == [0, 1] && titles.len() == 2 + usize::from(titled.weight.is_some()) {
                self.may_have_attributes = titled.weight.is_none();
                return Ok(());
            }
            self.columns = titled;
        }
        (self.width, self.may_have_attributes) = (Some(titles.len()), false);
        Ok(())
    }
}
