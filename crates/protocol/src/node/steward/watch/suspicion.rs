//! Which members are gone or too slow, and whether this node is slow itself.

use super::survivors::is_spare;
use super::{LAG_LIMIT, PROMPT, SILENCE_LIMIT, Watch, Watched};
use crate::Time;
use crate::ids::NodeId;
use crate::map::{COPIES, Member};
use crate::node::steward::machines;
use std::time::Duration;

/// If more members than this are late, they have some cause in common, and each is judged alone.
const DROPPED_TOGETHER_MAX: usize = 3;
/// One spell of silence adds no more than this, so that a member which comes back is not taken for slow.
const LAG_OF_ONE_SILENCE_MAX: Duration = Duration::from_secs(1);
/// With a slow member, updates take up to this long to get over a change of map.
const RECOVERY: Duration = Duration::from_secs(3);
/// Members whose probes take this long are kept, but make a recovery slow all the same.
const UNHURRIED: Duration = Duration::from_millis(70);
/// A longer gap between two looks was this node's own doing, and counts against nobody.
const OWN_GAP_MAX: Duration = Duration::from_millis(150);

impl Watch {
    /// Charges the time since the last look to the members that owe an answer.
    pub fn time_probes(&mut self, now: Time) {
        let elapsed = (now - self.last_look).min(OWN_GAP_MAX);
        for watched in &mut self.members {
            watched.probe.iter_mut().for_each(|(_, waited)| *waited += elapsed);
            if watched.probe.is_some() || watched.refused.is_some() {
                watched.unheard += elapsed;
            }
            // A probe that hangs after one that failed may yet be answered.
            if watched.probe.is_none() {
                watched.refused.iter_mut().for_each(|refused| *refused += elapsed);
            }
            let lag = match watched.probe {
                Some(_) if watched.unheard > LAG_OF_ONE_SILENCE_MAX => watched.lag,
                Some((_, waited)) if waited > watched.time_allowed() + elapsed => watched.lag + elapsed,
                Some((_, waited)) if waited > watched.time_allowed() => {
                    watched.late_probes += 1;
                    watched.lag + waited
                }
                _ => watched.lag.saturating_sub(elapsed / 3),
            };
            watched.lag = lag.min(LAG_LIMIT + PROMPT);
            watched.late_probes = if lag.is_zero() { 0 } else { watched.late_probes };
            self.has_seen_lag |=
                !lag.is_zero() || watched.probe.is_some_and(|(_, waited)| waited > UNHURRIED);
        }
        // A slow node finds its probes answered when it wakes, and knows itself only by its gaps.
        if elapsed > OWN_GAP_MAX * 2 / 3 {
            (self.has_seen_lag, self.slow_until) = (true, now + SILENCE_LIMIT);
        }
    }

    /// Decides whom to suspect. Lag counts only if it is not the lot of the whole cluster: either most
    /// members are prompt, or the laggard admits it, and as many prompt nodes could go on without it.
    pub fn judge<'a>(&mut self, now: Time, me: NodeId, applicants: impl Iterator<Item = &'a Member>) {
        let late = self.members.iter().filter(|watched| !watched.is_prompt()).count();
        let most_are_prompt = self.members.len() > 2 * late;
        let mut prompt: Vec<_> =
            applicants.filter(|applicant| self.map.index_of(applicant.id).is_none()).collect();
        let members = self.members.iter().zip(&self.map.members);
        prompt.extend(
            members
                .filter(|(watched, _)| watched.is_prompt() && !watched.is_gone())
                .map(|(_, member)| member),
        );
        // A member that goes along cannot also be one of those that go on.
        let would_go_along = |member: &Member| {
            self.map.index_of(member.id).is_some_and(|member| self.members[member.index()].keeps_being_late())
        };
        let steady_would_do =
            machines(prompt.iter().copied().filter(|member| !would_go_along(member))) >= COPIES;
        let prompt_would_do = now >= self.slow_until && prompt.len() >= late && machines(prompt) >= COPIES;
        let is_replaceable = |watched: &Watched| prompt_would_do && watched.admits_slowness();
        let must_go =
            |watched: &Watched| watched.lag >= LAG_LIMIT && (most_are_prompt || is_replaceable(watched));
        // Each change of map starts the updates again, so slow members leave together if they can.
        let stragglers =
            self.members.iter().filter(|watched| !watched.is_prompt() || watched.keeps_being_late());
        let others_go_along = steady_would_do
            && stragglers.count() <= DROPPED_TOGETHER_MAX
            && self.members.iter().any(|watched| must_go(watched) && !watched.is_gone());
        let mut kept: Vec<_> = self.members.iter().map(|watched| !watched.is_gone()).collect();
        for (index, (watched, member)) in self.members.iter_mut().zip(&self.map.members).enumerate() {
            let goes_along = others_go_along && watched.keeps_being_late() && is_replaceable(watched);
            // A slow member with the last copy of a shard must stay.
            let is_too_slow = (must_go(watched) || goes_along) && is_spare(&self.map, &kept, index);
            let suspected = member.id != me && (watched.is_gone() || is_too_slow);
            kept[index] = !suspected;
            if !std::mem::replace(&mut watched.suspected, suspected) && suspected {
                let Watched { unheard, refused, lag, .. } = watched;
                tracing::info!(member = %member.address, ?unheard, ?refused, ?lag, "suspecting a member");
            }
        }
    }

    /// Whether a member has been slow, so that updates which began again at `restart`, or when this map opened,
    /// may still be under way. Another change would make them start once more.
    pub fn is_recovering(&self, restart: Option<Time>, now: Time) -> bool {
        self.has_seen_lag && now < restart.unwrap_or(self.began) + RECOVERY && self.map.takes_updates()
    }

    /// Whether a member on another machine is too slow to keep, though there are too few for a majority to say so.
    pub fn has_laggard_elsewhere(&self, me: &Member) -> bool {
        let mut members = self.members.iter().zip(&self.map.members);
        self.map.index_of(me.id).is_some_and(|me| self.members[me.index()].is_prompt())
            && members.any(|(watched, member)| member.machine != me.machine && watched.lag >= LAG_LIMIT)
    }

    /// A node that is short of a core sees gaps in its own time. One with a slow network finds all others late.
    pub fn finds_itself_slow(&self, me: NodeId) -> bool {
        let mut members = self.members.iter().zip(&self.map.members);
        self.last_look < self.slow_until
            || members.all(|(watched, member)| member.id == me || !watched.is_prompt())
    }
}
