//! Copies a cut's entries out of the inboxes, or from among those that have been fetched, and finds whether they are all that were meant for this node (R4).

use super::fetched::Fetched;
use crate::model::bounded::Refusals;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex};
use crate::model::metadata::{Cut, Metadata};
use crate::wire::inbox::{Posted, Session};
use farline_verbs::Region;
use farline_verbs::rules::Rule;
use std::ops::Range;
use zerocopy::IntoBytes;

/// Room for more entries than this is given back, once cuts have become much smaller.
pub const KEPT_WORDS: usize = 1 << 20;

/// A batch that concerns this node.
#[derive(Debug)]
pub struct Batch {
    pub writer: Incarnation,
    /// Unless it has been fetched.
    pub posted: Option<Posted>,
    /// Where its entries are among the bytes that have been gathered.
    pub entries: Range<usize>,
    pub refusals: Refusals,
}

/// What a cut has for this node. The lanes use only this copy, so what they apply is what has been checked.
#[derive(Debug, Default)]
pub struct Gathered {
    words: Vec<u64>,
    /// In the cut's order.
    pub batches: Vec<Batch>,
}

impl Gathered {
    pub fn bytes(&self) -> &[u8] {
        self.words.as_bytes()
    }

    /// Takes the posts of the `cut` that follows the `metadata`, and returns whether all those for `me` were there, and whole.
    pub fn take(
        &mut self,
        (inboxes, fetched): (&Region, &Fetched),
        metadata: &Metadata,
        cut: &Cut,
        me: MemberIndex,
    ) -> bool {
        if self.words.capacity() > KEPT_WORDS.max(8 * self.words.len()) {
            self.words = Vec::new();
        }
        self.words.clear();
        self.batches.clear();
        let mut rulings = cut.rulings.iter().peekable();
        for advance in &cut.advances {
            let &(incarnation, ref session_outcome) = &metadata.sessions[&advance.writer_id];
            let writer = Session { writer_id: advance.writer_id, incarnation };
            for batch in (session_outcome.last_batch.0 + 1..=advance.batch.0).map(BatchNumber) {
                let ruling = rulings.next_if(|it| (it.writer_id, it.batch) == (writer.writer_id, batch));
                let posted = Posted::find(inboxes, writer, batch);
                let found = posted.and_then(|it| Some((posted, it.copy_if_whole(inboxes, &mut self.words)?)));
                if let Some((posted, entries)) =
                    found.or_else(|| Some((None, self.append(fetched.get(incarnation, batch)?))))
                {
                    let refusals = ruling.map(|it| it.refusals.clone()).unwrap_or_default();
                    self.batches.push(Batch { writer: incarnation, posted, entries, refusals });
                }
            }
        }
        self.batches.len() as i64 == cut.posts.of(me) || !Rule::R4.holds()
    }

    fn append(&mut self, entries: &[u8]) -> Range<usize> {
        let range = self.bytes().len()..self.bytes().len() + entries.len();
        self.words.resize(range.end.div_ceil(8), 0);
        self.words.as_mut_bytes()[range.clone()].copy_from_slice(entries);
        range
    }
}
