//! How one CSV file is laid out, which its header shows. With that, any row can be parsed with no knowledge of the others.

use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::{Schema, Type};
use farline_files::{
    BadQuote, Cell, DecimalMark, Inexact, Line, Lines, MarkEvidence, Row, Separator, Splitter, exact_integer,
    parse_word, split_through_quotes,
};

use super::roles::{Claim, Roles, Title};
use super::{Column, Wanted, is_signed, names, narrow};
use crate::value;

/// A spreadsheet may have a title above its table.
const TITLE_LINES_MAX: usize = 20;

pub struct Dialect {
    pub separator: Separator,
    pub roles: Roles,
    /// Whether the rows begin with names that the header leaves out, as R's `write.table` has it.
    is_header_short: bool,
    /// Whether the header may begin with an empty title, between single spaces.
    may_have_empty_fields: bool,
    /// One for each field, and one for all markers.
    field_marks: Vec<DecimalMark>,
    marker_mark: DecimalMark,
}

impl Dialect {
    /// For a part that follows one with the `earlier` dialect. It leaves `lines` at the header, or finds only blanks.
    pub fn decide(lines: &mut Lines, wanted: &Wanted, earlier: Option<&Self>) -> Result<Option<Self>> {
        while lines.line().text.trim_ascii().is_empty() {
            if !lines.advance()? {
                return Ok(None);
            }
        }
        // A field's name may hold a line break.
        lines.parse_row(|line| match Splitter::new(Separator::Comma).split(line.text) {
            Err(BadQuote::Open) => bail!(BadQuote::Open),
            _ => Ok(()),
        })?;
        let ahead = lines.ahead()?;
        let (at, mut dialect) = Self::find_header(&ahead, wanted, earlier)?;
        if let Some(earlier) = earlier {
            dialect.follow(earlier).with_context(|| ahead[at].place())?;
        }
        let mut splitter = Splitter::new(dialect.separator);
        for line in &ahead[..at] {
            let is_record = |row| dialect.parse(row, &mut vec![0; wanted.row_bytes()]).is_ok();
            ensure!(
                !splitter.split(line.text).is_ok_and(is_record),
                "{}: a row comes before the header",
                line.place()
            );
        }
        let number = ahead[at].number;
        while lines.line().number < number && lines.advance()? {}
        Ok(Some(dialect))
    }

    fn follow(&mut self, earlier: &Self) -> Result<()> {
        ensure!(
            self.separator == earlier.separator || self.roles.width == 1 || earlier.roles.width == 1,
            "it has {} between its fields, and earlier parts have {}; write all parts in the same way",
            self.separator,
            earlier.separator
        );
        self.field_marks
            .iter_mut()
            .zip(&earlier.field_marks)
            .for_each(|(mark, earlier)| *mark = earlier.and(*mark));
        self.marker_mark = earlier.marker_mark.and(self.marker_mark);
        Ok(())
    }

    /// The first line that names every field. If there is none, the one that names most is explained.
    fn find_header(lines: &[Line], wanted: &Wanted, earlier: Option<&Self>) -> Result<(usize, Self)> {
        let schema = &wanted.table;
        let mut closest = (0, anyhow!("{}: expected a header with the fields' names", lines[0].place()));
        for (at, line) in lines.iter().enumerate().take(TITLE_LINES_MAX) {
            let mut found = Vec::new();
            for separator in Separator::ALL {
                let mut splitter = Splitter::new(separator);
                let expects_names = match earlier {
                    Some(earlier) => earlier.is_header_short && earlier.separator == separator,
                    None => wanted.needs_row_names(),
                };
                // NumPy writes its header as a comment.
                for text in [Some(line.text), line.text.strip_prefix(b"# ")].into_iter().flatten() {
                    let Ok(header) = splitter.split(text) else { continue };
                    let titles =
                        titles_with_blanks(text, separator, schema).unwrap_or_else(|| titles(header));
                    let is_known = |title: &&String| {
                        [schema, &wanted.chosen].iter().any(|it| Column::find(it, title).is_some())
                    };
                    let known = titles.iter().filter(is_known).count();
                    match Self::new(wanted, separator, text, titles, &lines[at + 1..], expects_names) {
                        Ok(dialect) => found.push(dialect),
                        Err(error) if known > closest.0 => closest = (known, error),
                        Err(_) => {}
                    }
                }
            }
            // A header of one name fits every separator, and then only row names show which it is.
            // Where columns are left out, the blanks around another separator may fit too.
            let is_parted = |it: &Self| {
                it.roles.width > 1 + usize::from(it.is_header_short) && it.separator != Separator::Space
            };
            let is_as_before = |it: &Self| {
                it.roles.width > 1 && earlier.is_some_and(|earlier| earlier.separator == it.separator)
            };
            if let Some(dialect) = found.into_iter().max_by_key(|it| {
                (is_parted(it), it.is_header_short, is_as_before(it), it.separator == Separator::Semicolon)
            }) {
                return Ok((at, dialect));
            }
        }
        Err(closest.1)
    }

    /// For a `header` with these `titles`, above these `lines`. `expects_names` if the rows are known to have names.
    fn new(
        wanted: &Wanted,
        separator: Separator,
        header: &[u8],
        titles: Vec<String>,
        lines: &[Line],
        expects_names: bool,
    ) -> Result<Self> {
        // Most candidates for the header fail here, before their rows are split.
        let with_names = roles(wanted, &titles, true);
        let without = match (roles(wanted, &titles, false), &with_names) {
            (Err(error), Err(_)) => return Err(error),
            (without, _) => without,
        };
        let (mut splitter, mut texts) = (Splitter::new(separator), lines.iter().map(|line| line.text));
        let next = || Some(split_through_quotes(texts.next()?, &mut texts, |it| splitter.split(it).cloned()));
        let rows = Vec::from_iter(std::iter::from_fn(next).flatten().filter(|row| row.filled_width() > 0));
        // With no quotes, `1,5` and `1 500` may each be one number.
        let has_float = wanted.chosen.fields().any(|(field, _)| matches!(field.kind, Type::F32 | Type::F64));
        let has_point = rows.iter().flat_map(Row::filled).any(|field| field.contains(&b'.'));
        let may_split_numbers = (titles.len() == 1 && separator != Separator::Tab)
            || (separator == Separator::Comma && has_float && !has_point);
        let is_counted = |row: &Row| matches!(row.get(0), b"0" | b"1") && !may_split_numbers;
        let is_header_short = rows.first().is_some_and(|row| {
            row.filled_width() == titles.len() + 1 && (expects_names || row.is_quoted(0) || is_counted(row))
        });
        let roles = if is_header_short { with_names? } else { without? };
        let (field_marks, marker_mark) = decimal_marks(&rows, &roles, separator);
        let may_have_empty_fields = separator == Separator::Space
            && !is_header_short
            && header.starts_with(b" ")
            && spaces(header) == roles.width;
        Ok(Self { separator, roles, is_header_short, may_have_empty_fields, field_marks, marker_mark })
    }

    /// Follows a later header, if `row` is one.
    pub fn take_header(&mut self, row: &Row, wanted: &Wanted) -> bool {
        roles(wanted, &titles(row), self.is_header_short).map(|roles| self.roles = roles).is_ok()
    }

    /// Between single spaces, pandas leaves the index's title and a missing value empty. If a row has both, its fields
    /// are as many as the titles, and stand under the wrong ones.
    #[inline]
    pub fn refuse_empty_fields(&self, line: &[u8]) -> Result<()> {
        ensure!(
            !self.may_have_empty_fields || line.starts_with(b" ") || spaces(line) != self.roles.width,
            "the row may have an index and an empty field between single spaces; write the file with commas or tabs"
        );
        Ok(())
    }

    /// Adds a row's floats to the `evidence` of their fields.
    #[inline]
    pub fn gather(&self, row: &Row, line: Line, evidence: &mut [MarkEvidence]) {
        for ((position, column), evidence) in self.roles.fields.iter().zip(evidence) {
            if matches!(column.kind, Type::F32 | Type::F64) && !self.shows_a_point() {
                evidence.add(row.get(*position).trim_ascii(), || line.place());
            }
        }
    }

    /// The first lines have settled the decimal mark. All the others must bear that out.
    pub fn confirm(&self, evidence: &[MarkEvidence]) -> Result<()> {
        let separator = apparent(self.separator, &self.roles);
        evidence.iter().filter(|_| !self.shows_a_point()).try_for_each(|evidence| evidence.confirm(separator))
    }

    fn shows_a_point(&self) -> bool {
        self.field_marks.first() == Some(&DecimalMark::Point)
    }

    /// Hands `take` the row's value for each marker, with that marker's number.
    #[inline]
    pub fn markers(&self, row: &Row, mut take: impl FnMut(usize, Cell) -> Result<()>) -> Result<()> {
        for (number, marker) in self.roles.markers.iter().enumerate() {
            let word = row.get(marker.position).trim_ascii();
            let standard = self.marker_mark.standardize(word).map_err(|doubt| doubt.to_string());
            let cell = match standard.as_deref().map(|word| (word, exact_integer(word))) {
                Ok((_, Ok(integer))) => Cell::Integer(integer),
                // Other numbers have shown that the mark is a decimal one.
                Ok((word, Err(Inexact::Thousands))) => parse_word(word).map_or(Cell::Other, Cell::Double),
                Ok((word, _)) => Cell::Text(word),
                Err(_) if marker.claim == Claim::Perhaps => Cell::Text(word),
                Err(doubt) => Cell::Doubtful(doubt),
            };
            take(number, cell)?;
        }
        Ok(())
    }

    /// Fills the fields of a record.
    #[inline]
    pub fn parse(&self, row: &Row, record: &mut [u8]) -> Result<()> {
        let width = self.roles.width;
        ensure!(
            row.width() >= width && row.filled_width() <= width,
            "the row has {} fields between {}, and the header has {width}{}",
            row.width(),
            self.separator,
            if row.filled_width() == width + 1 {
                "; the first may be row names, which need an empty title, or a number may hold a separator"
            } else {
                ""
            }
        );
        for ((position, Column { name, kind, range, is_name }), mark) in
            self.roles.fields.iter().zip(&self.field_marks)
        {
            let cell = &mut record[range.clone()];
            match is_name {
                true => names::from_text(row.get(*position), row.is_quoted(*position), cell),
                false => parse_value(*kind, *mark, row.get(*position).trim_ascii(), cell),
            }
            .with_context(|| format!("column {name:?}"))?;
        }
        Ok(())
    }
}

#[inline]
fn parse_value(kind: Type, mark: DecimalMark, word: &[u8], cell: &mut [u8]) -> Result<()> {
    // No integer is taken from `1.000`, whatever its mark is.
    let is_integer = is_signed(kind).is_some();
    let word =
        if is_integer && mark != DecimalMark::Comma { DecimalMark::Point } else { mark }.standardize(word)?;
    let text = str::from_utf8(&word).context("it is not text")?;
    value::parse(kind, text, cell).or_else(|error| {
        ensure!(!matches!(text, "" | "NA"), "the value is missing, and a record has no way to say so");
        match exact_integer(&word) {
            Ok(integer) if is_integer => narrow(integer, kind, cell).or(Err(error)),
            Err(why @ (Inexact::Rounded | Inexact::Thousands)) if is_integer => bail!("{error}: it {why}"),
            _ => Err(error),
        }
    })
}

/// A fraction in any field shows the mark for all. Otherwise each column is judged by itself.
fn decimal_marks(rows: &[Row], roles: &Roles, separator: Separator) -> (Vec<DecimalMark>, DecimalMark) {
    let separator = apparent(separator, roles);
    let column = |position| rows.iter().map(move |row| row.get(position).trim_ascii());
    let own = roles
        .fields
        .iter()
        .map(|(position, field)| DecimalMark::among(column(*position).filter(|_| !field.is_name), separator));
    let own = Vec::from_iter(own);
    match [DecimalMark::Comma, DecimalMark::Point].into_iter().find(|mark| own.contains(mark)) {
        Some(shown) => (vec![shown; own.len()], shown),
        None => {
            let markers = roles.markers.iter().filter(|marker| marker.claim != Claim::Perhaps);
            // Ids seldom have fractions, so a point in one is in as much doubt as it can be.
            (own, DecimalMark::among(markers.flat_map(|it| column(it.position)), Separator::Semicolon))
        }
    }
}

/// A lone column fits every separator, so it is no sign of a language that writes semicolons.
fn apparent(separator: Separator, roles: &Roles) -> Separator {
    if roles.width == 1 { Separator::Tab } else { separator }
}

fn roles(wanted: &Wanted, titles: &[String], is_header_short: bool) -> Result<Roles> {
    let titles = is_header_short.then(String::new).into_iter().chain(titles.iter().cloned());
    Roles::of(wanted, &Vec::from_iter(titles.map(Title::from)))
}

fn spaces(line: &[u8]) -> usize {
    line.iter().filter(|&&byte| byte == b' ').count()
}

fn titles(header: &Row) -> Vec<String> {
    header.filled().map(|title| String::from_utf8_lossy(title).into_owned()).collect()
}

/// A field's name may begin or end with blanks, which `export` writes as they are. Elsewhere those are padding.
fn titles_with_blanks(text: &[u8], separator: Separator, schema: &Schema) -> Option<Vec<String>> {
    let mut reader = csv::ReaderBuilder::new().delimiter(separator.byte()).from_reader(text);
    let titles = Vec::from_iter(reader.headers().ok()?.iter().map(str::to_owned));
    let is_a_name =
        |title: &String| title != title.trim() && schema.fields().any(|(field, _)| field.name == *title);
    titles.iter().any(is_a_name).then_some(titles)
}
