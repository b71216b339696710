//! The queues of one link. Each is served in order, and one that waits is overtaken by the others, so a
//! held WRITE delays nobody else on a relay's uplink.

use super::execute::{Executor, Suspended};
use super::held::Held;
use super::pass::{Access, Lineages, Origin};
use crate::connection::Outbound;
use crate::frame::QueueName;
use farline_verbs::outbox::{HEADER_WORDS, Header};
use farline_verbs::{Key, Memory};
use std::collections::VecDeque;
use std::time::Instant;

/// With this much unsent, a link is neither served nor read until its endpoint takes some. It also
/// ends a link's turn, while the responses are still in the processor's cache.
const UNSENT_BYTES_MAX: usize = 512 << 10;
/// With this much set aside for queues that wait, their link is not read until one goes on.
const WAITING_WORDS_MAX: usize = 1 << 20;

/// Whether a link may be given more responses.
pub fn has_room(outbound: &Outbound) -> bool {
    outbound.unsent_bytes() < UNSENT_BYTES_MAX
}

#[derive(Debug, Default)]
pub struct Queues {
    /// The one that the next request belongs to.
    current: Queue,
    /// The others that have work left.
    delayed: Vec<Queue>,
}

#[derive(Debug, Default)]
struct Queue {
    name: QueueName,
    origin: Origin,
    held: Held,
    suspended: Option<Suspended>,
    /// Requests that have not been begun.
    waiting: VecDeque<(Header, Vec<u64>)>,
    waiting_words: usize,
}

impl Queues {
    /// Says whose requests follow.
    pub fn switch_to(&mut self, name: QueueName, lineages: &Lineages) {
        if self.current.name == name {
            return;
        }
        let next = match self.delayed.iter().position(|queue| queue.name == name) {
            Some(index) => self.delayed.swap_remove(index),
            None => Queue { name, origin: lineages.origin(name), ..Queue::default() },
        };
        let last = std::mem::replace(&mut self.current, next);
        if last.has_work() {
            self.delayed.push(last);
        }
    }

    /// Serves a request that has arrived, or sets it aside until its turn.
    pub fn take(
        &mut self,
        executor: &mut Executor,
        memory: &Memory,
        (header, body): (Header, &[u64]),
        outbound: &mut Outbound,
    ) {
        let queue = &mut self.current;
        if queue.waiting.is_empty() && queue.may_begin(body) {
            queue.begin(executor, memory, (header, body), outbound);
        } else {
            queue.waiting.push_back((header, body.to_vec()));
            queue.waiting_words += HEADER_WORDS + body.len();
        }
    }

    /// Does all that has become due.
    pub fn advance(&mut self, executor: &mut Executor, memory: &Memory, outbound: &mut Outbound) {
        for queue in self.delayed.iter_mut().chain([&mut self.current]).filter(|queue| queue.has_work()) {
            queue.advance(executor, memory, outbound);
        }
        self.delayed.retain(Queue::has_work);
    }

    /// When the first hold or gap runs out.
    pub fn due(&self) -> Option<Instant> {
        self.all().filter_map(Queue::due).min()
    }

    /// Whether a request waits only for room among the responses.
    pub fn can_go_on(&self) -> bool {
        self.all().any(Queue::can_go_on)
    }

    pub fn is_full(&self) -> bool {
        self.all().map(|queue| queue.waiting_words).sum::<usize>() >= WAITING_WORDS_MAX
    }

    fn all(&self) -> impl Iterator<Item = &Queue> {
        self.delayed.iter().chain([&self.current])
    }
}

impl Queue {
    fn due(&self) -> Option<Instant> {
        self.held.due().into_iter().chain(self.suspended.as_ref().map(|request| request.due)).min()
    }

    fn has_work(&self) -> bool {
        self.due().is_some() || !self.waiting.is_empty()
    }

    /// An empty request is an endpoint's flush before it changes routes. It knows no region or key for that, so
    /// it waits for the held WRITEs even if it is then refused.
    fn may_begin(&self, body: &[u64]) -> bool {
        self.suspended.is_none() && !(body.is_empty() && self.held.due().is_some())
    }

    fn can_go_on(&self) -> bool {
        self.waiting.front().is_some_and(|(_, body)| self.may_begin(body))
    }

    fn begin(
        &mut self,
        executor: &mut Executor,
        memory: &Memory,
        (header, body): (Header, &[u64]),
        outbound: &mut Outbound,
    ) {
        let access = Access { memory, origin: &self.origin, key: Key(header.key) };
        self.suspended = executor.serve(access, header, body, &mut self.held, outbound);
    }

    fn advance(&mut self, executor: &mut Executor, memory: &Memory, outbound: &mut Outbound) {
        let now = Instant::now();
        if self.held.due().is_some_and(|due| due <= now) {
            self.held.land(memory, &self.origin, &mut executor.lines);
        }
        if let Some(request) = self.suspended.take_if(|request| request.due <= now) {
            let access = Access { memory, origin: &self.origin, key: request.key };
            self.suspended = executor.resume(access, request, &mut self.held, outbound);
        }
        while has_room(outbound)
            && self.can_go_on()
            && let Some((header, body)) = self.waiting.pop_front()
        {
            self.waiting_words -= HEADER_WORDS + body.len();
            self.begin(executor, memory, (header, &body), outbound);
        }
    }
}
