//! Gets the names of the rescued records, of which a description has only the edition.
//!
//! A description without them cannot say which records are lost. So the answer to a call that brings one is held back
//! until they are all here, and to the rest of the engine it has only been slow. That happens once for each salvage.

use super::context::{Shared, purpose};
use crate::Time;
use crate::model::rescued::{MESSAGE_PAGES, Page, Rescued};
use crate::timing::VIEW_STALE_AFTER;
use crate::wire::message::{self, ClientMetadata, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox, Tag};
use std::collections::BTreeMap;
use std::net::SocketAddr;

pub const NAMES_ARE_MISSING: &str = "the names of the records that a salvage has rescued have yet to come";

/// So many messages are asked at a time of a member that has sent some. Any other is asked for one.
const MESSAGES_AT_ONCE: usize = 64;

/// An RPC for the pages from the `first` on.
#[derive(Debug)]
struct Question {
    serial: u32,
    source: SocketAddr,
    first: u64,
}

#[derive(Debug, Default)]
pub struct Names {
    /// The latest edition that it has heard of, as far as it has come.
    rescued: Rescued,
    /// The responses that wait for the rest.
    held_back: Vec<(Tag, Vec<u64>)>,
    /// Whom it asks, the last first. One that fails is left out, and with none left it gives up.
    sources: Vec<SocketAddr>,
    /// The last of them that has sent pages.
    responsive: Option<SocketAddr>,
    /// When another member is asked, unless more pages have come.
    until: Option<Time>,
    /// The RPCs for this edition. A slow one is of use though another member has been asked since.
    questions: Vec<Question>,
    /// Pages that have come before their turn, by the number of the first.
    early: BTreeMap<u64, Vec<Page>>,
    /// How often a member has been too slow. The client's own link may be to blame, so each gets longer.
    timeouts: u32,
}

impl Names {
    /// Returns whether it lacks the names that go with a description, and is getting them.
    pub fn must_fetch(&mut self, shared: &mut Shared, description: &ClientMetadata) -> bool {
        let ClientMetadata { map, rescued, .. } = description;
        let (known, wanted) = (self.rescued.edition(), rescued.edition());
        let is_outdated = wanted.cluster == known.cluster && wanted.epoch < known.epoch;
        if is_outdated || rescued.clone().complete_from(&self.rescued) {
            return false;
        }
        if wanted != known {
            let held_back = std::mem::take(&mut self.held_back);
            *self = Names { rescued: Rescued::awaiting(wanted), held_back, ..Names::default() };
        }
        if self.sources.is_empty() {
            self.sources = map.active().map(|member| map.members[member.index()].address).collect();
            shared.random.shuffle(&mut self.sources);
        }
        true
    }

    pub fn hold_back(&mut self, tag: Tag, words: &[u64]) {
        self.held_back.push((tag, words.to_vec()));
    }

    /// The responses that need wait no longer, and how each has ended.
    pub fn release(&mut self) -> Vec<(Tag, Result<Vec<u64>, Fault>)> {
        if !self.sources.is_empty() {
            return Vec::new();
        }
        let is_complete = self.rescued.is_complete();
        let result =
            |words| if is_complete { Ok(words) } else { Err(Fault::Broken(NAMES_ARE_MISSING.into())) };
        self.held_back.drain(..).map(|(tag, words)| (tag, result(words))).collect()
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        let Some(index) = self.questions.iter().position(|it| it.serial == label.serial) else { return };
        let Question { source, first, .. } = self.questions.swap_remove(index);
        if first < self.rescued.pages_held() {
            return;
        }
        let is_of_use = match result.map(message::decode) {
            Ok(Ok(Response::Pages(number, pages))) if number == first => self.gather(first, pages),
            _ => false,
        };
        if is_of_use || self.sources.last() == Some(&source) {
            self.until = None;
        }
        if !is_of_use {
            self.sources.retain(|&other| other != source);
        } else if self.responsive.is_none() || self.sources.last() != self.responsive.as_ref() {
            self.sources.retain(|&other| other != source);
            self.sources.push(*self.responsive.insert(source));
        }
        if self.rescued.is_complete() {
            self.sources.clear();
            shared.rescued = self.rescued.clone();
            // The description that set this going may have been the answer to no call, and is not held back then.
            shared.is_view_stale = true;
        }
    }

    /// Returns whether the pages that now have their turn are sound.
    fn gather(&mut self, first: u64, pages: Vec<Page>) -> bool {
        self.early.insert(first, pages);
        while let Some((first, pages)) = self.early.remove_entry(&self.rescued.pages_held()) {
            if !self.rescued.gather(first, pages) {
                return false;
            }
        }
        true
    }

    pub fn drive(&mut self, shared: &mut Shared, outbox: &mut Outbox) {
        if self.until.take_if(|&mut until| shared.is_due(until)).is_some() {
            self.sources.pop();
            self.timeouts += 1;
        }
        let Some(&source) = self.sources.last() else { return };
        shared.trouble = NAMES_ARE_MISSING.into();
        let messages = if self.responsive == Some(source) { MESSAGES_AT_ONCE } else { 1 };
        let edition = self.rescued.edition();
        for first in (self.rescued.pages_held()..edition.pages).step_by(MESSAGE_PAGES).take(messages) {
            if !self.early.contains_key(&first)
                && self.questions.iter().all(|it| (it.source, it.first) != (source, first))
            {
                let (serial, peer) = (shared.serials.take(purpose::NAMES), outbox.peer(source));
                outbox.rpc(
                    peer,
                    tags::tag(purpose::NAMES, serial, 0),
                    &message::encode(&Request::Rescued(edition, first)),
                );
                self.questions.push(Question { serial, source, first });
            }
        }
        shared.is_due(*self.until.get_or_insert(shared.now + VIEW_STALE_AFTER * (1 << self.timeouts.min(3))));
    }
}
