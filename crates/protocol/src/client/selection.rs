//! The words of a table's records that a read wants, when it does not want them all.

use crate::model::ids::TableId;
use crate::model::slot;
use crate::model::table::Shape;
use farline_verbs::LINE_WORDS;
use std::ops::Range;
use std::sync::Arc;

/// Some words of each record of one table. Only reads with equal selections share a round. A clone is cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selection(Arc<Words>);

#[derive(Debug, PartialEq, Eq)]
struct Words {
    table: TableId,
    /// For each line of a slot, a bit for each word that is selected.
    slot_bits: Vec<u8>,
    /// For each word of a record, and for its end, how many before it are selected.
    ranks: Vec<u16>,
}

impl Selection {
    /// The words that hold these ranges of bytes. There is none if they hold no byte, or reach outside the record.
    pub fn of(shape: Shape, ranges: impl IntoIterator<Item = Range<usize>>) -> Option<Selection> {
        let mut is_selected = vec![false; shape.record_words()];
        for range in ranges.into_iter().filter(|range| !range.is_empty()) {
            is_selected.get_mut(range.start / 8..range.end.div_ceil(8))?.fill(true);
        }
        let (mut slot_bits, mut ranks) = (vec![0; slot::words(shape.record_words()) / LINE_WORDS], vec![0]);
        for (word, &is_selected) in is_selected.iter().enumerate() {
            let position = slot::position(word);
            slot_bits[position / LINE_WORDS] |= u8::from(is_selected) << (position % LINE_WORDS);
            ranks.push(ranks[word] + u16::from(is_selected));
        }
        is_selected
            .contains(&true)
            .then(|| Selection(Arc::new(Words { table: shape.table, slot_bits, ranks })))
    }

    /// The table that it is of. The records of any other are read whole.
    #[inline]
    pub fn table(&self) -> TableId {
        self.0.table
    }

    /// How many words of a record it has.
    #[inline]
    pub fn words(&self) -> usize {
        self.0.ranks[self.0.ranks.len() - 1].into()
    }

    /// The numbers of those words.
    pub(super) fn selected(&self) -> impl Iterator<Item = u16> {
        (0..).zip(self.0.ranks.windows(2)).filter(|(_, ranks)| ranks[0] < ranks[1]).map(|(word, _)| word)
    }

    pub(super) fn slot_bits(&self) -> &[u8] {
        &self.0.slot_bits
    }

    /// Where these bytes of a record lie when its selected words are put side by side, if they are all among those.
    #[inline]
    pub(super) fn find(&self, bytes: Range<usize>) -> Option<Range<usize>> {
        let words = bytes.start / 8..bytes.end.div_ceil(8);
        let [first, end] = [words.start, words.end].map(|word| usize::from(self.0.ranks[word]));
        let start = 8 * first + bytes.start % 8;
        (end - first == words.len()).then_some(start..start + bytes.len())
    }
}
