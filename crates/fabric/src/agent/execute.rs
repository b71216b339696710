//! Carries out one request, with the order that the fabric promises and no more.

use super::check::{Target, check};
use super::held::Held;
use super::lines::{LateLine, Lines};
use super::pass::{Claim, Pass};
use crate::connection::Outbound;
use crate::verbs::{self, Action, Header};
use crate::{Disorder, Fault, Key, frame};
use std::time::Instant;

/// One serving thread's means of carrying out requests.
#[derive(Debug)]
pub struct Executor {
    pub lines: Lines,
    targets: Vec<Target>,
}

/// A request that is done but for its late lines. Its link waits and the others are served, so
/// WRITEs land in its gaps even on an agent with one thread.
#[derive(Debug)]
pub struct Parked {
    pub due: Instant,
    pub key: Key,
    header: Header,
    answer: Vec<u64>,
    targets: Vec<Target>,
    late: Vec<LateLine>,
}

impl Executor {
    pub fn new(disorder: Disorder) -> Executor {
        Executor { lines: Lines::new(disorder), targets: Vec::new() }
    }

    /// Carries out the request in `body`, and queues its answer or its fault, unless it is parked.
    pub fn serve(
        &mut self,
        claim: Claim,
        header: Header,
        body: &[u64],
        held: &mut Held,
        outbound: &mut Outbound,
    ) -> Option<Parked> {
        self.lines.begin();
        let park = self.lines.dice.park();
        self.lines.all_late = park.is_some();
        if body.is_empty() {
            // An endpoint's flush before it changes routes, for which it knows no region or key.
            held.land(claim.memory, &mut self.lines);
        }
        let header = frame::header(frame::ANSWER, header.peer, header.tag);
        let served = claim.enter().and_then(|pass| {
            let answer_words = check(body, &pass.registry, &mut self.targets)?;
            let Some(duration) = park else {
                let fill = |answer: &mut [u64]| {
                    let pass = self.execute(claim, pass, body, held, answer)?;
                    self.lines.finish_reads(pass, &self.targets, answer).map(drop)
                };
                return outbound.push_with(header, answer_words, fill).map(|()| None);
            };
            let mut answer = vec![0; answer_words];
            self.execute(claim, pass, body, held, &mut answer)?;
            if self.lines.late.is_empty() {
                outbound.push(header, &answer);
                return Ok(None);
            }
            let (targets, late) = (std::mem::take(&mut self.targets), std::mem::take(&mut self.lines.late));
            Ok(Some(Parked { due: Instant::now() + duration, key: claim.key, header, answer, targets, late }))
        });
        self.lines.counters.requests += 1;
        self.targets.clear();
        served.inspect_err(|fault| self.refuse(header, fault, outbound)).ok()?
    }

    /// Fetches a parked request's late lines, and queues its answer or its fault.
    pub fn resume(&mut self, claim: Claim, parked: Parked, outbound: &mut Outbound) {
        let Parked { header, mut answer, targets, late, .. } = parked;
        (self.lines.late, self.lines.pause) = (late, None);
        match claim.enter_again().and_then(|pass| self.lines.finish_reads(pass, &targets, &mut answer)) {
            Ok(_) => outbound.push(header, &answer),
            Err(fault) => self.refuse(header, &fault, outbound),
        }
    }

    fn refuse(&mut self, header: Header, fault: &Fault, outbound: &mut Outbound) {
        self.lines.counters.count_fault(fault);
        outbound.push_fault(header, fault);
    }

    /// Does all but fetch the lines that the last READs leave behind.
    fn execute<'a>(
        &mut self,
        claim: Claim<'a>,
        mut pass: Pass<'a>,
        body: &[u64],
        held: &mut Held,
        answer: &mut [u64],
    ) -> Result<Pass<'a>, Fault> {
        let Executor { lines, targets } = self;
        let hold = lines.dice.hold();
        let (mut target_index, mut position) = (0, 0);
        for verb in verbs::parse(body).flatten() {
            target_index += usize::from(targets[target_index].id != verb.region);
            let target = &targets[target_index];
            if verb.fence {
                pass = lines.finish_reads(pass, targets, answer)?;
            }
            if held.due().is_some() && !matches!(verb.action, Action::Write { .. }) {
                pass = pass.step_out(|| held.land(claim.memory, lines))?;
            }
            match verb.action {
                Action::Read { words, offsets } => {
                    lines.read((target_index, &target.region), words, offsets, answer, position);
                }
                Action::CompareAndSwap { expected, new, offsets } => {
                    lines.compare_and_swap(target, expected, new, offsets, &mut answer[position..]);
                }
                Action::Write { words, items } => {
                    for (&offset, content) in items.chunks_exact(words + 1).filter_map(<[u64]>::split_first) {
                        // Once one WRITE is held, those behind it wait too. The coin lets some land first.
                        let is_held = held.due().is_some() || (hold.is_some() && lines.dice.coin());
                        if is_held && held.has_room(words) {
                            held.push(claim, target, offset, content, hold.unwrap_or_default());
                            lines.counters.writes_held += 1;
                            continue;
                        }
                        if is_held {
                            pass = pass.step_out(|| held.land(claim.memory, lines))?;
                        }
                        pass = lines.write(pass, target, offset, content)?;
                    }
                }
            }
            position += verb.action.answer_words();
        }
        Ok(pass)
    }
}
