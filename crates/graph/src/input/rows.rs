//! Reads an edge list: rows of two vertices and perhaps a weight.

use std::borrow::Cow;

use anyhow::{Context, Result, anyhow, bail, ensure};

use super::fields::{Fields, Splitter};
use super::first_row::{self, Role};
use super::lines::Lines;
use super::{Columns, Layout, foreign, parse_weight, parse_word, quote};
use crate::edge_list::EdgeList;

pub const USUAL_COLUMNS: Columns = Columns { ends: [0, 1], weight: Some(2) };
/// Most of the time goes in waiting for memory while names are looked up. With no parsing between
/// the look-ups, those waits overlap.
const BATCH_ROWS: usize = 256;

/// The rows that have been taken for edges.
#[derive(Default)]
pub struct Rows {
    pub list: EdgeList,
    chosen: Option<Columns>,
    /// The fewest and the most fields in a row.
    pub widths: Option<(usize, usize)>,
    /// The greatest [`extent`] of a row.
    fullest: (usize, usize),
    /// In all rows together.
    pub field_count: u64,
    /// How many rows have no weight, and the line of the first.
    unweighted: (usize, u64),
    /// Edges that are not yet in `list`: where their names end in `batch_names`, and their weights.
    batch: Vec<([usize; 2], f64)>,
    batch_names: Vec<u8>,
}

/// `lines` is at the first row, which waits until the others have shown what it is.
pub fn read(lines: &mut Lines, layout: Layout, is_share: bool) -> Result<(EdgeList, Vec<String>)> {
    let mut rows = Rows { chosen: layout.columns, unweighted: (0, u64::MAX), ..Rows::default() };
    let (first_text, first_line, first_place) = (lines.text().to_vec(), lines.number, lines.place());
    let at_first = || first_place.clone();
    let mut splitter = Splitter::new(layout.separator);
    if layout.header != Some(true) {
        let first = splitter.split(&first_text).with_context(at_first)?;
        rows.ends(first).with_context(at_first)?;
    }

    let mut unended = (!lines.has_ending()).then(|| (first_line, first_text.clone()));
    while lines.advance_to_row()? {
        if let Err(error) = splitter.split(lines.text()).and_then(|fields| rows.add(fields, lines.number)) {
            return Err(foreign::refuse_text(lines.text()).err().unwrap_or(error).context(lines.place()));
        }
        unended = (!lines.has_ending()).then(|| (lines.number, lines.text().to_vec()));
    }
    rows.number_batch()?;

    let role = match layout.header {
        Some(true) => Role::Header,
        Some(false) => Role::Edge,
        None => first_row::judge(splitter.split(&first_text)?, &rows, is_share).with_context(at_first)?,
    };
    if role == Role::Edge {
        rows.add(splitter.split(&first_text)?, first_line).with_context(at_first)?;
        rows.number_batch()?;
    }
    if let Some((line, text)) = unended.as_ref().filter(|(line, _)| *line != first_line) {
        ensure!(
            !rows.may_be_cut(splitter.split(text)?),
            "{}: the line has no ending, and is less full than others, so the file seems cut short; \
             if it is whole, end that line",
            lines.place_of(*line)
        );
    }
    lines.refuse_comments_like_rows(&rows.list)?;
    let (unweighted, unweighted_line) = rows.unweighted;
    let weighted = rows.list.edges.len() - unweighted;

    let weights = match rows.columns().weight {
        Some(column) if weighted > 0 => format!("weights in column {}", column + 1),
        _ => "no weights".to_owned(),
    };
    let mut notes = vec![format!(
        "read as an edge list, separated by {}, with {weights}; line {first_line}, {}, is {}",
        splitter.separators(),
        quote(&first_text),
        if role == Role::Edge { "the first edge" } else { "skipped as a header" },
    )];
    if weighted > 0 && unweighted > 0 {
        notes.push(format!(
            "warning: edges with no weight, as on line {unweighted_line}, are given 1 ({unweighted} of them)"
        ));
    }
    notes.extend(
        unended.map(|(line, _)| format!("warning: line {line} has no ending, so the file may be cut short")),
    );
    notes.extend(lines.comments.first_without_blank.map(|line| {
        format!("warning: line {line} and any like it are skipped as comments; a name that begins with # or % needs quotes")
    }));
    notes.extend(odd_names(&rows.list));
    Ok((rows.list, notes))
}

impl Rows {
    pub fn columns(&self) -> Columns {
        self.chosen.unwrap_or(USUAL_COLUMNS)
    }

    pub fn has_chosen_columns(&self) -> bool {
        self.chosen.is_some()
    }

    #[inline(always)]
    pub fn ends<'a>(&self, fields: Fields<'a>) -> Result<[Cow<'a, [u8]>; 2]> {
        ensure!(
            self.chosen.is_some() || fields.len() <= 3,
            "expected two vertices and perhaps a weight, but found {}; pick columns with --columns, allow \
             spaces in names with --separator, or skip a first line with --header. Adjacency lists, as in \
             METIS, are not read",
            quote(fields.text)
        );
        let [from, to] = self.columns().ends;
        match [fields.get(from), fields.get(to)] {
            [Some([]), _] | [_, Some([])] => bail!("a vertex's name is empty in {}", quote(fields.text)),
            [Some(_), Some(_)] => {
                fields.refuse_comment(from)?;
                fields.refuse_comment(to)?;
                Ok([fields.name(from), fields.name(to)])
            }
            _ => bail!("expected two vertices, but found {}", quote(fields.text)),
        }
    }

    #[inline(always)]
    fn add(&mut self, fields: Fields, line: u64) -> Result<()> {
        let ([from, to], width) = (self.ends(fields)?, fields.len());
        let (fewest, most) = self.widths.unwrap_or((width, width));
        // A separator inside a field would shift the columns.
        ensure!(
            self.chosen.is_none() || width == most,
            "this row has {width} fields and others have {most}, so --columns may not find the same ones"
        );
        self.widths = Some((fewest.min(width), most.max(width)));
        self.fullest = self.fullest.max(extent(fields));
        self.field_count += width as u64;
        let weight = match self.columns().weight.map(|column| fields.get(column)) {
            Some(None) if self.chosen.is_some() => {
                bail!("the weight's column is not in {}", quote(fields.text))
            }
            None | Some(None | Some([])) => {
                self.unweighted = (self.unweighted.0 + 1, self.unweighted.1.min(line));
                1.0
            }
            Some(Some(word)) => {
                parse_weight(word).map_err(|error| anyhow!("{error}; --columns can leave weights out"))?
            }
        };
        let middle = self.batch_names.len() + from.len();
        self.batch_names.extend_from_slice(&from);
        self.batch_names.extend_from_slice(&to);
        self.batch.push(([middle, self.batch_names.len()], weight));
        if self.batch.len() == BATCH_ROWS { self.number_batch() } else { Ok(()) }
    }

    /// Whether a row that has no ending could be the beginning of one like the others.
    fn may_be_cut(&self, fields: Fields) -> bool {
        match fields.ends_in_a_field() {
            true => extent(fields) < self.fullest,
            false => fields.len() < self.fullest.0,
        }
    }

    fn number_batch(&mut self) -> Result<()> {
        let mut start = 0;
        for ([middle, end], weight) in self.batch.drain(..) {
            let from = self.list.number(&self.batch_names[start..middle])?;
            let to = self.list.number(&self.batch_names[middle..end])?;
            self.list.edges.push((from, to, weight));
            start = end;
        }
        self.batch_names.clear();
        Ok(())
    }
}

/// How many fields a row has, and how long its last is. A cut lessens one or the other.
#[inline(always)]
fn extent(fields: Fields) -> (usize, usize) {
    (fields.len(), fields.get(fields.len() - 1).map_or(0, <[u8]>::len))
}

/// Names are compared as text, which may surprise the owner of a graph of numbers.
fn odd_names(list: &EdgeList) -> Vec<String> {
    let (mut word, mut word_count, mut twins) = (None, 0, None);
    let is_plain = |name: &[u8]| name.iter().all(u8::is_ascii_digit) && (name[0] != b'0' || name.len() == 1);
    for name in list.names().filter(|name| !is_plain(name)) {
        let Some(value) = parse_word::<f64>(name).filter(|value| value.is_finite()) else {
            (word, word_count) = (Some(name), word_count + 1);
            continue;
        };
        let plain = value.to_string();
        if plain.as_bytes() != name && list.has(plain.as_bytes()) {
            twins = Some(format!("warning: {} and {plain:?} are taken for different vertices", quote(name)));
        }
    }
    let stray = word.filter(|_| 2 * word_count < list.names().len()).map(|word| {
        format!("warning: most vertices are numbers, but {} is not ({word_count} like it)", quote(word))
    });
    twins.into_iter().chain(stray).collect()
}
