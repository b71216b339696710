//! Ends the updates whose time is up: at their deadlines, when they are interrupted, and after a pause.

use super::Writer;
use super::batch::Batch;
use super::queues::Queues;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Failure, Token};
use crate::timing::VIEW_STALE_AFTER;

impl Writer {
    pub fn expire(&mut self, shared: &mut Shared) {
        let (now, passed) = (shared.now, shared.passed);
        shared.is_view_stale |=
            self.batches.front().is_some_and(|batch| now > batch.started + VIEW_STALE_AFTER);
        shared.is_view_stale |= self.joining.is_some() && now > self.next_join + VIEW_STALE_AFTER;
        let awaits_news = !self.queues.forwarded.is_empty() || self.awaits_settling();
        shared.is_view_stale |= awaits_news && self.acknowledgements.is_stalled(now);
        self.queues.retain_unsent(|pending| {
            let late = pending.deadline <= passed;
            if late {
                pending.fail(shared, Failure::TimedOut);
            }
            !late
        });
        self.batches.iter_mut().for_each(|batch| batch.expire(shared));
        self.queues
            .forwarded
            .values_mut()
            .filter(|pending| pending.deadline <= passed)
            .for_each(|pending| pending.give_up(shared));
    }

    /// Ends the `chosen` updates as though their deadlines had passed.
    pub fn interrupt(&mut self, shared: &mut Shared, chosen: impl Fn(Token) -> bool) {
        let Queues { waiting, overflow, parked, forwarded, .. } = &mut self.queues;
        let unsent = waiting.iter_mut().chain(overflow).chain(parked);
        let all =
            unsent.chain(forwarded.values_mut()).chain(self.batches.iter_mut().flat_map(Batch::pending));
        all.filter(|pending| chosen(pending.token)).for_each(|pending| pending.deadline = Time::ZERO);
        shared.passed = Time::ZERO;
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
        let batched = self.batches.iter_mut().flat_map(Batch::pending);
        for pending in batched.chain(self.queues.forwarded.values_mut()) {
            is_under_way |= pending.lapse_if_before(moment);
        }
        // If cuts stood still meanwhile, it still has its session. Joining again evicts it either way, and tells
        // it which of them happened.
        self.session = self.session.filter(|_| !is_under_way);
    }
}
