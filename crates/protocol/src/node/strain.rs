//! What the sequencer makes of slow cuts and of a long log. Both are signs of overload, which a new map only makes worse.
//!
//! A change of map throws away the updates that are under way. The burst with which they start again makes the next
//! member late, and so on. To replace a member costs more still, since all its shards are copied.

use crate::Time;
use crate::timing::{
    CUTS_TO_SETTLE, LAG_IN_A_CROWD_MAX, LOST_AFTER, SETTLING_MAX, SILENCE_LIMIT, SLOW_CUT,
    STALL_IN_A_CROWD_MAX,
};
use std::time::Duration;

/// With more of its budget for the log used on any member, the member that is furthest behind may be replaced.
pub const LOG_PERCENT_OF_THE_HOPELESS: u64 = 50;

/// The writers join in an epoch's second cut.
const CUTS_TO_JOIN: u32 = 2;

/// It is of one epoch, and outlasts the seal, since the next map is drawn by it.
#[derive(Debug, Default)]
pub struct Strain {
    /// When the change of map ended. The first map has thrown no work away.
    changed_at: Option<Time>,
    /// When this node was first sealed for the next.
    sealed_at: Option<Time>,
    /// From when on the writers have waited too long for the epoch's first cuts, and how many have settled.
    writers_due_at: Time,
    cuts_settled: u32,
    is_held_up: bool,
    /// When the open cut was made.
    cut_made_at: Option<Time>,
    longest_cut: Duration,
    last_cut: Duration,
    /// When a cut was last slow, or all logs were short.
    excused_at: Time,
    /// When a cut was last slow.
    slow_at: Option<Time>,
    /// When no log was last full.
    had_room_at: Time,
    /// How much longer a cut may take for the slowest active member, and still be getting on.
    pub leeway: Duration,
    /// Whether a long log has outlasted what overload explains, so that even a member that responds is replaced for it.
    pub is_log_overdue: bool,
}

impl Strain {
    /// That of the next epoch, which begins `now`.
    pub fn next(&self, now: Time, is_change: bool) -> Strain {
        let changed_at = is_change.then_some(now);
        let writers_due_at =
            (self.sealed_at.unwrap_or(now) + LAG_IN_A_CROWD_MAX).max(now + STALL_IN_A_CROWD_MAX);
        Strain { changed_at, writers_due_at, excused_at: now, had_room_at: now, ..Strain::default() }
    }

    pub fn note_seal(&mut self, now: Time) {
        self.sealed_at.get_or_insert(now);
    }

    pub fn note_cut_settled(&mut self) {
        self.cuts_settled = self.cuts_settled.saturating_add(1);
    }

    /// Whether the writers of a crowd have stood still since the seal for as long as a member may lag. The change, the first cut
    /// and the cut with their joins each wait for every member, and a slow one must not have that time for each.
    pub fn are_writers_overdue(&self, now: Time) -> bool {
        self.cuts_settled < CUTS_TO_JOIN
            && self
                .changed_at
                .is_some_and(|changed| (self.writers_due_at..changed + SETTLING_MAX).contains(&now))
    }

    /// A member holds the writers up, so the next map is not to wait for them.
    pub fn give_up_settling(&mut self) {
        self.is_held_up = true;
    }

    pub fn note_cut_made(&mut self, now: Time) {
        self.cut_made_at = Some(now);
    }

    pub fn note_cut_closed(&mut self, now: Time) {
        let took = self.cut_made_at.take().map_or(Duration::ZERO, |made| now - made);
        self.last_cut = took;
        self.longest_cut = self.longest_cut.max(took);
        if took >= SLOW_CUT {
            (self.excused_at, self.slow_at) = (now, Some(now));
        }
    }

    /// Takes the most that any member has used of its budget. While a log is full, updates wait, and a member that was
    /// only overloaded soon makes room.
    pub fn note_log(&mut self, now: Time, percent: u64) {
        if percent < LOG_PERCENT_OF_THE_HOPELESS {
            self.excused_at = now;
        }
        if percent < 100 {
            self.had_room_at = now;
        }
        // A member that trails slows no cut. If those were slow as the log filled, it still has reads to work off.
        let was_overloaded = self.slow_at.is_some_and(|slow| slow + SILENCE_LIMIT > self.had_room_at);
        let patience = if was_overloaded { 2 * SILENCE_LIMIT } else { SILENCE_LIMIT };
        self.is_log_overdue = now >= self.excused_at + LOST_AFTER || now >= self.had_room_at + patience;
    }

    /// Whether the open cut is slow, or the last one was.
    pub fn are_cuts_slow(&self, now: Time) -> bool {
        self.last_cut >= SLOW_CUT || self.cut_made_at.is_some_and(|made| now >= made + SLOW_CUT)
    }

    /// Whether the writers may still be redoing what the last change of map threw away, and are getting on with it.
    pub fn is_settling(&self, now: Time) -> bool {
        let open = self.cut_made_at.map_or(Duration::ZERO, |made| now - made);
        let needed = (CUTS_TO_SETTLE * self.longest_cut.max(open)).min(SETTLING_MAX);
        let is_held_up = self.is_held_up && self.cuts_settled < CUTS_TO_JOIN;
        !is_held_up
            && self.changed_at.is_some_and(|changed| now < changed + needed)
            && open < SILENCE_LIMIT + self.leeway
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_log_is_borne_for_longer_if_cuts_were_slow_as_it_filled() {
        for (cut_ms, patience_ms) in [(5, 1000), (200, 2000)] {
            let (mut strain, at) = (Strain::default(), Time::from_millis);
            strain.note_cut_made(at(0));
            strain.note_cut_closed(at(cut_ms));
            strain.note_log(at(300), 10);
            for (full_ms, is_overdue) in [(patience_ms - 1, false), (patience_ms, true)] {
                strain.note_log(at(300 + full_ms), 100);
                assert_eq!(strain.is_log_overdue, is_overdue);
            }
        }
    }
}
