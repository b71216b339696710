//! Ends the updates whose time is up: at their deadlines, when they are interrupted, and after a pause.

use super::Writer;
use super::column::Column;
use super::queue::Queue;
use crate::Time;
use crate::client::context::Shared;
use crate::client::operation::{Failure, Token};
use crate::client::pauses::Pauses;
use crate::timing::{HARMLESS_PAUSE, HEARTBEAT_INTERVAL, READY_AGE_MAX, VIEW_STALE_AFTER};

/// For each column, so much time passes at least between two looks at all deadlines. Otherwise the looks at a deep
/// queue, some of which is always late, would leave no time to send the rest.
const LOOK_INTERVAL_PER_COLUMN: Time = Time::from_nanos(200);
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
        let mut is_in_time = |column: &mut Column| {
            let late = column.terms.deadline <= passed;
            if late {
                column.fail(shared, Failure::TimedOut);
            }
            !late
        };
        self.queues.retain_unsent(&mut is_in_time);
        self.locking.retain(is_in_time);
        self.batches.iter_mut().for_each(|batch| batch.expire(shared, &mut self.queues));
        let forwarded = self.queues.forwarded.values_mut();
        forwarded.filter(|update| update.terms.deadline <= passed).for_each(|update| update.give_up(shared));
        let under_way = self.batches.iter().map(|batch| &batch.decided).chain([&self.locking.updates]);
        let all = self.queues.all().chain(under_way.flat_map(Queue::columns));
        let deadlines = all.filter(|column| !column.terms.overdue).map(|column| column.terms.deadline);
        let (first, count) = deadlines.fold((Time::MAX, 0), |(first, count), it| (first.min(it), count + 1));
        self.next_look = first.max(passed.saturating_add(LOOK_INTERVAL_PER_COLUMN * count));
    }

    /// Lets `visit` change the terms of each column that has holds, is in a batch or is with the combiner.
    fn visit_under_way(&mut self, mut visit: impl FnMut(&mut Column)) {
        for queue in
            self.batches.iter_mut().map(|batch| &mut batch.decided).chain([&mut self.locking.updates])
        {
            queue.retain(|column| {
                visit(column);
                true
            });
        }
        self.queues.forwarded.values_mut().for_each(|update| visit(update));
    }

    /// Ends the `chosen` updates as though their deadlines had passed.
    pub fn interrupt(&mut self, shared: &mut Shared, chosen: impl Fn(Token) -> bool) {
        let is_chosen = |column: &Column, row: usize| chosen(column.rows[row].token);
        self.queues.divide(is_chosen);
        for queue in
            self.batches.iter_mut().map(|batch| &mut batch.decided).chain([&mut self.locking.updates])
        {
            queue.divide(&mut self.queues.boxes, is_chosen);
        }
        let end = |column: &mut Column| {
            if is_chosen(column, column.first()) {
                column.terms.deadline = Time::ZERO;
            }
        };
        self.visit_under_way(end);
        self.queues.retain_unsent(|column| {
            end(column);
            true
        });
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
        self.queues.retain_unsent(|column| {
            let has_lapsed = column.terms.handed_over < moment;
            if has_lapsed {
                column.fail(shared, |_| Failure::Paused);
            }
            !has_lapsed
        });
    }

    /// After a pause, sends nothing more for the updates that were handed over before `moment`.
    pub fn lapse(&mut self, shared: &mut Shared, moment: Time) {
        self.end_unsent(shared, moment);
        let mut is_under_way = false;
        self.visit_under_way(|column| is_under_way |= column.lapse_if_before(moment));
        // If cuts stood still meanwhile, it still has its session. Joining again evicts it either way, and tells
        // it which of them happened.
        self.session = self.session.filter(|_| !is_under_way);
    }
}
