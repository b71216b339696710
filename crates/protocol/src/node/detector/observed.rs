//! What a monitor knows and makes of one other node.

use super::pace::Pace;
use super::rounds::Probed;
use crate::Time;
use crate::map::{Map, Member};
use crate::node::knocks::KNOCKS_RENEWED_AFTER;
use crate::timing::{DELAY_LIMIT, DELAY_MEMORY, PROBATION, PROBATION_AFTER_RELAPSE, RELAPSE_IN_A_CROWD};
use crate::wire::message::Status;
use std::time::Duration;

/// What this node makes of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Prompt,
    /// It has lately kept this node waiting, as others have not.
    Late,
    /// It does not respond at all.
    Silent,
    /// Another process responds at its address.
    Ended,
}

/// A node's mean response time over the last ten seconds or so.
#[derive(Clone, Copy, Debug, Default)]
pub struct Mean {
    time: Duration,
    responses: u32,
}

impl Mean {
    const RESPONSES_MIN: u32 = 24;
    const RESPONSES_MAX: u32 = 128;

    /// One long pause says little of the next ten seconds.
    pub(super) fn note(&mut self, took: Duration) {
        self.responses = (self.responses + 1).min(Mean::RESPONSES_MAX);
        self.time = (self.time * (self.responses - 1) + took.min(DELAY_LIMIT / 2)) / self.responses;
    }

    /// The same after however few responses.
    pub fn so_far(&self) -> Option<Duration> {
        (self.responses > 0).then_some(self.time)
    }

    pub fn get(&self) -> Option<Duration> {
        (self.responses >= Mean::RESPONSES_MIN).then_some(self.time)
    }
}

/// A member or an applicant.
#[derive(Debug)]
pub struct Observed {
    /// As it last described itself.
    pub member: Member,
    /// What it last said, under any map.
    pub status: Option<Status>,
    /// When the probe was sent that this answered, and the last probe, by the clock that counts this node's stops.
    pub status_asked_at: Time,
    pub(super) asked_at: Time,
    /// How long that answer took, by the same clock.
    pub(super) trip: Duration,
    pub verdict: Verdict,
    /// Whether the other process that last responded at its address [proves](Member::succeeds) that it has ended.
    pub is_succeeded: bool,
    /// Whether it seems gone for good, so that its shards should be copied.
    pub is_lost: bool,
    /// Whether it takes no new links, so that no new client can reach it.
    pub is_shut: bool,
    /// Whether it is late, but gets on with the cuts, and the others lack the room to do without it.
    pub is_needed_for_room: bool,
    /// Whether it is silent, but for no longer than its last responses lead one to expect.
    pub(super) is_only_slow: bool,
    pub response_time: Duration,
    pub mean: Mean,
    pub pace: Pace,
    /// Whether its last response showed an older map, and it has not been told of this one since.
    pub needs_news: bool,
    /// When it was last late, or stopped being active.
    pub(super) late_at: Option<Time>,
    /// When it may be active again, while it is not.
    pub(super) probation_ends: Time,
    /// Whether it had said nothing under the last map in which it trailed and kept its shards.
    pub was_replaced_unheard: bool,
    /// When it last stopped trailing.
    pub(super) returned_at: Option<Time>,
    /// When a client on this node's machine last said that it cannot reach it.
    pub(super) complained_of_at: Option<Time>,
    /// When it last seemed to have stopped. What others say of it may be from then.
    pub(super) stalled_at: Option<Time>,
    /// Whether it has been late again since it had served its probation.
    pub(super) has_failed_again: bool,
    /// When it was last found silent.
    pub(super) silent_at: Option<Time>,
    pub(super) probe: Option<u32>,
    pub(super) probed: Probed,
    /// Whether nothing listened at its address when it was last probed.
    pub(super) is_refusing: bool,
}

impl Observed {
    pub(super) fn new(member: Member) -> Observed {
        Observed {
            member,
            status: None,
            status_asked_at: Time::ZERO,
            asked_at: Time::ZERO,
            trip: Duration::ZERO,
            verdict: Verdict::Prompt,
            is_succeeded: false,
            is_lost: false,
            is_shut: false,
            is_needed_for_room: false,
            is_only_slow: false,
            response_time: Duration::ZERO,
            mean: Mean::default(),
            pace: Pace::default(),
            needs_news: false,
            late_at: None,
            probation_ends: Time::ZERO,
            was_replaced_unheard: false,
            returned_at: None,
            complained_of_at: None,
            stalled_at: None,
            has_failed_again: false,
            silent_at: None,
            probe: None,
            probed: Probed::default(),
            is_refusing: false,
        }
    }

    /// Whether another process is at its address, or none. Only the first can be proof.
    pub fn seems_to_have_ended(&self) -> bool {
        self.verdict == Verdict::Ended || self.is_refusing
    }

    /// Whether no response is to be expected of it. One whose responses all take over a second is silent between any
    /// two of them, and a change of map that needs it must not begin again each time.
    pub fn is_missing(&self) -> bool {
        self.verdict == Verdict::Ended || (self.verdict == Verdict::Silent && !self.is_only_slow)
    }

    pub fn is_starved(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.is_starved)
    }

    pub(super) fn is_complained_of(&self, now: Time) -> bool {
        self.complained_of_at.is_some_and(|moment| now < moment + PROBATION)
    }

    /// The verdict on a node that is steadily a little slow comes and goes, and this does not.
    pub fn has_lately_been_late(&self, now: Time) -> bool {
        self.late_at.is_some_and(|moment| now < moment + DELAY_MEMORY)
    }

    /// Whether it is silent, or was so lately that what others say of new links to it may be from then.
    pub fn has_lately_been_silent(&self, now: Time) -> bool {
        self.silent_at.is_some_and(|moment| now < moment + KNOCKS_RENEWED_AFTER)
    }

    pub fn has_lately_stalled(&self, now: Time) -> bool {
        self.stalled_at.is_some_and(|moment| now < moment + PROBATION)
    }

    /// A machine that is slow only under load looks prompt while it trails. The only test is to let it come back, which
    /// costs the others about a second, so after one such failure it is tried seldom.
    pub(super) fn begin_probation(&mut self, now: Time, map: &Map, has_relapsed: bool) {
        (self.late_at, self.has_failed_again) = (Some(now), false);
        // Where the others go round a slow member, they gain less by its absence.
        let after_relapse =
            if map.crowd() > 0 && !map.may_lag() { RELAPSE_IN_A_CROWD } else { PROBATION_AFTER_RELAPSE };
        self.probation_ends = now + if has_relapsed { after_relapse } else { PROBATION };
    }

    /// A node on probation is held to a limit that any machine passes now and then. So one finding puts the end off
    /// only a little, and it takes a run of them to keep a node out. One that keeps failing just as it is called back is held to
    /// the same as one that has relapsed, since each call costs a change of map.
    pub(super) fn find_late(&mut self, now: Time, has_relapsed: bool) {
        self.late_at = Some(now);
        self.has_failed_again |= now >= self.probation_ends;
        let latest = now + if has_relapsed || self.has_failed_again { DELAY_MEMORY } else { PROBATION };
        self.probation_ends = self.probation_ends.max(latest.min(self.probation_ends + PROBATION));
    }
}
