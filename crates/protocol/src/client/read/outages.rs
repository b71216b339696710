//! Keeps the reads that need a member which has just failed a request, until that member serves again.
//!
//! A round fails as a whole, and the other members have served their parts of it for nothing. Tried again and again, such
//! rounds would keep those members busy, and so hold up the very change of map that they wait for.

use super::policy::{ROUND_RECORDS, pause_after};
use super::replicas::Replicas;
use super::request::Read;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::timing::VIEW_STALE_AFTER;
use crate::wire::layout::{CONTROL, control};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::{BTreeMap, VecDeque};

#[derive(Debug, Default)]
struct Outage {
    since: Time,
    reads: Vec<Read>,
    /// The small READ that is under way, to see whether the member serves.
    look: Option<u32>,
    /// `None` until the turn after a failure, which knows the time.
    next_look: Option<Time>,
}

#[derive(Debug, Default)]
pub struct Outages(BTreeMap<MemberIndex, Outage>);

impl Outages {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn reads(&self) -> usize {
        self.0.values().map(|outage| outage.reads.len()).sum()
    }

    pub fn note(&mut self, now: Time, member: MemberIndex) {
        self.0.entry(member).or_insert_with(|| Outage { since: now, ..Outage::default() });
    }

    /// Takes the reads that need such a member out of the queue, as far as a round could reach. Returns whether there were any.
    pub fn keep_from(&mut self, map: &Map, replicas: &Replicas, waiting: &mut VecDeque<Read>) -> bool {
        if self.is_empty() {
            return false;
        }
        let (before, mut others) = (waiting.len(), Vec::new());
        for read in waiting.drain(..before.min(ROUND_RECORDS)) {
            match self.0.iter_mut().find(|(member, _)| read.needs(map, replicas, **member)) {
                Some((_, outage)) => outage.reads.push(read),
                None => others.push(read),
            }
        }
        others.into_iter().rev().for_each(|read| waiting.push_front(read));
        waiting.len() < before
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Read) -> bool) {
        self.0.values_mut().for_each(|outage| outage.reads.retain(&mut keep));
    }

    /// Gives all the reads up, since the map has changed.
    pub fn end(&mut self) -> impl Iterator<Item = Read> + use<> {
        std::mem::take(&mut self.0).into_values().flat_map(|outage| outage.reads)
    }

    pub fn watch(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        self.0.retain(|_, outage| !outage.reads.is_empty());
        for (&member, outage) in &mut self.0 {
            shared.is_view_stale |= shared.now > outage.since + VIEW_STALE_AFTER;
            let after_a_pause = shared.now + pause_after(shared.now - outage.since);
            if outage.look.is_none() && shared.is_due(*outage.next_look.get_or_insert(after_a_pause)) {
                let serial = *outage.look.insert(shared.serials.take(purpose::OUTAGE));
                let tag = tags::tag(purpose::OUTAGE, serial, member.index());
                outbox.request(view.peer(member), view.map().reader_key(), tag).read(
                    CONTROL,
                    1,
                    [control::APPLIED],
                );
            }
        }
    }

    pub fn on_response(&mut self, label: Label, serves: bool, waiting: &mut VecDeque<Read>) {
        let member = MemberIndex(label.part as u16);
        let Some(outage) = self.0.get_mut(&member).filter(|outage| outage.look == Some(label.serial)) else {
            return;
        };
        if serves {
            outage.reads.drain(..).rev().for_each(|read| waiting.push_front(read));
            self.0.remove(&member);
        } else {
            (outage.look, outage.next_look) = (None, None);
        }
    }
}
