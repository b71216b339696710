//! Ends the updates whose time is up: at their deadlines, when they are interrupted, and after a pause.

use super::Writer;
use super::batch::Batch;
use super::pending::{Boxed, Pending};
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Failure, Token};
use crate::timing::VIEW_STALE_AFTER;

/// For each update, so much time passes at least between two looks at all deadlines. Otherwise the looks at a deep
/// queue, some of which is always late, would leave no time to send the rest.
const LOOK_INTERVAL_PER_UPDATE: Time = Time::from_nanos(200);

impl Writer {
    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed) = (shared.now, shared.passed);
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

    /// After a long pause, sends nothing more for the updates that were handed over before `moment`.
    pub fn lapse(&mut self, shared: &mut Shared, moment: Time) {
        self.queues.retain_unsent(|pending| {
            let has_lapsed = pending.handed_over < moment;
            if has_lapsed {
                pending.fail(shared, |_| Failure::Paused);
            }
            !has_lapsed
        });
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
