//! Notices comments that may be rows, as `#rust ann` is in a graph of hashtags. To skip those would lose edges unseen.

use super::fields::{Splitter, is_comment_mark};
use super::first_row::are_column_names;
use super::rows::USUAL_COLUMNS;
use super::{Columns, Layout, parse_weight, parse_word};
use crate::edge_list::EdgeList;

/// The lines of the first comments of some kinds.
#[derive(Default)]
pub struct Comments {
    layout: Layout,
    /// With no blank after its mark.
    pub first_without_blank: Option<u64>,
    /// With the shape of a row, too.
    like_a_row: Option<u64>,
    /// Which would join a word to a number, and so is neither prose nor a row of numbers that was taken out.
    like_a_row_among_numbers: Option<u64>,
}

impl Comments {
    pub fn new(layout: Layout) -> Self {
        Self { layout, ..Self::default() }
    }

    pub fn note(&mut self, text: &[u8], line: u64) {
        let mut first_word = text.trim_ascii_start().iter().take_while(|byte| !byte.is_ascii_whitespace());
        if first_word.all(|&byte| is_comment_mark(byte)) {
            return;
        }
        self.first_without_blank.get_or_insert(line);

        // In a row of hashtags, any later one may be a name or the start of a comment, so each reading is tried.
        let starts_hashtag = |&at: &usize| {
            let follows_a_field = text[at - 1].is_ascii_whitespace() || b",;".contains(&text[at - 1]);
            follows_a_field && is_comment_mark(text[at]) && !text[at + 1].is_ascii_whitespace()
        };
        let Columns { ends: [from, to], weight, .. } = self.layout.columns.unwrap_or(USUAL_COLUMNS);
        let columns = 1 + from.max(to).max(weight.unwrap_or(0));
        let mut reading = text.to_vec();
        self.note_shape(&reading, line);
        for at in (1..text.len() - 1).filter(starts_hashtag).take(columns) {
            reading[at] = b'_';
            self.note_shape(&reading, line);
        }
    }

    fn note_shape(&mut self, text: &[u8], line: u64) {
        let (mut splitter, chosen) = (Splitter::new(self.layout.separator), self.layout.columns);
        splitter.tabs_may_pad = true;
        let (Ok(fields), columns) = (splitter.split(text), chosen.unwrap_or(USUAL_COLUMNS)) else { return };
        let [Some(from), Some(to)] = columns.ends.map(|column| fields.get(column)) else { return };
        let weight = columns.weight.and_then(|column| fields.get(column)).filter(|word| !word.is_empty());
        if (chosen.is_some() || fields.len() <= 3)
            && weight.is_none_or(|word| parse_weight(word).is_ok())
            && !are_column_names([from, to])
        {
            self.like_a_row.get_or_insert(line);
            if (is_number(from) || is_number(to)) && !fields.get(0).is_some_and(|word| is_number(&word[1..]))
            {
                self.like_a_row_among_numbers.get_or_insert(line);
            }
        }
    }

    /// The first that could be an edge of the graph of which `list` is the rest.
    pub fn like_a_row_of(&self, list: &EdgeList) -> Option<u64> {
        let line = self.like_a_row?;
        match list.names().len() > 0 && list.names().all(is_number) {
            true => self.like_a_row_among_numbers,
            false => Some(line),
        }
    }
}

fn is_number(word: &[u8]) -> bool {
    parse_word::<f64>(word).is_some()
}
