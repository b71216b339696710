//! Keeps the reads that need a member which has just failed a request, until that member serves again.
//!
//! A round fails as a whole, and the other members have served their parts of it for nothing. Tried again and again, such
//! rounds would keep those members busy, and so hold up the very change of map that they wait for.

use super::column::{Column, Terms};
use super::policy::{ROUND_RECORDS, pause_after};
use super::queue::Queue;
use super::replicas::Replicas;
use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::operation::Token;
use crate::map::Map;
use crate::model::ids::MemberIndex;
use crate::model::table::Place;
use crate::timing::VIEW_STALE_AFTER;
use crate::wire::layout::{CONTROL, control};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::collections::BTreeMap;

#[derive(Debug, Default)]
struct Outage {
    since: Time,
    reads: Queue,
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
        self.0.values().map(|outage| outage.reads.reads()).sum()
    }

    pub fn note(&mut self, now: Time, member: MemberIndex) {
        self.0.entry(member).or_insert_with(|| Outage { since: now, ..Outage::default() });
    }

    /// Takes the reads that need such a member out of the queue, as far as a round could reach. Returns whether there were any.
    pub fn keep_from(&mut self, map: &Map, replicas: &Replicas, waiting: &mut Queue) -> bool {
        if self.is_empty() {
            return false;
        }
        let (before, mut others) = (waiting.reads(), Vec::new());
        while before - waiting.reads() < ROUND_RECORDS
            && let Some(mut column) = waiting.pop_front_if(|_| true)
        {
            let terms = column.terms.clone();
            for (&member, outage) in &mut self.0 {
                outage.reads.push_back(column.take(|_, places| terms.need(map, replicas, member, places)));
            }
            others.push(column);
        }
        waiting.prepend(others);
        waiting.reads() < before
    }

    pub fn retain(&mut self, keep: &mut impl FnMut(&Terms, Token, &[Place]) -> bool) {
        self.0.values_mut().for_each(|outage| outage.reads.retain(keep));
    }

    /// Gives all the reads up, since the map has changed.
    pub fn end(&mut self) -> impl Iterator<Item = Column> + use<> {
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

    pub fn on_response(&mut self, label: Label, serves: bool, waiting: &mut Queue) {
        let member = MemberIndex(label.part as u16);
        let Some(outage) = self.0.get_mut(&member).filter(|outage| outage.look == Some(label.serial)) else {
            return;
        };
        if serves {
            waiting.prepend(outage.reads.drain());
            self.0.remove(&member);
        } else {
            (outage.look, outage.next_look) = (None, None);
        }
    }
}
