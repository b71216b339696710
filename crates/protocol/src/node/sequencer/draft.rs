//! A cut while it is being put together, with the metadata and the combiner that change as it grows.
//!
//! A draft that changes no record can be *put aside*, and the next one then goes on from it. So a batch that only forwards an update
//! shares its cut with the combiner's batch that decides it, and the update takes one cut and not two.

use super::policy::ASIDE_WRITERS_MAX;
use crate::model::bounded::Ruling;
use crate::model::ids::{CutNumber, MemberIndex, WriterId};
use crate::model::limits::{BATCHES_IN_FLIGHT, COMBINER_ID};
use crate::model::metadata::{Advance, Cut, Event, Metadata};
use crate::model::tally::Tallying;
use crate::node::arbiter::Arbiter;
use crate::node::combiner::Combiner;
use crate::node::context::Role;

/// What a draft that has been put aside had taken. The sequencer's metadata has all that already.
#[derive(Debug, Default)]
pub struct Aside {
    /// Each with how many batches it brings.
    advances: Vec<(Advance, u64)>,
    posts: Tallying,
}

#[derive(Debug)]
pub struct Draft<'a> {
    /// But for its advances, of which the first so many come from a draft that was put aside.
    pub cut: Cut,
    advances: Vec<(Advance, u64)>,
    earlier: usize,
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
        Aside { advances, posts }: Aside,
    ) -> Draft<'a> {
        // With fewer than three witnesses the last cut is only repeated, which shows that this epoch still stands.
        let number = if role.map.makes_cuts() { metadata.cut.next() } else { metadata.cut };
        let cut = Cut { number, settled: settled.unwrap_or(role.map.began), ..Cut::default() };
        Draft {
            cut,
            earlier: advances.len(),
            advances,
            posts,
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
        let mut advances = Vec::from_iter(self.advances.into_iter().map(|(advance, _)| advance));
        advances.sort_by_key(|advance| advance.writer_id);
        Cut { advances, posts: self.posts.finish(), ..self.cut }
    }

    /// Whether it has some writers' advances and nothing else, and none of them changes a record.
    pub fn may_be_put_aside(&self) -> bool {
        (1..=ASIDE_WRITERS_MAX).contains(&self.advances.len())
            && !(self.is_first || self.has_edits)
            && self.cut.events.is_empty()
            && self.cut.rulings.is_empty()
            && self.advances.iter().all(|(advance, _)| advance.writer_id != COMBINER_ID)
    }

    pub fn put_aside(self) -> Aside {
        Aside { advances: self.advances, posts: self.posts }
    }

    fn earlier_position(&self, writer_id: WriterId) -> Option<usize> {
        self.advances[..self.earlier].iter().position(|(advance, _)| advance.writer_id == writer_id)
    }

    /// How many more of a writer's batches it may take.
    pub fn room_for_batches(&self, writer_id: WriterId) -> u64 {
        BATCHES_IN_FLIGHT as u64 - self.earlier_position(writer_id).map_or(0, |at| self.advances[at].1)
    }

    pub fn advance(&mut self, advance: Advance) {
        let batches = advance.batch.0 - self.metadata.sessions[&advance.writer_id].1.last_batch.0;
        self.metadata.advance(advance);
        match self.earlier_position(advance.writer_id).map(|at| &mut self.advances[at]) {
            Some((earlier, count)) => {
                let outcomes_taken = advance.outcomes_taken.max(earlier.outcomes_taken);
                (*earlier, *count) = (Advance { outcomes_taken, ..advance }, *count + batches);
            }
            None => self.advances.push((advance, batches)),
        }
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
