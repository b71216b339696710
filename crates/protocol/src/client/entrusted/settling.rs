//! How entrusted updates end: by the steward's word, at their deadlines, or by the outcome of the steward's session.

use super::Entrusted;
use super::parcel::{Sent, Standing};
use super::recall::{Account, Recall};
use crate::Time;
use crate::client::context::{Shared, View};
use crate::client::operation::{Done, Failure, Token};
use crate::model::bounded::Guard;
use crate::model::ids::{Incarnation, RequestId};
use crate::model::update::Outcome;
use crate::timing::{PATIENCE, RETRY_INTERVAL_MAX, VIEW_STALE_AFTER};
use crate::wire::steward::{Row, ToSteward, ToWorker, Way};
use crate::wire::tags::Label;
use farline_verbs::rules::Rule;
use farline_verbs::{Fault, Outbox};
use std::collections::BTreeMap;

/// What has become of an update.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Decided(Outcome),
    /// It has not happened, and the steward can no longer make it.
    Void,
    /// There is no way left to learn.
    Forgotten,
}

impl Entrusted {
    pub fn on_message(&mut self, shared: &mut Shared, heading: ToWorker, tail: &[u64]) {
        match heading {
            ToWorker::Status(status) => self.offer.unread = Some(status),
            ToWorker::InBatch(batch) => {
                tail.iter().for_each(|&row| self.notice(row, Way::InBatch(batch, Row::guard_in(row))))
            }
            ToWorker::Forwarded => {
                for &[row, id] in tail.as_chunks().0 {
                    self.notice(row, Way::Forwarded(RequestId(id as u32)));
                }
            }
            ToWorker::Over(seen) => {
                shared.see(seen);
                for (row, outcome) in tail.iter().map(|&word| Row::from_word(word)) {
                    self.end(shared, row, outcome.map_or(Fate::Void, Fate::Decided));
                }
            }
            _ => {}
        }
    }

    #[inline]
    fn notice(&mut self, word: u64, way: Way) {
        let (Row { parcel, index }, _) = Row::from_word(word);
        if let Some(row) = self.sent.get_mut(&parcel).and_then(|sent| sent.rows.get_mut(usize::from(index))) {
            row.way = Some(way);
        }
    }

    #[inline]
    fn end(&mut self, shared: &mut Shared, row: Row, fate: Fate) {
        let (index, Some(sent)) = (usize::from(row.index), self.sent.get_mut(&row.parcel)) else { return };
        let Some(standing) = sent.rows.get_mut(index).filter(|standing| !standing.is_over) else { return };
        let token = sent.parcel.tokens[index];
        match (fate, standing.is_overdue) {
            (Fate::Decided(outcome), false) => shared.done.push_back(Done::Update(token, Ok(outcome))),
            (Fate::Decided(outcome), true) => shared.done.push_back(Done::Late(token, Some(outcome))),
            (Fate::Void, false) => sent.parcel.copy_row(index, &mut self.handed_back),
            (Fate::Void, true) => shared.done.push_back(Done::Late(token, None)),
            (Fate::Forgotten, false) => {
                let why = "this client was away for so long that the cluster has forgotten it";
                shared.done.push_back(Done::Update(token, Err(Failure::Unknown(why.into()))))
            }
            (Fate::Forgotten, true) => {}
        }
        (standing.is_over, sent.left, self.updates) = (true, sent.left - 1, self.updates - 1);
        if sent.left == 0 {
            self.steps -= sent.parcel.operands.len();
            self.sent.remove(&row.parcel);
        }
    }

    /// Each row that is not over.
    fn open_rows(&self) -> impl Iterator<Item = (Row, &Sent, Standing)> {
        self.sent.iter().flat_map(|(&parcel, sent)| {
            let rows = (0..=u16::MAX).zip(&sent.rows).filter(|(_, standing)| !standing.is_over);
            rows.map(move |(index, &standing)| (Row { parcel, index }, sent, standing))
        })
    }

    /// The pipe has been read to its end. S2: what the steward has not told of can never happen.
    pub fn on_closed(&mut self, shared: &mut Shared) {
        let untold = Vec::from_iter(self.open_rows().filter(|it| it.2.way.is_none()).map(|it| it.0));
        untold.into_iter().for_each(|row| self.end(shared, row, Fate::Void));
        self.offer.end();
        self.stop_waiting();
    }

    /// Has the session of the oldest updates recalled in the next turn.
    pub fn stop_waiting(&mut self) {
        self.silence = PATIENCE;
    }

    /// Whether the session of some updates is over, so that the worker had better join while it waits to hear of them.
    pub fn expects_some_back(&self) -> bool {
        self.sent.values().next().is_some_and(|sent| Some(sent.session) != self.offer.session())
    }

    /// Whether the caller has been told of some update that its outcome is unknown, and that is not known yet.
    pub fn has_overdue(&self) -> bool {
        self.open_rows().any(|(.., standing)| standing.is_overdue)
    }

    /// Ends the `chosen` updates, as their deadlines do. Each comes with its own.
    pub fn expire(&mut self, shared: &mut Shared, chosen: impl Fn(Option<Token>, Time) -> bool) {
        for parcel in self.unsent.extract_if(.., |parcel| chosen(None, parcel.time.end)) {
            self.updates -= parcel.tokens.len();
            self.steps -= parcel.operands.len();
            self.handed_back.push(parcel);
        }
        for (&number, sent) in self.sent.iter_mut().filter(|(_, sent)| chosen(None, sent.parcel.time.end)) {
            let (deadline, mut has_any) = (sent.parcel.time.end, false);
            for (row, &token) in sent.rows.iter_mut().zip(&sent.parcel.tokens) {
                if !row.is_over && !row.is_overdue && chosen(Some(token), deadline) {
                    (row.is_overdue, has_any) = (true, true);
                    shared.done.push_back(Done::Update(token, Err(Failure::Unknown(shared.trouble.clone()))));
                }
            }
            if has_any && self.pipe.is_open {
                self.pipe.mail.push(&ToSteward::Withdraw(number));
            }
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        self.recall.iter_mut().for_each(|recall| recall.on_response(shared, label, result.clone()));
    }

    /// Recalls a session that has shown no life for as long as the sequencer itself would wait. The pipe must have been read
    /// since the last response came.
    pub fn watch(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        // A pause of the worker's own is not held against the steward, which other workers need.
        let ran = (shared.now - std::mem::replace(&mut self.last_turn, shared.now)).min(RETRY_INTERVAL_MAX);
        if let Some((session, account)) =
            self.recall.as_mut().and_then(|it| Some((it.session, it.account.take()?)))
        {
            self.settle(shared, session, account);
        }
        let oldest = self.sent.values().map(|sent| sent.session).min();
        if self.recall.take_if(|recall| Some(recall.session) != oldest).is_some() || oldest.is_none() {
            self.silence = Time::ZERO;
        }
        let Some(session) = oldest else { return };
        self.silence += ran;
        if self.silence >= VIEW_STALE_AFTER && self.recall.is_none() {
            shared.is_view_stale = true;
            shared.trouble = "the node on this machine has not said what became of some updates".into();
        }
        if self.silence >= PATIENCE || !self.pipe.is_open {
            self.offer.recalled = self.offer.recalled.max(oldest);
            if !Rule::S4.holds() {
                return self.settle(
                    shared,
                    session,
                    Account { outcome: Some(Default::default()), may_acknowledge: true },
                );
            }
            self.recall.get_or_insert(Recall::new(session, shared.now)).ask(shared, view, outbox);
        }
    }

    /// S4: ends the updates of a session that has been evicted.
    fn settle(&mut self, shared: &mut Shared, session: Incarnation, account: Account) {
        let answers = account.outcome.iter().flat_map(|outcome| &outcome.outcomes);
        let answers =
            BTreeMap::from_iter(answers.filter_map(|it| Some((it.request_id, it.answer.outcome()?))));
        let fate = |way: Option<Way>, bounds: &[usize]| match (way, &account.outcome) {
            (None, _) => Fate::Void,
            (Some(_), None) => Fate::Forgotten,
            (Some(Way::InBatch(batch, _)), Some(it)) if batch > it.last_batch => Fate::Void,
            (Some(Way::InBatch(_, Guard::NONE)), Some(_)) => Fate::Decided(Outcome::Committed),
            (Some(Way::InBatch(batch, guard)), Some(it)) => {
                it.rulings.iter().find(|ruling| ruling.batch == batch).map_or(Fate::Forgotten, |ruling| {
                    let bound = ruling.refusals.false_bound(guard, bounds.len());
                    Fate::Decided(
                        bound.map_or(Outcome::Committed, |it| Outcome::Refused { condition: bounds[it] }),
                    )
                })
            }
            (Some(Way::Forwarded(id)), Some(_)) => {
                answers.get(&id).map_or(Fate::Void, |&it| Fate::Decided(it))
            }
        };
        let rows = self.open_rows().filter(|(_, sent, _)| sent.session == session);
        let fates = Vec::from_iter(
            rows.map(|(row, sent, standing)| (row, fate(standing.way, &sent.parcel.form.bounded().bounds))),
        );
        if account.may_acknowledge || fates.iter().all(|&(_, fate)| fate == Fate::Void) {
            account.outcome.iter().for_each(|outcome| shared.see(outcome.last_change));
            shared.counters.evictions += u64::from(!fates.is_empty());
            fates.into_iter().for_each(|(row, fate)| self.end(shared, row, fate));
        }
    }
}
