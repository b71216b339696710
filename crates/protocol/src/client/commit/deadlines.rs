//! Ends the updates whose time is up: at their deadlines, when they are interrupted, and after a pause.

use super::Writer;
use super::batch::Batch;
use super::pending::{Boxed, Pending};
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Failure, Token};
use crate::client::pauses::Pauses;
use crate::timing::{HARMLESS_PAUSE, HEARTBEAT_INTERVAL, READY_AGE_MAX, VIEW_STALE_AFTER};

/// For each update, so much time passes at least between two looks at all deadlines. Otherwise the looks at a deep
/// queue, some of which is always late, would leave no time to send the rest.
const LOOK_INTERVAL_PER_UPDATE: Time = Time::from_nanos(200);
/// From its first lock to its report, an update seldom takes longer than so many usual commits.
const COMMITS_TO_FINISH: u32 = 3;

impl Writer {
    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed) = (shared.now, shared.passed);
        self.busy_since = if self.is_idle() { now } else { self.busy_since };
        let sent =
            self.batches.front().map(|batch| batch.started).into_iter().chain(self.locking.oldest_sent());
        sent.min().into_iter().for_each(|sent| shared.note_wait(sent));
        shared.is_view_stale |= self.joining.is_some() && now > self.next_join + VIEW_STALE_AFTER;
        let awaits_news = !self.queues.forwarded.is_empty() || self.awaits_settling();
        shared.is_view_stale |= awaits_news && self.acknowledgements.is_stalled(now);
        if passed < self.next_look {
            return;
        }
        let mut is_in_time = |pending: &Pending| {
            let late = pending.deadline <= passed;
            if late {
                pending.fail(shared, Failure::TimedOut);
            }
            !late
        };
        self.queues.retain_unsent(&mut is_in_time);
        self.locking.retain(|pending| is_in_time(pending));
        self.batches.iter_mut().for_each(|batch| batch.expire(shared));
        self.queues
            .forwarded
            .values_mut()
            .filter(|pending| pending.deadline <= passed)
            .for_each(|pending| pending.give_up(shared));
        let deadlines = self.all_pending().filter(|pending| !pending.overdue).map(|pending| pending.deadline);
        let (first, count) = deadlines.fold((Time::MAX, 0), |(first, count), it| (first.min(it), count + 1));
        self.next_look = first.max(passed.saturating_add(LOOK_INTERVAL_PER_UPDATE * count));
    }

    fn all_pending(&mut self) -> impl Iterator<Item = &mut Boxed> {
        let batched = self.batches.iter_mut().flat_map(Batch::pending);
        self.queues.all().chain(&mut self.locking.updates).chain(batched)
    }

    /// Ends the `chosen` updates as though their deadlines had passed.
    pub fn interrupt(&mut self, shared: &mut Shared, chosen: impl Fn(Token) -> bool) {
        self.all_pending()
            .filter(|pending| chosen(pending.token))
            .for_each(|pending| pending.deadline = Time::ZERO);
        (shared.passed, self.next_look) = (Time::ZERO, Time::ZERO);
        self.expire(shared);
    }

    /// Ends the unsent updates that would lapse on their way. A ready line has one date for all its batches, so each of
    /// those would have the younger ones evicted with it, and in a long queue the next would then be as old.
    pub fn end_hopeless(&mut self, shared: &mut Shared, pauses: &Pauses) {
        // A line's reading of the sequencer's clock may be a heartbeat old.
        let needed = HEARTBEAT_INTERVAL + COMMITS_TO_FINISH * self.usual_commit.get();
        let moment = pauses.lapsed_before(shared.now + needed.min(READY_AGE_MAX - HARMLESS_PAUSE));
        if self.session.is_some() && !self.batches.is_empty() && moment > self.hopeless_before {
            self.hopeless_before = moment;
            self.end_unsent(shared, moment);
        }
    }

    fn end_unsent(&mut self, shared: &mut Shared, moment: Time) {
        if moment <= self.busy_since {
            return;
        }
        self.queues.retain_unsent(|pending| {
            let has_lapsed = pending.handed_over < moment;
            if has_lapsed {
                pending.fail(shared, |_| Failure::Paused);
            }
            !has_lapsed
        });
    }

    /// After a pause, sends nothing more for the updates that were handed over before `moment`.
    pub fn lapse(&mut self, shared: &mut Shared, moment: Time) {
        self.end_unsent(shared, moment);
        let mut is_under_way = false;
        let batched = self.batches.iter_mut().flat_map(Batch::pending).chain(&mut self.locking.updates);
        for pending in batched.chain(self.queues.forwarded.values_mut()) {
            is_under_way |= pending.lapse_if_before(moment);
        }
        // If cuts stood still meanwhile, it still has its session. Joining again evicts it either way, and tells
        // it which of them happened.
        self.session = self.session.filter(|_| !is_under_way);
    }
}
