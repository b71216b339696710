//! A cut while it is being put together, with the metadata and the combiner that change as it grows.

use crate::model::bounded::Ruling;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::metadata::{Advance, Cut, Event, Metadata};
use crate::model::tally::Tallying;
use crate::node::arbiter::Arbiter;
use crate::node::combiner::Combiner;
use crate::node::context::Role;

#[derive(Debug)]
pub struct Draft<'a> {
    pub cut: Cut,
    /// The recipients of its batches.
    pub posts: Tallying,
    /// How many members the map has, and which of them this node is.
    pub members: usize,
    pub me: MemberIndex,
    /// With all that is in the cut so far, but for its number.
    pub metadata: &'a mut Metadata,
    pub combiner: &'a mut Combiner,
    pub arbiter: &'a mut Arbiter,
    /// Whether it is the first of an epoch that makes cuts. That may wait long for a replica that is catching up.
    pub is_first: bool,
    /// Whether one of its batches may change a record.
    pub has_edits: bool,
}

impl<'a> Draft<'a> {
    /// `settled` is the last cut that has, if that is of this epoch.
    pub fn new(
        role: &Role,
        metadata: &'a mut Metadata,
        combiner: &'a mut Combiner,
        arbiter: &'a mut Arbiter,
        settled: Option<CutNumber>,
    ) -> Draft<'a> {
        // With fewer than three witnesses the last cut is only repeated, which shows that this epoch still stands.
        let number = if role.map.makes_cuts() { metadata.cut.next() } else { metadata.cut };
        let cut = Cut { number, settled: settled.unwrap_or(role.map.began), ..Cut::default() };
        Draft {
            cut,
            posts: Tallying::default(),
            members: role.map.members.len(),
            me: role.me,
            metadata,
            combiner,
            arbiter,
            is_first: settled.is_none() && role.map.makes_cuts(),
            has_edits: false,
        }
    }

    pub fn finish(self) -> Cut {
        Cut { posts: self.posts.finish(), ..self.cut }
    }

    pub fn advance(&mut self, advance: Advance) {
        self.metadata.advance(advance);
        self.cut.advances.push(advance);
    }

    /// Says so if its batches change no record. That matters only to a follower, since every other replica applies them.
    pub fn note_if_unchanged(&mut self, role: &Role, since: CutNumber) {
        let has_followers = || role.map.shards.iter().any(|placement| !placement.followers.is_empty());
        if !self.has_edits && self.metadata.last_change > since && has_followers() {
            self.record(Event::UnchangedSince(since));
        }
    }

    pub fn rule(&mut self, ruling: Ruling) {
        self.metadata.keep(&ruling);
        self.cut.rulings.push(ruling);
    }

    pub fn record(&mut self, event: Event) {
        self.metadata.record(&event);
        self.cut.events.push(event);
    }
}
