//! Carries out one request, with the order that the fabric promises and no more.

use super::Shared;
use super::check::{Target, check};
use super::held::Held;
use super::lines::{LateLine, Lines};
use super::pass::{Access, Pass};
use crate::connection::Outbound;
use crate::frame;
use crate::frame::Stride;
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{Fault, Key};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// One serving thread's means of carrying out requests.
#[derive(Debug)]
pub struct Executor {
    pub lines: Lines,
    targets: Vec<Target>,
    shared: Arc<Shared>,
}

/// A request that waits: for its turn as bulk, for held WRITEs, or with only its late lines left. Its queue waits with it and
/// the others are served, so they come between even on an agent with one thread.
#[derive(Debug)]
pub struct Suspended {
    pub due: Instant,
    pub key: Key,
    /// Of the response.
    header: Header,
    body: Vec<u64>,
    progress: Progress,
    response: Vec<u64>,
    targets: Vec<Target>,
    late: Vec<LateLine>,
}

/// How far a request has come, and what the dice gave it that it has not yet used.
#[derive(Clone, Copy, Debug)]
struct Progress {
    verbs_done: usize,
    bulk_turn: Option<Instant>,
    hold: Option<Duration>,
    park: Option<Duration>,
}

/// Why a request has no response.
enum Stop {
    Refused(Fault),
    Suspended(Box<Suspended>),
}

impl Executor {
    pub fn new(shared: Arc<Shared>) -> Executor {
        Executor { lines: Lines::new(shared.options.disorder), targets: Vec::new(), shared }
    }

    /// Carries out the request in `body`, and queues its response or its fault, unless it has to wait.
    pub fn serve(
        &mut self,
        access: Access,
        header: Header,
        body: &[u64],
        held: &mut Held,
        outbound: &mut Outbound,
    ) -> Option<Suspended> {
        self.lines.begin();
        let (hold, park) = (self.lines.dice.hold(), self.lines.dice.park());
        let header = frame::header(frame::RESPONSE, header.peer, header.tag);
        let served = access.enter().map_err(Stop::Refused).and_then(|pass| {
            let (response_words, stride) =
                check(body, &pass.registry, &mut self.targets).map_err(Stop::Refused)?;
            let bulk_turn = self.shared.take_turn(body, response_words);
            let progress = Progress { verbs_done: 0, bulk_turn, hold, park };
            let header = Header { key: Stride::key(stride), ..header };
            outbound.push_with(header, response_words, |response| {
                self.proceed(pass, (header, body), progress, held, response)
            })
        });
        self.conclude(header, served, outbound)
    }

    /// As [`serve`](Self::serve), for a request whose time has come. Held WRITEs that are due must have landed.
    pub fn resume(
        &mut self,
        access: Access,
        request: Suspended,
        held: &mut Held,
        outbound: &mut Outbound,
    ) -> Option<Suspended> {
        let Suspended { header, body, progress, response: so_far, targets, late, .. } = request;
        self.targets = targets;
        self.lines.late = late;
        self.lines.pause = None;
        let served = access.enter_again().map_err(Stop::Refused).and_then(|pass| {
            outbound.push_with(header, so_far.len(), |response| {
                response.copy_from_slice(&so_far);
                self.proceed(pass, (header, &body), progress, held, response)
            })
        });
        self.conclude(header, served, outbound)
    }

    fn conclude(
        &mut self,
        header: Header,
        served: Result<(), Stop>,
        outbound: &mut Outbound,
    ) -> Option<Suspended> {
        self.targets.clear();
        match served {
            Ok(()) => {}
            Err(Stop::Suspended(request)) => return Some(*request),
            Err(Stop::Refused(fault)) => {
                self.lines.counters.count_fault(&fault);
                outbound.push_fault(header, &fault);
            }
        }
        self.lines.counters.requests += 1;
        None
    }

    /// Completes `response`, or copies all that is needed to go on later.
    fn proceed(
        &mut self,
        pass: Pass,
        (header, body): (Header, &[u64]),
        mut progress: Progress,
        held: &mut Held,
        response: &mut [u64],
    ) -> Result<(), Stop> {
        let key = pass.key();
        let wait = self.execute(pass, body, &mut progress, held, response).map_err(Stop::Refused)?;
        let Some(due) = wait else { return Ok(()) };
        let (targets, late) = (std::mem::take(&mut self.targets), std::mem::take(&mut self.lines.late));
        let (body, response) = (body.to_vec(), response.to_vec());
        Err(Stop::Suspended(Box::new(Suspended {
            due,
            key,
            header,
            body,
            progress,
            response,
            targets,
            late,
        })))
    }

    /// Carries out the verbs that are left. If the request has to wait first, it returns until when.
    fn execute(
        &mut self,
        mut pass: Pass,
        body: &[u64],
        progress: &mut Progress,
        held: &mut Held,
        response: &mut [u64],
    ) -> Result<Option<Instant>, Fault> {
        if progress.bulk_turn.is_some() {
            return Ok(progress.bulk_turn.take());
        }
        let Executor { lines, targets, .. } = self;
        lines.all_late = progress.park.is_some();
        let (mut onward_index, mut end, mut is_gather) = (0, 0, false);
        for (index, verb) in outbox::parse(body).flatten().enumerate() {
            let target_index = onward_index + usize::from(targets[onward_index].id != verb.region);
            onward_index = target_index + usize::from(targets[target_index].id != verb.onward_region());
            let follows_gather = std::mem::replace(&mut is_gather, matches!(verb.action, Action::Gather(_)));
            let (target, position) = (&targets[target_index], end);
            end += verb.action.response_words();
            if index < progress.verbs_done {
                continue;
            }
            if verb.fence {
                // A GATHER is seldom the last verb, and its lines should come as far apart as a READ's.
                if let Some(duration) = progress.park.take_if(|_| follows_gather && !lines.late.is_empty()) {
                    return Ok(Some(Instant::now() + duration));
                }
                pass = lines.finish_reads(pass, targets, response)?;
            }
            // The coin lets some of a request's WRITEs land before the first that is held.
            if matches!(verb.action, Action::Write { .. })
                && let Some(duration) = progress.hold.take_if(|_| held.due().is_none() && lines.dice.coin())
            {
                held.begin(duration);
                lines.counters.writes_held += 1;
            }
            match (verb.action, held.due()) {
                (Action::Write { words, items }, Some(_)) if held.has_room(items) => {
                    for (offset, content) in each_write(words, items) {
                        held.push(pass.key(), target, offset, content);
                    }
                }
                // A flush, or a WRITE too large to be answered ahead. Neither may cut the hold short.
                (_, due @ Some(_)) => return Ok(due),
                (Action::Write { words, items }, None) => {
                    for (offset, content) in each_write(words, items) {
                        pass = lines.write(pass, target, offset, content)?;
                    }
                }
                (Action::Read { words, offsets }, None) => {
                    lines.read((target_index, &target.region), words, offsets, response, position);
                }
                (Action::Gather(gather), None) => {
                    lines.gather(gather, targets, [target_index, onward_index], response, position);
                }
                (Action::CompareAndSwap { expected, new, offsets }, None) => {
                    lines.compare_and_swap(target, expected, new, offsets, &mut response[position..]);
                }
            }
            progress.verbs_done += 1;
        }
        match progress.park.take() {
            Some(duration) if !lines.late.is_empty() => Ok(Some(Instant::now() + duration)),
            _ => lines.finish_reads(pass, targets, response).map(|_| None),
        }
    }
}

/// The offset and the content of each operation of a WRITE verb.
fn each_write(words: usize, items: &[u64]) -> impl Iterator<Item = (u64, &[u64])> {
    items.chunks_exact(words + 1).map(|item| (item[0], &item[1..]))
}
