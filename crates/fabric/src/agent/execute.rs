//! Carries out one request, with the order that the fabric promises and no more.

use super::check::{Target, check};
use super::held::Held;
use super::lines::Lines;
use super::pass::{Claim, Pass};
use crate::connection::Outbound;
use crate::verbs::{self, Action, Header};
use crate::{Disorder, Fault, frame};

/// One serving thread's means of carrying out requests.
#[derive(Debug)]
pub struct Executor {
    pub lines: Lines,
    targets: Vec<Target>,
}

impl Executor {
    pub fn new(disorder: Disorder) -> Executor {
        Executor { lines: Lines::new(disorder), targets: Vec::new() }
    }

    /// Carries out the request in `body`, and queues its answer or its fault.
    pub fn serve(
        &mut self,
        claim: Claim,
        header: Header,
        body: &[u64],
        held: &mut Held,
        outbound: &mut Outbound,
    ) {
        self.lines.begin();
        if body.is_empty() {
            // An endpoint's flush before it changes routes, for which it knows no region or key.
            held.land(claim.memory, &mut self.lines);
        }
        let header = frame::header(frame::ANSWER, header.peer, header.tag);
        let served = claim.enter().and_then(|pass| {
            let answer_words = check(body, &pass.registry, &mut self.targets)?;
            outbound.push_with(header, answer_words, |answer| self.execute(claim, pass, body, held, answer))
        });
        if let Err(fault) = served {
            self.lines.counters.count_fault(&fault);
            outbound.push_fault(header, &fault);
        }
        self.lines.counters.requests += 1;
        self.targets.clear();
    }

    fn execute<'a>(
        &mut self,
        claim: Claim<'a>,
        mut pass: Pass<'a>,
        body: &[u64],
        held: &mut Held,
        answer: &mut [u64],
    ) -> Result<(), Fault> {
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
        lines.finish_reads(pass, targets, answer).map(drop)
    }
}
