//! How one CSV file is laid out, which its header shows. With that, any row can be parsed with no knowledge of the others.

use anyhow::{Context, Result, anyhow, bail, ensure};
use farline::{Schema, Type};
use farline_files::{BadQuote, DecimalMark, Line, Lines, Row, Separator, Splitter, parse_word, whole_number};

use super::{Column, Role, Wanted};
use crate::value;

/// A spreadsheet may have a title above its table.
const TITLE_LINES_MAX: usize = 20;

pub struct Dialect {
    pub separator: Separator,
    roles: Vec<Role>,
    /// Whether the rows begin with names that the header leaves out, as R's `write.table` has it.
    is_header_short: bool,
    decimal_mark: DecimalMark,
}

impl Dialect {
    /// Leaves `lines` at the header.
    pub fn decide(lines: &mut Lines, wanted: &Wanted) -> Result<Self> {
        while lines.line().text.trim_ascii().is_empty() {
            ensure!(lines.advance()?, "it is empty");
        }
        // A field's name may hold a line break.
        lines.parse_row(|line| match Splitter::new(Separator::Comma).split(line.text) {
            Err(BadQuote::Open) => bail!(BadQuote::Open),
            _ => Ok(()),
        })?;
        let ahead = lines.ahead()?;
        let (at, dialect) = Self::find_header(&ahead, wanted)?;
        let mut splitter = Splitter::new(dialect.separator);
        for line in &ahead[..at] {
            let is_record = |row| dialect.parse(row, &mut vec![0; wanted.schema.record_bytes()]).is_ok();
            ensure!(
                !splitter.split(line.text).is_ok_and(is_record),
                "{}: a row comes before the header",
                line.place()
            );
        }
        let number = ahead[at].number;
        while lines.line().number < number && lines.advance()? {}
        Ok(dialect)
    }

    /// The first line that names every field. If there is none, the one that names most is explained.
    fn find_header(lines: &[Line], wanted @ Wanted { schema, .. }: &Wanted) -> Result<(usize, Self)> {
        let mut closest = (0, anyhow!("{}: expected a header with the fields' names", lines[0].place()));
        for (at, line) in lines.iter().enumerate().take(TITLE_LINES_MAX) {
            let mut found = Vec::new();
            for separator in Separator::ALL {
                let mut splitter = Splitter::new(separator);
                // NumPy writes its header as a comment.
                for text in [Some(line.text), line.text.strip_prefix(b"# ")].into_iter().flatten() {
                    let Ok(header) = splitter.split(text) else { continue };
                    let titles =
                        titles_with_blanks(text, separator, schema).unwrap_or_else(|| titles(header));
                    let known = titles.iter().filter(|title| Column::find(schema, title).is_some()).count();
                    match Role::all(wanted, &titles) {
                        Ok(roles) => found.push(Self::new(wanted, separator, roles, &lines[at + 1..])),
                        Err(error) if known > closest.0 => closest = (known, error),
                        Err(_) => {}
                    }
                }
            }
            // A header of one name fits every separator, and then only row names show which it is.
            // Where columns are left out, the blanks around another separator may fit too.
            let is_parted = |it: &Self| {
                it.roles.len() > 1 + usize::from(it.is_header_short) && it.separator != Separator::Space
            };
            if let Some(dialect) = found
                .into_iter()
                .max_by_key(|it| (is_parted(it), it.is_header_short, it.separator == Separator::Semicolon))
            {
                return Ok((at, dialect));
            }
        }
        Err(closest.1)
    }

    fn new(wanted: &Wanted, separator: Separator, mut roles: Vec<Role>, lines: &[Line]) -> Self {
        let mut splitter = Splitter::new(separator);
        let mut rows =
            Vec::from_iter(lines.iter().filter_map(|line| splitter.split(line.text).ok().cloned()));
        rows.retain(|row| row.filled_width() > 0);
        // With no quotes, `1,5` and `1 500` may each be one number.
        let is_float = |role: &Role| matches!(role, Role::Field(Column { kind: Type::F32 | Type::F64, .. }));
        let has_point = rows.iter().flat_map(Row::filled).any(|field| field.contains(&b'.'));
        let may_split_numbers = (roles.len() == 1 && separator != Separator::Tab)
            || (separator == Separator::Comma && roles.iter().any(is_float) && !has_point);
        let is_counted = |row: &Row| matches!(row.get(0), b"0" | b"1") && !may_split_numbers;
        let is_header_short = rows.first().is_some_and(|row| {
            row.filled_width() == roles.len() + 1 && (row.is_quoted(0) || is_counted(row))
        });
        if is_header_short {
            roles.insert(0, Role::of_row_names(wanted));
        }
        let values = |row| Row::filled(row).zip(&roles).filter(|(_, role)| matches!(role, Role::Field(_)));
        let decimal_mark = DecimalMark::of(rows.iter().flat_map(values).map(|(value, _)| value));
        Self { separator, roles, is_header_short, decimal_mark }
    }

    /// Follows a later header, if `row` is one.
    pub fn take_header(&mut self, row: &Row, wanted: &Wanted) -> bool {
        let mut titles = titles(row);
        if self.is_header_short {
            titles.insert(0, String::new());
        }
        Role::all(wanted, &titles).map(|roles| self.roles = roles).is_ok()
    }

    /// Fills a record, and returns the row's name if it has one that is an integer.
    #[inline]
    pub fn parse(&self, row: &Row, record: &mut [u8]) -> Result<Option<i64>> {
        let width = self.roles.len();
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
        let mut row_name = None;
        for (index, role) in self.roles.iter().enumerate() {
            match role {
                Role::Field(Column { name, kind, range }) => self
                    .parse_value(*kind, row.get(index).trim_ascii(), &mut record[range.clone()])
                    .with_context(|| format!("column {name:?}"))?,
                Role::RowNames => row_name = row_name.or(parse_word(row.get(index))),
                Role::Unused => {}
            }
        }
        Ok(row_name)
    }

    #[inline]
    fn parse_value(&self, kind: Type, word: &[u8], cell: &mut [u8]) -> Result<()> {
        let word = self.decimal_mark.standardize(word)?;
        let text = str::from_utf8(&word).context("it is not text")?;
        value::parse(kind, text, cell).or_else(|error| {
            ensure!(!matches!(text, "" | "NA"), "the value is missing, and a record has no way to say so");
            let is_integer = !matches!(kind, Type::F32 | Type::F64 | Type::Bytes(_));
            value::parse(kind, &whole_number(&word).filter(|_| is_integer).ok_or(error)?, cell)
        })
    }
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
