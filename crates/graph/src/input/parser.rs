//! Turns one row of an edge list into an edge, by the list's [`Dialect`]. It remembers nothing of one row for the next.

use anyhow::{Result, anyhow, bail, ensure};
use farline_files::{Row, Separator, Splitter, is_number, quote};
use foldhash::HashSet;

use super::dialect::Dialect;
use super::sample::Sample;
use super::separator::{self, Reading};
use super::{header, parse_weight, remarks, vertices};

/// The bytes for which a row needs a closer look, unless they are its separator.
fn is_suspect(byte: u8) -> bool {
    matches!(byte, 0..0x20 | b'#' | b'%' | b',' | b';') || vertices::is_bracket(byte)
}

pub struct Edge<'a> {
    pub ends: [&'a [u8]; 2],
    pub weight: Option<f64>,
    pub row: &'a Row,
    pub has_attributes: bool,
}

pub struct Parser {
    pub dialect: Dialect,
    /// By byte.
    suspects: [bool; 256],
    splitter: Splitter,
    /// Lists that were joined may have tabs in some rows and spaces in others.
    without_tabs: Option<Splitter>,
    /// Those between tabs in the first rows.
    known_names: HashSet<Vec<u8>>,
}

impl Parser {
    /// A row with no tab may be one name or a remark, so it is an edge only if it is like the sample's.
    pub fn for_rows_like(sample: &Sample, dialect: Dialect) -> Self {
        let mut this = Self::new(dialect);
        if this.without_tabs.is_some() {
            let reading = Reading::new(sample, Separator::Tab);
            let names = reading.body(None).into_iter().flat_map(|row| [row.get(0), row.get(1)]);
            this.known_names = names.map(<[u8]>::to_vec).collect();
        }
        this
    }

    pub fn new(dialect: Dialect) -> Self {
        let may_lack_tabs = dialect.separator == Separator::Tab
            && !(dialect.is_separator_given || dialect.has_blanks_in_names)
            && dialect.width.is_none();
        let without_tabs = may_lack_tabs.then(|| Splitter::new(Separator::Space));
        let suspects =
            std::array::from_fn(|byte| is_suspect(byte as u8) && byte as u8 != dialect.separator.byte());
        Self {
            dialect,
            suspects,
            splitter: Splitter::new(dialect.separator),
            without_tabs,
            known_names: HashSet::default(),
        }
    }

    /// `None` for a row of empty fields.
    #[inline(always)]
    pub fn parse<'a>(&'a mut self, line: &[u8]) -> Result<Option<Edge<'a>>> {
        let dialect = &self.dialect;
        let (splitter, separator) = match &mut self.without_tabs {
            Some(splitter) if memchr::memchr(b'\t', line).is_none() => (splitter, Separator::Space),
            _ => (&mut self.splitter, dialect.separator),
        };
        let needs_a_look = line.iter().fold(false, |found, &byte| found | self.suspects[usize::from(byte)]);
        let (text, attributes) =
            match needs_a_look.then(|| remarks::strip(line, separator, dialect.has_comments)) {
                Some((text, attributes)) if attributes.is_none() || dialect.may_have_attributes => {
                    (text, attributes)
                }
                _ => (line, None),
            };
        let row = splitter.split(text)?;
        if row.filled_width() == 0 {
            return Ok(None);
        }
        let are_blanks_assumed = separator == Separator::Space && !dialect.is_separator_given;
        if needs_a_look && are_blanks_assumed && text.contains(&b'\t') {
            refuse_doubtful_tabs(text, row)?;
        }
        let fits = match (attributes, dialect.width) {
            (Some(_), _) => row.width() == 2,
            (None, Some(width)) => row.width() == width && width >= dialect.columns.width(),
            (None, None) => {
                row.width() >= 2 && row.filled_width() <= 2 + usize::from(dialect.may_have_weights)
            }
        };
        let [from, to] = dialect.columns.ends;
        let ends = [row.get(from), row.get(to)];
        if !fits || ends[0].is_empty() || ends[1].is_empty() {
            return Err(explain_shape(dialect, row, attributes.is_some(), fits));
        }
        if !dialect.has_literal_names {
            if needs_a_look {
                vertices::check_brackets(row, dialect.columns)?;
            }
            for end in [from, to].into_iter().filter(|&end| !row.is_quoted(end)) {
                vertices::check_present(row.get(end), dialect.has_codes)?;
            }
        }
        if separator != dialect.separator {
            ensure!(
                ends.into_iter().all(is_number)
                    || ends.iter().any(|end| !is_number(end) && self.known_names.contains(*end)),
                "{} has no tab, as other rows have, so it may be one name or no edge at all; if spaces separate its \
                 fields, give --separator space",
                quote(text)
            );
        }
        if are_blanks_assumed && dialect.expects_weights && row.width() == 2 && attributes.is_none() {
            refuse_doubtful_spaces(text)?;
        }
        if needs_a_look {
            check_name(ends[0], row.is_quoted(from), are_blanks_assumed, dialect.has_comments)?;
            check_name(ends[1], row.is_quoted(to), are_blanks_assumed, dialect.has_comments)?;
        }
        let word = match (dialect.columns.weight, attributes) {
            (None, _) => None,
            (Some(_), Some(attributes)) => remarks::weight(attributes)?,
            (Some(column), None) => Some(row.get(column)).filter(|word| !word.is_empty()),
        };
        let weight = word.map(|word| {
            ensure!(
                !dialect.expects_points || word.len() > 3 || !word.iter().all(u8::is_ascii_digit),
                "the weight {} has no point, so those of the first rows may have one between thousands; write thousands \
                 with no mark",
                quote(word)
            );
            let standard = dialect.decimal_mark.standardize(word)?;
            parse_weight(&standard).map_err(|error| explain_weight(error, dialect, row, attributes.is_some()))
        });
        Ok(Some(Edge { ends, weight: weight.transpose()?, row, has_attributes: attributes.is_some() }))
    }
}

/// A table that is separated by tabs shows an empty cell by one too many, and may have spaces in its names.
fn refuse_doubtful_tabs(text: &[u8], row: &Row) -> Result<()> {
    let cells = Vec::from_iter(text.trim_ascii_end().split(|&byte| byte == b'\t').map(<[u8]>::trim_ascii));
    ensure!(
        cells.iter().all(|cell| !cell.is_empty()),
        "a tab may be padding or mark an empty field, in {}; say which with --separator space or --separator tab",
        quote(text)
    );
    if row.width() > cells.len().max(3) && !row.filled().all(is_number) {
        return separator::refuse(Separator::Tab, Separator::Space);
    }
    Ok(())
}

/// In a table that is separated by single spaces, an empty vertex would make a vertex of the weight.
fn refuse_doubtful_spaces(text: &[u8]) -> Result<()> {
    ensure!(
        !matches!(Vec::from_iter(text.split(|&byte| byte == b' '))[..], [[], _, [_, ..]] | [_, [], [_, ..]]),
        "a space may be padding or mark an empty field, in {}; if it is padding, give --separator space",
        quote(text)
    );
    Ok(())
}

/// At the start of a line `#rust` would be a comment, so a graph that had such a vertex would lose edges unseen.
fn check_name(name: &[u8], is_quoted: bool, are_blanks_assumed: bool, has_comments: bool) -> Result<()> {
    for (at, &byte) in name.iter().enumerate() {
        match byte {
            b'\n' | b'\r' => {
                bail!("the name {} holds a line break, which the output cannot show", quote(name))
            }
            0..0x20 if byte != b'\t' => bail!("this is not text: it holds the byte {byte:#04x}"),
            _ if is_quoted => {}
            b',' if are_blanks_assumed => return separator::refuse(Separator::Space, Separator::Comma),
            b';' if are_blanks_assumed => return separator::refuse(Separator::Space, Separator::Semicolon),
            _ => ensure!(
                !(has_comments && remarks::is_comment_mark(byte))
                    || (at > 0 && !name[at - 1].is_ascii_whitespace()),
                "the name {} looks like a comment; give --no-comments if the file has none, or else put it in double quotes wherever it occurs",
                quote(name)
            ),
        }
    }
    Ok(())
}

#[cold]
fn explain_shape(dialect: &Dialect, row: &Row, has_attributes: bool, fits: bool) -> anyhow::Error {
    let fields = describe(dialect, row);
    let is_cut_into_words = dialect.separator == Separator::Space && row.width() > 2;
    match (dialect.width, row.width()) {
        _ if header::has_usual_titles(row) => anyhow!(LATE_HEADER),
        _ if fits && dialect.separator == Separator::Tab && !dialect.is_separator_given => anyhow!(
            "a tab may be padding or mark an empty field, and a vertex's name cannot be empty ({fields}); only if the \
             tabs are there to align the rows, give --separator space"
        ),
        _ if fits => anyhow!("a vertex's name is empty ({fields})"),
        _ if has_attributes && is_cut_into_words => anyhow!(
            "nothing shows where the first name ends ({fields}); have NetworkX write the list with delimiter='\\t'"
        ),
        (Some(width), found) if found != width && !has_attributes => anyhow!(
            "this row has {found} fields and others have {width} ({fields}); a name that holds a separator needs double quotes"
        ),
        (Some(_), _) if !has_attributes => anyhow!("--columns names a column that is not there ({fields})"),
        (_, 3..) if has_attributes => anyhow!(
            "a name may hold the separator ({fields}); have NetworkX write the list with delimiter='\\t'"
        ),
        (_, 3..) if !dialect.may_have_weights => anyhow!(
            "this row has more fields than the header ({fields}); a name that holds a separator needs double quotes, and \
             a weight needs a title"
        ),
        (_, 3..) => {
            anyhow!("expected two vertices and perhaps a weight ({fields}); {}", advise(dialect, row))
        }
        _ => anyhow!(
            "expected two vertices ({fields}); a line that is no edge must begin with `# `, and names that begin with # or % need --no-comments"
        ),
    }
}

const LATE_HEADER: &str = "this looks like a header, but other rows come before it; remove what is above it, or if files \
                           were joined, give them all the same header";

#[cold]
fn explain_weight(error: anyhow::Error, dialect: &Dialect, row: &Row, has_attributes: bool) -> anyhow::Error {
    let is_word = !is_number(row.get(2));
    match dialect.width {
        _ if header::has_usual_titles(row) => anyhow!(LATE_HEADER),
        None if is_word && !has_attributes && dialect.may_have_attributes => {
            anyhow!("{error} ({}); {}", describe(dialect, row), advise(dialect, row))
        }
        _ => error,
    }
}

fn describe(dialect: &Dialect, row: &Row) -> String {
    format!("between {}, field {}", dialect.separator, header::list(row.filled()))
}

/// How to read a row that has more than an edge. It gives no numbers that may be those of other columns.
fn advise(dialect: &Dialect, row: &Row) -> String {
    let has_bare_words = (0..row.width()).any(|column| !row.is_quoted(column) && !is_number(row.get(column)));
    let condition = match dialect.separator == Separator::Space && has_bare_words {
        true => {
            "a name that holds spaces needs double quotes, or tabs between the fields. If each word is a field of its own, "
        }
        false => "",
    };
    format!(
        "{condition}give the numbers of the two vertices' columns, and of a weight's, with --columns. Adjacency \
         lists and matrices are not read"
    )
}
