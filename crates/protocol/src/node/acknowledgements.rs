//! Tells the writers what the closed cuts have of theirs: their last batch, and the combiner's outcomes (R5).
//!
//! Every active member can, since it holds the cuts, and the sequencer says how far those have closed. It need not have applied
//! them. A writer *listens* at one member, by a call that is answered when there is news. The sequencer also leaves the same in
//! memory, which a writer READs if its member says nothing.

use crate::model::ids::{BatchNumber, CutNumber, Incarnation, WriterId};
use crate::model::metadata::{Cut, Event};
use crate::node::context::{RpcId, Shared};
use crate::timing::LISTENING_HOLD;
use crate::wire::layout::{self, OUTCOMES, OUTCOMES_BYTES, control};
use crate::wire::listening::{Acknowledgement, Listener};
use crate::wire::message::Response;
use crate::{HashMap, Time};
use farline_verbs::rules::Rule;
use farline_verbs::{Memory, Region};
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

/// How far some cut takes a writer.
#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    batch: BatchNumber,
    outcomes_issued: u64,
    last_change: CutNumber,
    is_evicted: bool,
}

#[derive(Debug, Default)]
struct Account {
    writer_id: WriterId,
    /// In the cuts that this member holds, and in those that have closed.
    held: Progress,
    closed: Progress,
    settled: BatchNumber,
    /// The last of the outcomes that are held, from the first that the writer may lack.
    outcomes: VecDeque<u64>,
    call: Option<(RpcId, Listener)>,
}

impl Account {
    /// The outcomes at these positions, as far as it has them, and the position of the first.
    fn outcomes(&self, from: u64, to: u64) -> (u64, impl Iterator<Item = u64>) {
        let oldest = self.held.outcomes_issued - self.outcomes.len() as u64;
        let first = from.max(oldest);
        let wanted =
            self.outcomes.iter().skip((first - oldest) as usize).take(to.saturating_sub(first) as usize);
        (first, wanted.copied())
    }

    fn answer_if_news(&mut self, shared: &mut Shared) {
        let Progress { batch, outcomes_issued, .. } = self.closed;
        if self.call.is_some_and(|(_, it)| batch > it.closed || outcomes_issued > it.outcomes_taken) {
            self.answer(shared);
        }
    }

    fn answer(&mut self, shared: &mut Shared) {
        let Some((rpc, listener)) = self.call.take() else { return };
        let Progress { batch: closed, outcomes_issued, last_change, .. } = self.closed;
        let (first_outcome, outcomes) = self.outcomes(listener.outcomes_taken, outcomes_issued);
        let (settled, outcomes) = (self.settled, outcomes.collect());
        let news = Acknowledgement { closed, settled, last_change, outcomes_issued, first_outcome, outcomes };
        shared.respond(rpc, &Response::Acknowledged(news));
    }
}

/// The sequencer's memory, from which writers READ.
#[derive(Debug)]
struct Board {
    control: Arc<Region>,
    outcomes: Arc<Region>,
}

/// It lasts for one epoch, which begins with no writer.
#[derive(Debug, Default)]
pub struct Acknowledgements {
    accounts: HashMap<Incarnation, Account>,
    /// By writer id, its holder after the last cut that is held.
    holders: Vec<Option<Incarnation>>,
    /// What the cuts that have yet to settle do to the accounts, and how many of those entries have closed.
    entries: VecDeque<(CutNumber, Incarnation, Progress)>,
    closed_entries: usize,
    /// The last cut that it holds, and the last that it knows to have closed and to have settled.
    held: CutNumber,
    closed: CutNumber,
    settled: CutNumber,
    /// When the calls are to be answered in any case, earliest first. Most have been by then.
    deadlines: VecDeque<(Time, Incarnation, RpcId)>,
    board: Option<Board>,
}

impl Acknowledgements {
    /// Those of an epoch that `began` after this cut.
    pub fn new(began: CutNumber) -> Acknowledgements {
        Acknowledgements { held: began, ..Acknowledgements::default() }
    }

    /// For the sequencer.
    pub fn publish_in(&mut self, control: &Arc<Region>, memory: &Memory) -> io::Result<()> {
        let outcomes = Arc::new(Region::sparse(OUTCOMES_BYTES)?);
        memory.register(OUTCOMES, Arc::clone(&outcomes));
        self.board = Some(Board { control: Arc::clone(control), outcomes });
        Ok(())
    }

    /// To be shown the member's `latest` cut whenever that may be a new one.
    pub fn hold(&mut self, latest: Option<&Cut>) {
        let Some(cut) = latest.filter(|cut| cut.number == self.held.next()) else { return };
        (self.held, self.settled) = (cut.number, self.settled.max(cut.settled));
        let unchanged_since =
            |it: &Event| if let Event::UnchangedSince(cut) = *it { Some(cut) } else { None };
        let last_change = cut.events.iter().find_map(unchanged_since).unwrap_or(cut.number);
        for advance in &cut.advances {
            self.enter(self.holder(advance.writer_id), |Account { held, outcomes, .. }| {
                let untaken = held.outcomes_issued.saturating_sub(advance.outcomes_taken);
                outcomes.drain(..outcomes.len().saturating_sub(untaken as usize));
                if advance.batch > held.batch {
                    (held.batch, held.last_change) = (advance.batch, last_change);
                }
            });
        }
        for event in &cut.events {
            match *event {
                Event::Join(writer_id, writer) => {
                    self.holders.resize(self.holders.len().max(writer_id.index() + 1), None);
                    self.holders[writer_id.index()] = Some(writer);
                    self.accounts.entry(writer).or_default().writer_id = writer_id;
                }
                Event::Evict(writer_id) => {
                    let holder = self.holders.get_mut(writer_id.index()).and_then(Option::take);
                    self.enter(holder, |account| account.held.is_evicted = true);
                }
                Event::Decided(_, writer, ref decided) => self.enter(Some(writer), |account| {
                    account.outcomes.extend(decided.iter().map(|outcome| outcome.to_word()));
                    account.held.outcomes_issued += decided.len() as u64;
                    account.held.last_change = last_change;
                }),
                _ => {}
            }
        }
    }

    fn holder(&self, writer_id: WriterId) -> Option<Incarnation> {
        *self.holders.get(writer_id.index())?
    }

    /// Notes what the last cut does to a writer, if that has an account.
    fn enter(&mut self, writer: Option<Incarnation>, change: impl FnOnce(&mut Account)) {
        if let Some((writer, account)) = writer.and_then(|it| Some((it, self.accounts.get_mut(&it)?))) {
            change(account);
            self.entries.push_back((self.held, writer, account.held));
        }
    }

    /// Takes the sequencer's word that the cuts up to these have closed and have settled.
    pub fn learn(&mut self, closed: CutNumber, settled: CutNumber) {
        (self.closed, self.settled) = (self.closed.max(closed), self.settled.max(settled));
    }

    /// `None` means that the response comes later.
    pub fn listen(&mut self, shared: &mut Shared, rpc: RpcId, listener: Listener) -> Option<Response> {
        let Some(account) = self.accounts.get_mut(&listener.incarnation) else { return Some(no_session()) };
        // Its link has broken, or else that one would still be awaited.
        account.answer(shared);
        account.call = Some((rpc, listener));
        account.answer_if_news(shared);
        self.deadlines.push_back((shared.now + LISTENING_HOLD, listener.incarnation, rpc));
        None
    }

    pub fn drive(&mut self, shared: &mut Shared) {
        let closed = if Rule::R5.holds() { self.closed.max(self.settled) } else { self.held };
        let first = self.closed_entries;
        self.closed_entries = self.entries.partition_point(|it| it.0 <= closed);
        let fresh = Vec::from_iter(self.entries.range(first..self.closed_entries).copied());
        fresh.iter().for_each(|&(_, writer, progress)| self.close(writer, progress));
        while let Some((_, writer, progress)) = self.entries.pop_front_if(|it| it.0 <= self.settled) {
            self.closed_entries -= 1;
            self.settle(writer, progress.batch);
        }
        for (_, writer, progress) in fresh {
            if let Some(account) = self.accounts.get_mut(&writer) {
                account.answer_if_news(shared);
            }
            if progress.is_evicted
                && let Some(Account { call: Some((rpc, _)), .. }) = self.accounts.remove(&writer)
            {
                shared.respond(rpc, &no_session());
            }
        }
        while let Some(&(deadline, writer, rpc)) = self.deadlines.front() {
            let waiting =
                self.accounts.get_mut(&writer).filter(|it| it.call.is_some_and(|call| call.0 == rpc));
            if let Some(account) = waiting {
                if !shared.is_due(deadline) {
                    break;
                }
                account.answer(shared);
            }
            self.deadlines.pop_front();
        }
    }

    /// The board, unless the writer's place there may be another's by now.
    fn board_for(&self, writer: Incarnation, writer_id: WriterId) -> Option<&Board> {
        self.board.as_ref().filter(|_| self.holder(writer_id) == Some(writer))
    }

    fn close(&mut self, writer: Incarnation, progress: Progress) {
        let Some(account) = self.accounts.get_mut(&writer) else { return };
        let (before, writer_id) = (std::mem::replace(&mut account.closed, progress), account.writer_id);
        if let Some(Board { control, outcomes }) = self.board_for(writer, writer_id) {
            let (first, words) =
                self.accounts[&writer].outcomes(before.outcomes_issued, progress.outcomes_issued);
            (first..)
                .zip(words)
                .for_each(|(at, word)| outcomes.store(layout::outcome_offset(writer_id, at), word));
            let words = control::acknowledgement_words(
                progress.batch,
                progress.last_change,
                progress.outcomes_issued,
            );
            control.write_words(control::acknowledgement(writer_id), &words);
        }
    }

    /// D5: the writer may use the places of its batches up to this one again.
    fn settle(&mut self, writer: Incarnation, batch: BatchNumber) {
        let Some(account) = self.accounts.get_mut(&writer) else { return };
        account.settled = batch;
        let writer_id = account.writer_id;
        self.board_for(writer, writer_id)
            .inspect(|board| board.control.store(control::settled(writer_id), batch.0));
    }

    /// Those who still wait.
    pub fn into_callers(self) -> impl Iterator<Item = RpcId> {
        let mut callers = Vec::from_iter(self.accounts.into_values().filter_map(|it| Some(it.call?.0)));
        callers.sort_unstable();
        callers.into_iter()
    }
}

fn no_session() -> Response {
    Response::NotNow("the node knows of no such session".into())
}
