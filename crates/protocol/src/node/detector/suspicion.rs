//! Which members are gone or too slow, and whether this node is slow itself.

use super::survivors::is_spare;
use super::{FailureDetector, Watched};
use crate::Time;
use crate::map::{COPIES, Member, machines};
use crate::model::ids::NodeId;
use crate::timing::{
    CONDEMNATION, CRAWLING_GAP, GAP_MEMORY, LAG_LIMIT, LAG_OF_ONE_SILENCE_MAX, NOTABLE_GAP,
    ON_TIME_TO_RECOVER, OWN_GAP_MAX, PROMPT, RECOVERY, SILENCE_LIMIT, TURN_OF_READS, UNHURRIED,
};
use std::time::Duration;

/// If more members than this are late, they have some cause in common, and each is judged alone.
const DROPPED_TOGETHER_MAX: usize = 3;

impl Watched {
    /// Counts `elapsed` against it if it owes an answer, and otherwise wears its lag off.
    fn charge(&mut self, elapsed: Duration) {
        self.probe.iter_mut().for_each(|(_, waited)| *waited += elapsed);
        if self.probe.is_some() || self.refused.is_some() {
            self.unheard += elapsed;
        }
        // A probe that hangs after one that failed may yet be answered.
        if self.probe.is_none() {
            self.refused.iter_mut().for_each(|refused| *refused += elapsed);
        }
        self.on_time =
            if self.unheard > self.time_allowed() { Duration::ZERO } else { self.on_time + elapsed };
        let lag = match self.probe {
            Some(_) if self.unheard > LAG_OF_ONE_SILENCE_MAX => self.lag,
            Some(_) if self.is_late => self.lag + elapsed,
            // The probe has just become late, so all its time so far counts.
            Some((_, waited)) if waited > self.time_allowed() => {
                (self.is_late, self.late_probes) = (true, self.late_probes + 1);
                self.lag + waited
            }
            _ => self.lag.saturating_sub(elapsed / 3),
        };
        self.lag = lag.min(LAG_LIMIT + PROMPT);
        self.late_probes = if lag.is_zero() { 0 } else { self.late_probes };
    }

    fn slows_a_recovery(&self) -> bool {
        !self.lag.is_zero() || self.probe.is_some_and(|(_, waited)| waited > UNHURRIED)
    }
}

/// Who could go on without the slow members. Lag counts only if it is not the lot of the whole cluster.
#[derive(Clone, Copy, Debug)]
struct Rest {
    most_are_prompt: bool,
    /// Whether the prompt members and applicants are on three machines, and outweigh the late members.
    prompt_would_do: bool,
    /// Whether few members are late at all, and three machines are left without them, so that they might all go.
    steady_would_do: bool,
}

impl Rest {
    fn can_replace(self, watched: &Watched) -> bool {
        self.prompt_would_do && watched.admits_slowness()
    }

    fn cannot_keep(self, watched: &Watched) -> bool {
        watched.lag >= LAG_LIMIT && (self.most_are_prompt || self.can_replace(watched))
    }
}

/// Two whole machines may fail, however many nodes they have. Beyond that, machines only settle a near tie:
/// in a busy cluster with many nodes on each, one prompt node a machine would otherwise drop all the rest.
fn outweigh(prompt: &[&Member], late: &[&Member]) -> bool {
    let (ours, theirs) = (machines(prompt.iter().copied()), machines(late.iter().copied()));
    let are_apart = machines(prompt.iter().chain(late).copied()) == ours + theirs;
    (theirs < COPIES && are_apart) || prompt.len() + usize::from(ours >= theirs) >= late.len()
}

impl FailureDetector {
    /// Charges the time since the last look to the members that owe an answer.
    pub fn time_probes(&mut self, now: Time, me: NodeId) {
        let elapsed = (now - self.last_poll).min(OWN_GAP_MAX);
        self.note_overwork(me);
        for watched in &mut self.members {
            watched.charge(elapsed);
            self.has_seen_lag |= watched.slows_a_recovery();
            if (watched.keeps_being_late() || watched.was_slow) && watched.unheard > CRAWLING_GAP {
                watched.crawling_until = now + GAP_MEMORY;
            }
        }
        // A slow node finds its probes answered when it wakes, and knows itself only by its gaps.
        if elapsed > NOTABLE_GAP {
            (self.has_seen_lag, self.slow_until) = (true, now + SILENCE_LIMIT);
        }
    }

    /// Decides whom to suspect: the members that are gone, those too slow to keep, and those that go along.
    pub fn judge<'a>(&mut self, now: Time, me: NodeId, applicants: impl Iterator<Item = &'a Member>) {
        self.forgive_the_recovered();
        let rest = self.rest(now, applicants);
        let late_go_along = self.late_go_along(rest);
        let mut kept: Vec<_> = self.members.iter().map(|watched| !watched.is_gone()).collect();
        for (index, (watched, member)) in self.members.iter_mut().zip(&self.map.members).enumerate() {
            let goes_along = late_go_along && watched.keeps_being_late() && rest.can_replace(watched);
            // A slow member with the last copy of a shard must stay.
            let is_too_slow = (rest.cannot_keep(watched) || goes_along || now < watched.condemned_until)
                && is_spare(&self.effective_map, &kept, index);
            let suspected = member.id != me && (watched.is_gone() || is_too_slow);
            kept[index] = !suspected;
            if suspected && !watched.suspected {
                let Watched { unheard, refused, lag, .. } = watched;
                tracing::info!(member = %member.address, ?unheard, ?refused, ?lag, "suspecting a member");
            }
            watched.suspected = suspected;
        }
    }

    /// In a small cluster, the old lag of one member can make the slow ones seem to be the many, and so shield
    /// them. Members that were slow together are forgiven together, or one pause would get the last dropped.
    fn forgive_the_recovered(&mut self) {
        let late = self.members_that(|watched| !watched.is_prompt()).count();
        let has_recovered = |watched: &Watched| !watched.is_prompt() && watched.on_time >= ON_TIME_TO_RECOVER;
        if late <= DROPPED_TOGETHER_MAX
            && 2 * late >= self.members.len()
            && self.members.iter().any(has_recovered)
        {
            let on_time = self.members.iter_mut().filter(|watched| watched.on_time >= ON_TIME_TO_RECOVER / 2);
            on_time.for_each(|watched| watched.lag = watched.lag.min(PROMPT));
        }
    }

    /// Keeps suspecting the laggards for a while, after a claim has been given up. Whether a member is too slow
    /// can change with every probe, and each claim might otherwise keep it, and then be given up because of it.
    pub fn condemn_laggards(&mut self, now: Time) {
        let laggards = self.members.iter_mut().filter(|watched| watched.suspected && !watched.is_gone());
        laggards.for_each(|watched| watched.condemned_until = now + CONDEMNATION);
    }

    fn rest<'a>(&self, now: Time, applicants: impl Iterator<Item = &'a Member>) -> Rest {
        let outsiders: Vec<_> =
            applicants.filter(|applicant| self.map.index_of(applicant.id).is_none()).collect();
        let outsiders_and = |chosen| outsiders.iter().copied().chain(self.members_that(chosen));
        let is_prompt: fn(&Watched) -> bool = |watched| watched.is_prompt() && !watched.is_gone();
        let is_steady: fn(&Watched) -> bool =
            |watched| watched.is_prompt() && !watched.is_gone() && !watched.keeps_being_late();
        let prompt: Vec<_> = outsiders_and(is_prompt).collect();
        let late: Vec<_> = self.members_that(|watched| !watched.is_prompt()).collect();
        let stragglers = self.members_that(|watched| !watched.is_prompt() || watched.keeps_being_late());
        Rest {
            most_are_prompt: self.members.len() > 2 * late.len(),
            prompt_would_do: now >= self.slow_until
                && machines(prompt.iter().copied()) >= COPIES
                && outweigh(&prompt, &late),
            steady_would_do: stragglers.count() <= DROPPED_TOGETHER_MAX
                && machines(outsiders_and(is_steady)) >= COPIES,
        }
    }

    /// Each change of map starts the updates again. So when one member is dropped for being slow, a few that
    /// keep being late leave with it.
    fn late_go_along(&self, rest: Rest) -> bool {
        rest.steady_would_do
            && self.members.iter().any(|watched| rest.cannot_keep(watched) && !watched.is_gone())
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

    /// With a member that crawls, a change of map takes seconds. So even if updates wait for the next, reads
    /// get a turn between two.
    pub fn owes_reads_a_turn(&self, now: Time) -> bool {
        now < self.began + TURN_OF_READS && self.members.iter().any(|watched| now < watched.crawling_until)
    }

    /// A node that is short of a core, or is being stopped, sees gaps in its own time.
    pub fn has_gaps(&self) -> bool {
        self.last_poll < self.slow_until
    }

    /// A node that wakes answers probes before it next looks at the time.
    pub fn is_in_a_gap(&self, now: Time) -> bool {
        now > self.last_poll + NOTABLE_GAP
    }

    /// It has gaps, or else has a slow network, and finds all others late.
    pub fn finds_itself_slow(&self, me: NodeId) -> bool {
        let mut members = self.members.iter().zip(&self.map.members);
        self.has_gaps() || members.all(|(watched, member)| member.id == me || !watched.is_prompt())
    }
}
