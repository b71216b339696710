//! Goes through the lines of one edge list, once its dialect is known.

use anyhow::{Result, ensure};
use farline_files::{Line, Lines, Separator, is_number, quote};

use super::comments::Comments;
use super::counts::{self, Promise};
use super::dialect::{Dialect, Opening};
use super::first_row::FirstRow;
use super::parser::Parser;
use super::rows::Rows;
use super::{Layout, foreign, header, matrix_market, remarks, unended};

/// The comments above a list's first row, with their numbers.
type Preamble = [(u64, Vec<u8>)];

struct List<'a> {
    rows: &'a mut Rows,
    parser: Parser,
    comments: Comments,
    previous_comment: Vec<u8>,
    /// Where this file's promises begin among all.
    first_promise: usize,
    /// The edges since the last of them.
    edge_count: u64,
}

/// `lines` is at the first row.
pub fn read(lines: &mut Lines, preamble: &Preamble, layout: Layout, rows: &mut Rows) -> Result<()> {
    let mut ahead = lines.ahead()?;
    ahead.retain(|line| !remarks::is_comment(line.text));
    let (dialect, opening) =
        match Dialect::decide(preamble.last().map_or(&[], |(_, text)| text), &ahead, layout) {
            Ok(decision) => decision,
            Err(error) => {
                let foreign =
                    ahead.iter().find_map(|line| Some((line.number, foreign::refuse_text(line.text).err()?)));
                let (number, error) = foreign.unwrap_or((ahead[0].number, error));
                return Err(error.context(lines.place_of(number)));
            }
        };
    let mut list = List::new(rows, dialect);
    list.take_preamble(lines, preamble);
    let (repeated, mut held) = list.open(lines, opening, layout)?;

    let mut row_numbers = 0..;
    while lines.advance()? {
        let line = lines.line();
        if remarks::is_comment(line.text) {
            matrix_market::refuse_late_banner(lines)?;
            list.take_comment(line);
        } else if repeated.as_deref() == Some(line.text) {
            held.iter_mut().for_each(|first| first.count += 1);
            list.edge_count += u64::from(held.is_some());
        } else if list.rows.turns.has(row_numbers.next().filter(|_| lines.has_ending()).unwrap_or(0)) {
            list.take_row(lines)?;
        } else {
            list.pass_row(lines)?;
        }
    }
    list.close(lines);
    rows.doubts.files.first_rows.extend(held);
    rows.doubts.files.weight_column = dialect.columns.weight;
    Ok(())
}

/// Such a file shows no dialect, and its comments may be rows in any.
pub fn read_only_comments(lines: &Lines, preamble: &Preamble, layout: Layout, rows: &mut Rows) {
    let mut list = List::new(rows, Dialect::plain(Separator::Space, layout));
    list.take_preamble(lines, preamble);
    for separator in Separator::ALL {
        let mut parser = Parser::new(Dialect::plain(separator, layout));
        preamble.iter().for_each(|(number, text)| {
            list.comments.note(Line { path: lines.line().path, number: *number, text }, &mut parser)
        });
    }
    list.close(lines);
}

impl<'a> List<'a> {
    fn new(rows: &'a mut Rows, dialect: Dialect) -> Self {
        let (first_promise, parser) = (rows.doubts.files.promises.len(), Parser::new(dialect));
        Self {
            rows,
            parser,
            comments: Comments::default(),
            previous_comment: Vec::new(),
            first_promise,
            edge_count: 0,
        }
    }

    fn take_preamble(&mut self, lines: &Lines, preamble: &Preamble) {
        preamble.iter().for_each(|(number, text)| {
            self.take_comment(Line { path: lines.line().path, number: *number, text })
        });
    }

    /// Takes the first row. Returns its text if repeats of it are no edges yet, and the row if it is held back.
    fn open(
        &mut self,
        lines: &mut Lines,
        opening: Opening,
        layout: Layout,
    ) -> Result<(Option<Vec<u8>>, Option<FirstRow>)> {
        let dialect = self.parser.dialect;
        let (mut has_words, mut held, mut role) = (false, None, "the first edge");
        match opening {
            Opening::Edge if self.rows.turns.is_first() => self.take_row(lines)?,
            Opening::Edge => self.pass_row(lines)?,
            Opening::Header { number, row } => {
                while lines.line().number < number && lines.advance()? {}
                (has_words, role) = (!row.filled().all(is_number), "skipped as a header");
                self.promise(lines.line(), counts::in_header(&row));
                let is_beyond_doubt = header::has_usual_titles(&row) && row.filled_width() > 2;
                if layout.header.is_none() && !is_beyond_doubt && !header::has_numbers_for_titles(&row) {
                    let titles = dialect.columns.ends.map(|column| row.get(column).to_vec());
                    self.rows.doubts.files.headers.push((lines.place(), titles));
                }
            }
            Opening::Undecided => {
                held = lines.parse_row(|line| {
                    let edge = self.parser.parse(line.text).or_else(|error| name_format(line, error))?;
                    Ok(edge.map(|edge| FirstRow::new(edge, dialect.separator, line.place())))
                })?;
                has_words = held.as_ref().is_some_and(|first| first.has_only_words);
                self.edge_count += u64::from(held.is_some());
                self.rows.doubts.files.notes.extend((!lines.has_ending()).then(|| unended(lines)));
            }
        }
        let ([from, to], line) = (dialect.columns.ends.map(|column| column + 1), lines.line());
        self.rows.doubts.files.description.get_or_insert(format!(
            "separated by {}, with vertices in columns {from} and {to}; line {}, {}, is {role}",
            dialect.separator,
            line.number,
            quote(line.text)
        ));
        Ok((has_words.then(|| line.text.to_vec()), held))
    }

    #[inline(always)]
    fn take_row(&mut self, lines: &mut Lines) -> Result<()> {
        let Self { rows, parser, edge_count, .. } = self;
        let has_only_weights = rows.doubts.rows.first_unweighted.is_none() && rows.doubts.rows.weighted > 0;
        lines.parse_row(|line| {
            let Some(edge) = parser.parse(line.text).or_else(|error| name_format(line, error))? else {
                return Ok(());
            };
            *edge_count += 1;
            rows.add(&edge, || line.place())
        })?;
        if !lines.has_ending() {
            ensure!(
                !(has_only_weights && rows.doubts.rows.first_unweighted.is_some()),
                "{}: the line has no ending, and lacks the weight that all others have, so the file seems cut short",
                lines.place()
            );
            rows.doubts.files.notes.push(unended(lines));
        }
        Ok(())
    }

    /// Counts a row that another worker takes. It is parsed only if it may be empty, or go on in the next line.
    #[inline]
    fn pass_row(&mut self, lines: &mut Lines) -> Result<()> {
        let text = lines.line().text;
        let is_plain = text[0].is_ascii_alphanumeric() && !text.contains(&b'"');
        let mut parse =
            |line: Line| Ok(self.parser.parse(line.text).or_else(|it| name_format(line, it))?.is_some());
        self.edge_count += u64::from(is_plain || lines.parse_row(&mut parse)?);
        Ok(())
    }

    fn take_comment(&mut self, line: Line) {
        self.comments.note(line, &mut self.parser);
        self.promise(line, counts::in_comment(line.text, &self.previous_comment));
        line.text.clone_into(&mut self.previous_comment);
    }

    fn promise(&mut self, line: Line, count: Option<u64>) {
        let Some(count) = count else { return };
        self.settle_promise();
        self.rows.doubts.files.promises.push(Promise { place: line.place(), count, found: 0 });
    }

    fn settle_promise(&mut self) {
        let found = std::mem::take(&mut self.edge_count);
        if let Some(promise) = self.rows.doubts.files.promises[self.first_promise..].last_mut() {
            promise.found = found;
        }
    }

    fn close(mut self, lines: &Lines) {
        self.settle_promise();
        self.rows.doubts.files.notes.extend(self.comments.first_without_blank.map(|number| {
            let place = lines.place_of(number);
            format!("warning: {place} and any like it are skipped as comments; a name that begins with # or % needs quotes")
        }));
        self.rows.doubts.files.comments.push((lines.line().path.display().to_string(), self.comments));
    }
}

/// A line that is no edge may show that the file is in another format.
#[cold]
fn name_format<T>(line: Line, error: anyhow::Error) -> Result<T> {
    foreign::refuse_text(line.text).and(Err(error))
}
