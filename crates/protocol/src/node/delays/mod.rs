//! Measures for how long each of some nodes keeps this one waiting, beyond what is usual among them.
//!
//! One measure serves for a node that has stopped, one that keeps pausing and one that is steadily slow: the
//! time for which its responses have been overdue, with older times counting for less. What is overdue, and
//! how much of that is too much, both go by the other machines. So nobody stands out when all are slow alike.
//!
//! This is a CUSUM chart. As in any, the limit grows with the noise: where every machine's responses vary widely,
//! chance alone makes large sums.
//!
//! It is also an account of gain against cost. Among many shared machines some one is always slow, so whoever waits for all
//! of them waits longer than is usual, by the *spread*. Setting a node aside gains only what it takes beyond that, and
//! costs two changes of map, each of which is many such waits.

mod clock;

pub use clock::Clock;

use crate::Time;
use crate::timing::{
    CUTS_TO_SETTLE, DELAY_LIMIT, DELAY_MEMORY, LAG_IN_A_CROWD_MAX, MARGIN, RELAPSE_IN_A_CROWD, SILENCE_LIMIT,
    STALL_IN_A_CROWD_MAX, STEADY_MARGIN,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// A response is overdue when it has taken this many times as long as is usual, and the margin.
const OVERDUE_RATIO: u32 = 2;
/// A shared machine's longest silence may well be this many times as long as the longest that it has lately had.
const PATIENCE_RATIO: u32 = 4;
/// The limit on a node's delay grows by this many times the usual one.
const DELAY_RATIO: u32 = 2;
/// It also grows by this many times the usual jitter.
const JITTER_RATIO: u32 = 16;
/// A node that is not active has little to do, so it is held to a limit this many times lower.
const IDLE_STRICTNESS: u32 = 4;
/// Jitter is an average over about so many responses.
const JITTER_MEMORY: u32 = 8;

/// One node's responses.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gauge {
    /// When it was asked, until that exchange has been charged for in full.
    asked: Option<Time>,
    responded: Option<Time>,
    charged_until: Time,
    /// How long its last response took.
    pub latest: Duration,
    /// The longest that one has taken, fading over [`RELAPSE_IN_A_CROWD`].
    longest: Duration,
    /// How much one response time differs from the one before, as RTP measures it.
    jitter: Duration,
    delay: Duration,
    /// A response that takes longer is slow.
    slow_beyond: Duration,
    /// How long those have taken in all that have come since the last prompt one.
    slow_run: Duration,
    /// Nothing listens at its address. That is not slowness, and must not make a node that is slow pass for usual.
    pub is_refusing: bool,
    /// It says that it is far from all others, and must not make those like it pass for usual.
    pub is_remote: bool,
}

impl Gauge {
    /// Asking again, after a failure, does not end the wait.
    pub fn ask(&mut self, now: Time) {
        if self.asked.is_none() || self.responded.is_some() {
            self.asked = Some(now);
            self.responded = None;
        }
    }

    pub fn respond(&mut self, now: Time) {
        if let Some(asked) = self.asked.filter(|_| self.responded.is_none()) {
            let difference = self.latest.abs_diff(now - asked);
            self.jitter = (self.jitter * (JITTER_MEMORY - 1) + difference) / JITTER_MEMORY;
            self.latest = now - asked;
            self.longest = self.longest.max(self.latest.min(LAG_IN_A_CROWD_MAX));
            self.slow_run =
                if self.latest > self.slow_beyond { self.slow_run + self.latest } else { Duration::ZERO };
            self.responded = Some(now);
        }
    }

    /// The same, for one that was really asked earlier, and `took` so long in all.
    pub fn respond_after(&mut self, took: Duration) {
        self.asked.into_iter().for_each(|asked| self.respond(asked + took));
    }

    /// For how long it has owed a response.
    pub fn silence(&self, now: Time) -> Duration {
        self.asked.filter(|_| self.responded.is_none()).map_or(Duration::ZERO, |asked| now - asked)
    }

    /// How much longer than [`SILENCE_LIMIT`] it may be silent and still be no slower than it has been.
    pub fn leeway(&self) -> Duration {
        OVERDUE_RATIO * (self.latest + self.jitter).min(SILENCE_LIMIT)
    }

    /// The longest silence that its slowness could explain. That of a member which responded quickly explains none
    /// that reaches the limit.
    pub fn silence_of_slowness(&self) -> Duration {
        (SILENCE_LIMIT + self.leeway()).min(4 * self.leeway())
    }

    /// For how long it may be silent in a crowd that goes round. One that has lately come back from a long silence
    /// probably will again, and a wrong verdict costs the others more than the wait.
    pub fn patience_in_a_crowd(&self) -> Duration {
        (PATIENCE_RATIO * self.longest).clamp(STALL_IN_A_CROWD_MAX, LAG_IN_A_CROWD_MAX)
    }

    /// How much of its response time is not chance. Distance makes responses long, and overload makes them vary too.
    pub fn steady_part(&self) -> Duration {
        self.latest.saturating_sub(JITTER_MEMORY / 2 * self.jitter)
    }

    /// How long it takes to respond, as far as is known.
    pub fn response_time(&self, now: Time) -> Duration {
        self.latest.max(self.silence(now))
    }
}

/// What a node's responses say about what is usual, and on which machine it is.
#[derive(Clone, Copy, Debug)]
pub enum Part<'a> {
    Active(&'a str),
    /// It can only lower what is usual. If it could raise that, a few that are late would vouch for each other.
    /// If it did not count, so would two of the last three that are active.
    Reserve(&'a str),
    None,
}

/// The gauges of the nodes that are compared with each other.
#[derive(Debug, Default)]
pub struct Delays {
    pub gauges: Vec<Gauge>,
    /// For the first so many nodes, how much longer their responses may take than those of the others.
    pub slack: Vec<Duration>,
    /// What an operation waits for besides such a response. A delay counts by that response's share of the whole.
    pub other_waits: Duration,
    /// For each machine, which of the gauges are on it. The second list has the reserves too.
    machines: [Vec<Vec<usize>>; 2],
    charged_at: Time,
    /// How long a response could take then without being overdue.
    allowed: Duration,
    /// How much longer than is usual the last machine has lately taken, of those that would stay if any were set aside.
    pub spread: Duration,
    scratch: Vec<Duration>,
}

/// How long a response may take where the `others` take so long. The ratio allows for noise. Distance has none, and to a
/// monitor that is far away, others like it are just twice as far.
fn allowance(others: Duration, noise: Duration) -> Duration {
    (OVERDUE_RATIO * others).min(others + STEADY_MARGIN + noise) + MARGIN
}

impl Delays {
    /// Each node has its gauge so far, and the part that it takes in the comparison.
    pub fn new<'a>(now: Time, spread: Duration, nodes: impl Iterator<Item = (Gauge, Part<'a>)>) -> Delays {
        let (mut gauges, mut active, mut all) =
            (Vec::new(), BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for (gauge, part) in nodes {
            if let Part::Active(machine) = part {
                active.entry(machine).or_default().push(gauges.len());
            }
            if let Part::Active(machine) | Part::Reserve(machine) = part {
                all.entry(machine).or_default().push(gauges.len());
            }
            gauges.push(gauge);
        }
        let machines = [active, all].map(|machines| machines.into_values().collect());
        Delays { gauges, machines, charged_at: now, spread, ..Delays::default() }
    }

    /// The worst figure among the machines that are taken to be well: all but a quarter, or all but three if that is
    /// fewer, and at least half. Healthy machines differ much under load, so the median would make too many late.
    /// Each machine counts once, with its best node.
    fn yardstick(&mut self, figure: impl Fn(&Gauge) -> Duration) -> Duration {
        self.among_machines(figure, |usual, _| usual)
    }

    /// What `pick` makes of that, and of the figures of the machines that are worse.
    fn among_machines(
        &mut self,
        figure: impl Fn(&Gauge) -> Duration,
        pick: impl Fn(Duration, &mut [Duration]) -> Duration,
    ) -> Duration {
        let best = |nodes: &Vec<usize>| {
            nodes
                .iter()
                .map(|&node| &self.gauges[node])
                .filter(|it| !it.is_refusing && !it.is_remote)
                .map(&figure)
                .min()
        };
        // The best of all is this node's own machine, which is no measure for another.
        let least_rank = usize::from(self.gauges.iter().any(|it| it.is_remote));
        let of_list = |machines: &Vec<Vec<usize>>| {
            self.scratch.clear();
            self.scratch.extend(machines.iter().filter_map(best));
            let last = self.scratch.len().checked_sub(1)?;
            let rank = (last * 3 / 4).min(last.saturating_sub(3)).max(last / 2).max(least_rank.min(last));
            let (_, &mut usual, worse) = self.scratch.select_nth_unstable(rank);
            Some(pick(usual, worse))
        };
        self.machines.iter().filter_map(of_list).min().unwrap_or_default()
    }

    /// The longest response time of a machine that is well.
    pub fn usual(&mut self, now: Time) -> Duration {
        self.yardstick(|gauge| gauge.response_time(now))
    }

    /// The longest response time among the machines, without the slowest and all that stand out with it.
    fn wait_for_the_rest(&mut self, now: Time, noise: Duration) -> Duration {
        self.among_machines(
            |gauge| gauge.response_time(now),
            |usual, worse| {
                worse.sort_unstable();
                let mut rest = usual;
                for &next in &worse[..worse.len().saturating_sub(1)] {
                    if next > allowance(rest, noise) {
                        break;
                    }
                    rest = next;
                }
                rest
            },
        )
    }

    /// Adds what has been overdue since the last time. It must be called before a node is asked anew.
    pub fn charge(&mut self, now: Time) {
        let unsteadiness = |it: &Gauge| JITTER_MEMORY * it.jitter + it.silence(now).saturating_sub(it.latest);
        let (usual, noise) = (self.usual(now), self.yardstick(unsteadiness));
        let kept = DELAY_MEMORY.div_duration_f64(DELAY_MEMORY + (now - self.charged_at));
        let remembered = RELAPSE_IN_A_CROWD.div_duration_f64(RELAPSE_IN_A_CROWD + (now - self.charged_at));
        let spread = self.wait_for_the_rest(now, noise).saturating_sub(usual);
        self.spread = self.spread.mul_f64(kept) + spread.mul_f64(1.0 - kept);
        let allowed = allowance(usual + self.spread, noise + self.spread);
        (self.charged_at, self.allowed) = (now, allowed);
        for (node, gauge) in self.gauges.iter_mut().enumerate() {
            let slack = self.slack.get(node).copied().unwrap_or_default();
            if !gauge.delay.is_zero() {
                gauge.delay = gauge.delay.mul_f64(kept);
            }
            // A shorter one earns no patience.
            if PATIENCE_RATIO * gauge.longest > STALL_IN_A_CROWD_MAX {
                gauge.longest = gauge.longest.mul_f64(remembered);
            }
            let Some(asked) = gauge.asked else { continue };
            let end = gauge.responded.unwrap_or(now);
            let overdue = end.saturating_sub(gauge.charged_until.max(asked + allowed + slack));
            if !overdue.is_zero() {
                gauge.delay +=
                    overdue.mul_f64((end - asked).div_duration_f64(end - asked + self.other_waits));
            }
            gauge.charged_until = end;
            gauge.asked = gauge.asked.filter(|_| gauge.responded.is_none());
        }
    }

    /// The nodes whose delay is over the limit. They start afresh.
    pub fn take_late(&mut self, is_active: impl Fn(usize) -> bool) -> Vec<usize> {
        let common = DELAY_RATIO * self.yardstick(|gauge| gauge.delay);
        let limit = DELAY_LIMIT + JITTER_RATIO * self.yardstick(|gauge| gauge.jitter);
        let two_changes = 2 * CUTS_TO_SETTLE * self.spread;
        let is_late = |&node: &usize| {
            let gauge @ Gauge { delay, .. } = self.gauges[node];
            if !is_active(node) {
                return delay > common + limit / IDLE_STRICTNESS;
            }
            // A wait that is not over is expected to go on for as long again, and leaves nothing of a move to go on meanwhile.
            let allowed = self.allowed + self.slack.get(node).copied().unwrap_or_default();
            let open = gauge.silence(self.charged_at).saturating_sub(allowed);
            let open = if self.other_waits.is_zero() { open.min(delay) } else { open };
            delay.max(open + open.min(two_changes)) > common + limit + two_changes
        };
        let late: Vec<_> = (0..self.gauges.len()).filter(is_late).collect();
        late.iter().for_each(|&node| self.gauges[node].delay = Duration::ZERO);
        late
    }

    /// The nodes that have given no prompt response for the `limit`, because one is that late or because all are slow.
    pub fn slow_for(&mut self, limit: Duration, now: Time) -> Vec<usize> {
        let allowed = OVERDUE_RATIO * self.usual(now);
        self.gauges.iter_mut().for_each(|gauge| gauge.slow_beyond = allowed + DELAY_LIMIT);
        let is_slow = |gauge: &Gauge| {
            gauge.silence(now) > gauge.slow_beyond && gauge.slow_run + gauge.silence(now) > allowed + limit
        };
        (0..self.gauges.len()).filter(|&node| is_slow(&self.gauges[node])).collect()
    }

    /// The nodes that have owed a response for the `limit` beyond what is usual.
    pub fn overdue_by(&mut self, limit: Duration, now: Time) -> Vec<usize> {
        let allowed = self.usual(now) + limit;
        (0..self.gauges.len()).filter(|&node| self.gauges[node].silence(now) > allowed).collect()
    }

    /// Forgets all delays so far.
    pub fn forgive(&mut self) {
        self.gauges.iter_mut().for_each(|gauge| gauge.delay = Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_machine_is_charged_only_beyond_twice_the_wait_for_the_rest() {
        for (slowest_ms, is_charged) in [(40, false), (60, true)] {
            let times_ms = [2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 5, 10, 20, slowest_ms];
            let names = Vec::from_iter((0..times_ms.len()).map(|it| it.to_string()));
            let nodes = names.iter().map(|name| (Gauge::default(), Part::Active(name)));
            let mut delays = Delays::new(Time::ZERO, Duration::ZERO, nodes);
            for asked_ms in (0..10_000).step_by(100) {
                delays.forgive();
                for (gauge, took_ms) in delays.gauges.iter_mut().zip(times_ms) {
                    gauge.ask(Time::from_millis(asked_ms));
                    gauge.respond_after(Duration::from_millis(took_ms));
                }
                delays.charge(Time::from_millis(asked_ms + 100));
            }
            assert_eq!(!delays.gauges[15].delay.is_zero(), is_charged);
        }
    }
}
