//! What a fault does to the posts that reach one node, and to nothing else.

use super::Network;
use super::link::{LinkId, Request};
use crate::faults::script::Mishap;
use crate::stage::{ProcessId, Stage};
use farline_protocol::Time;
use farline_protocol::wire::layout::INBOXES;
use farline_verbs::LINE_BYTES;
use farline_verbs::outbox::{self, Action};

#[derive(Clone, Copy, Debug)]
pub struct Spoiling {
    pub node: ProcessId,
    pub mishap: Mishap,
    pub one_in: u32,
    pub until: Time,
}

/// The offset and the words of each WRITE to the inboxes.
fn post_in(body: &[u64]) -> impl Iterator<Item = (u64, &[u64])> {
    outbox::parse(body).flatten().filter_map(|verb| match verb.action {
        Action::Write { items: [offset, words @ ..], .. } if verb.region == INBOXES => Some((*offset, words)),
        _ => None,
    })
}

impl Network {
    /// Whether a node's posts have been made to vanish at any time `since` that moment.
    pub fn has_lost_posts(&self, node: ProcessId, since: Time) -> bool {
        self.spoilings.iter().any(|it| it.node == node && it.mishap == Mishap::Vanished && since < it.until)
    }

    pub fn has_ever_lost_posts(&self) -> bool {
        self.spoilings.iter().any(|it| it.mishap == Mishap::Vanished)
    }

    /// Returns the request that has come to a `node` by this link, unless it is lost.
    pub(super) fn spoil(
        &mut self,
        stage: &mut Stage,
        node: ProcessId,
        link: LinkId,
        mut request: Request,
    ) -> Option<Request> {
        let in_force = self.spoilings.iter().find(|it| it.node == node && stage.now < it.until);
        let Some(&Spoiling { mishap, one_in, .. }) = in_force else { return Some(request) };
        let Some((_, heading)) = post_in(&request.body).last() else { return Some(request) };
        let queue = &mut self.queues[request.queue];
        let is_admitted = stage[node].memory.as_ref().is_some_and(|it| it.registry().admits(request.key));
        if !is_admitted || queue.is_revoked || self.links[link].is_broken || !stage.dice.one_in(one_in) {
            return Some(request);
        }
        match mishap {
            Mishap::Late(most) => {
                stage.diary.count("fabric: a post lands late");
                queue.service.hold_up(stage.now + stage.dice.up_to(most.0));
                return Some(request);
            }
            Mishap::Vanished => {
                stage.diary.count("fabric: a post is confirmed, and is not there");
                let batch_at = (heading.as_ptr().addr() - request.body.as_ptr().addr()) / 8 + 1;
                request.body[batch_at] = 0;
                return Some(request);
            }
            // Its first lines must not overtake anything.
            Mishap::Torn if queue.service.is_busy() || !queue.predecessors.is_empty() => {
                return Some(request);
            }
            Mishap::Torn if tear(stage, node, &request.body) => stage.diary.count("fabric: a post is torn"),
            Mishap::Torn | Mishap::Dropped => stage.diary.count("fabric: a post is dropped"),
        }
        self.reset(stage, link);
        let queue = &mut self.queues[request.queue];
        queue.lose_on(&mut self.links, link);
        queue.is_revoked = true;
        None
    }
}

/// Lets some lines of a post land, but not all, and returns whether it had so many. The WRITEs keep their order.
fn tear(stage: &mut Stage, node: ProcessId, body: &[u64]) -> bool {
    let mut lines = Vec::new();
    for (mut offset, mut words) in post_in(body) {
        let first = lines.len();
        while !words.is_empty() {
            let (line, rest) =
                words.split_at(words.len().min((LINE_BYTES - offset % LINE_BYTES) as usize / 8));
            lines.push((offset, line));
            (offset, words) = (offset + 8 * line.len() as u64, rest);
        }
        stage.dice.shuffle(&mut lines[first..]);
    }
    let Some(inboxes) = stage[node].region(INBOXES).filter(|_| lines.len() > 1) else { return false };
    lines[..stage.dice.usize(1..lines.len())]
        .iter()
        .for_each(|&(offset, words)| inboxes.write_words(offset, words));
    true
}
