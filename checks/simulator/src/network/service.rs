//! An agent's work on one queue, a line at a time, with every freedom that the fabric's contract allows.
//!
//! Requests are taken apart into instructions. Those are *issued* in order, but an issued READ or WRITE
//! touches memory only when the dice say so, and the rest of the world runs in the gaps.

use crate::dice::{Dice, micros};
use crate::stage::{ProcessId, Stage};
use farline_protocol::Time;
use farline_verbs::gather::{Chain, Pick};
use farline_verbs::outbox::{self, Action, Verb};
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Key, LINE_BYTES, Line, Region, Registry};
use std::collections::VecDeque;
use std::sync::Arc;

const NO_SUCH_REGION: &str = "there is no such region";

fn invalid(verb: Verb, why: &str) -> Fault {
    Fault::Invalid(format!("region {}: {why}", verb.region.0))
}

/// Words within one line.
#[derive(Clone, Debug)]
struct Target {
    /// Counts the queue's requests.
    request: usize,
    key: Key,
    region: Arc<Region>,
    has_doorbell: bool,
    offset: u64,
    words: usize,
}

/// One operation of a GATHER, on its way to the block that it reads.
#[derive(Clone, Debug)]
struct Walk {
    chain: Option<Chain>,
    onward: Arc<Region>,
    block_words: usize,
    picks: Arc<[Pick]>,
    hops: u8,
    /// Where in the answer its words go, and the count of hops.
    position: usize,
    hops_position: usize,
}

/// A position is where in the answer the result goes. `End` follows the instructions of that request.
#[derive(Debug)]
enum Instruction {
    Fence,
    /// An empty request, which is answered only once the WRITEs before it have landed.
    Flush,
    /// Keeps the WRITEs that follow out of memory for this long.
    Hold(Time),
    Read(Target, Pick),
    /// Its target is the start of a block. It gives way to the next hop, or to the READs of that block's lines.
    Hop(Target, Box<Walk>),
    Write(Target, Line),
    Swap {
        target: Target,
        expected: u64,
        new: u64,
        position: usize,
    },
    End(usize),
}

impl Walk {
    /// Tests the `block`, and returns what is to be done next.
    fn next(&self, block: &Target, response: &mut [u64]) -> Vec<Instruction> {
        let hop = |chain: Chain| {
            chain.hop((&block.region, block.offset), self.block_words, self.hops, &self.onward)
        };
        let Some(offset) = self.chain.and_then(hop) else {
            let read =
                |pick: &Pick| Instruction::Read(block.clone(), pick.of_block(block.offset, self.position));
            return self.picks.iter().map(read).collect();
        };
        response[self.hops_position] += 1;
        let next = Target { region: Arc::clone(&self.onward), offset, ..*block };
        vec![Instruction::Hop(next, Box::new(Walk { hops: self.hops + 1, ..self.clone() }))]
    }
}

#[derive(Debug)]
struct Unanswered {
    outcome: Result<Vec<u64>, Fault>,
    /// Its READs and CASes that have yet to touch memory, and its end.
    missing: usize,
}

#[derive(Debug, Default)]
pub struct Service {
    instructions: VecDeque<Instruction>,
    /// Issued, and free to be overtaken.
    reads: Vec<Instruction>,
    /// Issued, and landing in this order.
    writes: VecDeque<Instruction>,
    unanswered: VecDeque<Unanswered>,
    /// How many requests came before the first of those.
    answered: usize,
    /// How many gaps to open among the instructions that there are.
    gaps: usize,
    /// Nothing happens before this.
    gap_until: Time,
    /// No WRITE lands before this, and so a flush waits too.
    held_until: Option<Time>,
}

impl Service {
    /// Takes a request that has arrived.
    pub fn accept(&mut self, stage: &mut Stage, registry: &Registry, key: Key, body: &[u64]) {
        let (request, before) = (self.answered + self.unanswered.len(), self.instructions.len());
        let (mut response_words, mut may_hold) = (0, stage.dice.one_in(stage.weather.gap_one_in));
        let taken = if registry.admits(key) {
            outbox::parse(body).try_for_each(|verb| {
                let verb = verb?;
                if matches!(verb.action, Action::Write { .. }) && may_hold && stage.dice.bool() {
                    may_hold = false;
                    self.instructions
                        .push_back(Instruction::Hold(stage.dice.time(micros(5), stage.weather.gap)));
                }
                self.take_apart(&mut stage.dice, registry, (request, key), verb, response_words)?;
                response_words += verb.action.response_words();
                Ok(())
            })
        } else {
            stage.diary.count("fabric: key rejected on arrival");
            Err(Fault::KeyRejected)
        };
        if taken.is_err() {
            self.instructions.truncate(before);
        }
        self.instructions.extend(body.is_empty().then_some(Instruction::Flush));
        self.instructions.push_back(Instruction::End(request));
        let awaited = |instruction: &&Instruction| {
            !matches!(
                instruction,
                Instruction::Fence | Instruction::Flush | Instruction::Hold(_) | Instruction::Write(..)
            )
        };
        let missing = self.instructions.range(before..).filter(awaited).count();
        self.unanswered.push_back(Unanswered { outcome: taken.map(|()| vec![0; response_words]), missing });
        if stage.dice.one_in(stage.weather.gap_one_in) {
            self.gaps += stage.dice.usize(1..=3);
        }
    }

    /// Carries a request out at once and in order, which takes a fraction of the time to simulate.
    pub fn accept_whole(
        &mut self,
        stage: &mut Stage,
        node: ProcessId,
        registry: &Registry,
        key: Key,
        body: &[u64],
    ) {
        let mut response = Vec::new();
        let carry_out = |verb: Result<Verb, Fault>| {
            let verb = verb?;
            let region = registry.region(verb.region).ok_or_else(|| invalid(verb, NO_SUCH_REGION))?;
            let start = response.len();
            response.resize(start + verb.action.response_words(), 0);
            match verb.action {
                Action::Read { words, offsets } => {
                    offsets.iter().for_each(|&offset| region.prefetch(offset));
                    let places = offsets.iter().zip(response[start..].chunks_mut(words.max(1)));
                    places.for_each(|(&offset, room)| region.read_settled(offset, room));
                    return Ok(());
                }
                Action::Gather(gather) => {
                    let onward =
                        registry.region(verb.onward_region()).ok_or_else(|| invalid(verb, NO_SUCH_REGION))?;
                    gather.offsets().for_each(|offset| region.prefetch(offset));
                    response[start..].copy_from_slice(&gather.in_order(region, onward));
                    return Ok(());
                }
                Action::CompareAndSwap { expected, new, offsets } => {
                    for (&offset, found) in offsets.iter().zip(&mut response[start..]) {
                        *found = region.compare_and_swap(offset, expected, new);
                    }
                }
                Action::Write { words, items } => {
                    items
                        .chunks_exact(words + 1)
                        .for_each(|item| region.write_unpublished(item[0], &item[1..]));
                }
            }
            if registry.has_doorbell(verb.region) {
                stage.rouse(node);
            }
            Ok(())
        };
        let outcome = match registry.admits(key) {
            true => outbox::parse(body).try_for_each(carry_out),
            false => Err(Fault::KeyRejected),
        };
        self.unanswered.push_back(Unanswered { outcome: outcome.map(|()| response), missing: 0 });
    }

    fn take_apart(
        &mut self,
        dice: &mut Dice,
        registry: &Registry,
        (request, key): (usize, Key),
        verb: Verb,
        mut position: usize,
    ) -> Result<(), Fault> {
        let region = registry.region(verb.region).ok_or_else(|| invalid(verb, NO_SUCH_REGION))?;
        let has_doorbell = registry.has_doorbell(verb.region);
        let lines = |start: u64, words: usize| {
            let end = start.saturating_add(8 * words as u64);
            if !start.is_multiple_of(8) || end > region.bytes() {
                return Err(invalid(verb, "the offset does not fit"));
            }
            Ok((start / LINE_BYTES..end.div_ceil(LINE_BYTES)).map(move |line| {
                let offset = start.max(line * LINE_BYTES);
                let words = ((end.min((line + 1) * LINE_BYTES) - offset) / 8) as usize;
                Target { request, key, region: Arc::clone(region), has_doorbell, offset, words }
            }))
        };
        self.instructions.extend(verb.fence.then_some(Instruction::Fence));
        match verb.action {
            Action::Read { words, offsets } => {
                for &offset in offsets {
                    for target in lines(offset, words)? {
                        let pick = Pick::run(target.offset, target.words, position);
                        position += target.words;
                        self.instructions.push_back(Instruction::Read(target, pick));
                    }
                }
            }
            Action::Gather(gather) => {
                let onward =
                    registry.region(verb.onward_region()).ok_or_else(|| invalid(verb, NO_SUCH_REGION))?;
                let (picks, hops_position) =
                    (Arc::from_iter(gather.picks()), position + verb.action.response_words() - 1);
                let (chain, block_words) = (gather.chain, gather.block_words());
                for (offset, position) in gather.offsets().zip((position..).step_by(gather.wanted_words())) {
                    let (onward, picks) = (Arc::clone(onward), Arc::clone(&picks));
                    let walk = Walk { chain, onward, block_words, picks, hops: 0, position, hops_position };
                    let start = lines(offset, block_words)?.next();
                    self.instructions.extend(start.map(|start| Instruction::Hop(start, Box::new(walk))));
                }
            }
            Action::CompareAndSwap { expected, new, offsets } => {
                for (position, &offset) in (position..).zip(offsets) {
                    let swap = |target| Instruction::Swap { target, expected, new, position };
                    self.instructions.extend(lines(offset, 1)?.map(swap));
                }
            }
            Action::Write { words, items } => {
                for (&offset, content) in items.chunks_exact(words + 1).filter_map(<[u64]>::split_first) {
                    let write = |target: Target| {
                        let (mut line, start) = (Line::default(), ((target.offset - offset) / 8) as usize);
                        line[..target.words].copy_from_slice(&content[start..][..target.words]);
                        Instruction::Write(target, line)
                    };
                    let mut writes: Vec<_> = lines(offset, words)?.map(write).collect();
                    dice.shuffle(&mut writes);
                    self.instructions.extend(writes);
                }
            }
        }
        Ok(())
    }

    /// Opens a long gap.
    pub fn hold_up(&mut self, until: Time) {
        self.gap_until = self.gap_until.max(until);
    }

    /// Works until a gap or a hold begins, and returns when that ends.
    pub fn work(&mut self, stage: &mut Stage, node: ProcessId, registry: &Registry) -> Option<Time> {
        if stage.now < self.gap_until {
            return Some(self.gap_until);
        }
        // An agent that prefers to issue lets later operations overtake the most.
        let eagerness = stage.dice.pick(&[2, 2, 64]);
        loop {
            let may_issue = match self.instructions.front() {
                None => false,
                Some(Instruction::Fence) => self.reads.is_empty(),
                Some(
                    Instruction::Flush
                    | Instruction::Read(..)
                    | Instruction::Hop(..)
                    | Instruction::Swap { .. },
                ) => self.writes.is_empty(),
                Some(Instruction::Hold(_) | Instruction::Write(..) | Instruction::End(_)) => true,
            };
            let issued = self.reads.len() + self.writes.len();
            let is_held = self.held_until.is_some_and(|until| until > stage.now);
            let next = if may_issue && (issued == 0 || is_held || !stage.dice.one_in(eagerness)) {
                self.issue(stage.now)
            } else if issued == 0 {
                (self.gaps, self.held_until) = (0, None);
                return None;
            } else if let Some(until) = self.hold(stage) {
                return Some(until);
            } else {
                let may_land = !self.writes.is_empty() && !is_held;
                match stage.dice.usize(..self.reads.len() + usize::from(may_land)) {
                    index if index < self.reads.len() => Some(self.reads.swap_remove(index)),
                    _ => self.writes.pop_front(),
                }
            };
            let Some(instruction) = next else { continue };
            self.touch(stage, node, registry, instruction);
            // This spreads the gaps evenly over what is left.
            let left = self.instructions.len() + self.reads.len() + self.writes.len();
            if self.gaps > 0 && left > 0 && stage.dice.usize(..left) < self.gaps {
                self.gaps -= 1;
                stage.diary.count("fabric: gap between lines");
                self.gap_until = stage.now + stage.dice.time(micros(5), stage.weather.gap);
                return Some(self.gap_until);
            }
        }
    }

    /// Issues the next instruction, and returns it if it touches memory at once.
    fn issue(&mut self, now: Time) -> Option<Instruction> {
        match self.instructions.pop_front()? {
            Instruction::Fence | Instruction::Flush => {}
            Instruction::Hold(duration) => self.held_until = self.held_until.max(Some(now + duration)),
            Instruction::End(request) => self.unanswered[request - self.answered].missing -= 1,
            read @ (Instruction::Read(..) | Instruction::Hop(..)) => self.reads.push(read),
            write @ Instruction::Write(..) => self.writes.push_back(write),
            swap @ Instruction::Swap { .. } => return Some(swap),
        }
        None
    }

    /// Until when the WRITEs are held back, if no READ can be done meanwhile. Those that nothing follows always are.
    fn hold(&mut self, stage: &mut Stage) -> Option<Time> {
        if !self.reads.is_empty() {
            return None;
        }
        if !self.instructions.is_empty() {
            let until = self.held_until.filter(|&until| until > stage.now);
            return until.inspect(|_| stage.diary.count("fabric: flush waits for a held WRITE"));
        }
        let until = *self.held_until.get_or_insert_with(|| {
            stage.diary.count("fabric: WRITE held back past its answer");
            stage.now + stage.dice.time(micros(5), stage.weather.gap)
        });
        (until > stage.now).then_some(until)
    }

    /// R1: the key is checked here, and not only when the request arrives.
    fn touch(&mut self, stage: &mut Stage, node: ProcessId, registry: &Registry, instruction: Instruction) {
        let (Instruction::Read(target, _)
        | Instruction::Hop(target, _)
        | Instruction::Write(target, _)
        | Instruction::Swap { target, .. }) = &instruction
        else {
            unreachable!("fences, holds and ends touch nothing")
        };
        let Target { request, key, ref region, has_doorbell, offset, words } = *target;
        // A WRITE may land after its request has been answered.
        let mut unanswered = request.checked_sub(self.answered).map(|index| &mut self.unanswered[index]);
        if let Some(unanswered) = &mut unanswered {
            unanswered.missing -= usize::from(!matches!(instruction, Instruction::Write(..)));
        }
        if !registry.admits(key) && Rule::R1.holds() {
            stage.diary.count("fabric: key rejected in mid-request");
            if let Some(unanswered) = unanswered {
                unanswered.outcome = Err(Fault::KeyRejected);
            }
            return;
        }
        match (&instruction, unanswered.map(|unanswered| &mut unanswered.outcome)) {
            (Instruction::Write(_, line), None | Some(Ok(_))) => region.write_words(offset, &line[..words]),
            (Instruction::Read(_, pick), Some(Ok(response))) => return pick.read(region, 0, response),
            (Instruction::Hop(_, walk), Some(Ok(response))) => {
                let next = walk.next(target, response);
                stage.diary.add("fabric: pointer followed", matches!(next[0], Instruction::Hop(..)).into());
                self.unanswered[request - self.answered].missing += next.len();
                return self.reads.extend(next);
            }
            (&Instruction::Swap { expected, new, position, .. }, Some(Ok(response))) => {
                response[position] = region.compare_and_swap(offset, expected, new);
            }
            _ => return,
        }
        if has_doorbell {
            stage.rouse(node);
        }
    }

    /// The answer to the oldest request, if it is complete.
    pub fn next_response(&mut self) -> Option<Result<Vec<u64>, Fault>> {
        let complete = self.unanswered.pop_front_if(|request| request.missing == 0)?;
        self.answered += 1;
        Some(complete.outcome)
    }

    /// Whether anything has yet to touch memory.
    pub fn is_busy(&self) -> bool {
        !(self.instructions.is_empty() && self.reads.is_empty() && self.writes.is_empty())
    }
}
