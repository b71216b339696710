//! The cluster, the fabric and the workers of a run, and the ranges of seeds that favour some of them.

use super::capacity::Costs;
use super::dice::{Dice, micros, millis};
use super::disks::script::DiskPlan;
use super::faults::script::Span;
use super::network::paths::WORKERS;
use super::stage::Machine;
use super::workload::Mix;
use farline_protocol::node::Settings;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// The seeds whose clusters have 13 to 24 members, with the troubles of a large network.
pub const LARGE_SEEDS: Range<u64> = 1_000_000_000..2_000_000_000;
/// The seeds in which half the faults make a node about as slow as the cluster will bear.
pub const SLUGGISH_SEEDS: Range<u64> = 2_000_000_000..2_100_000_000;
/// The seeds in which half the faults slow up to three nodes at once, for longer than a stall may last.
pub const LIMPING_SEEDS: Range<u64> = 2_100_000_000..3_000_000_000;
/// The seeds that aim at the races which R1, R8, C2 and C3 guard against. Others seldom run into those.
pub const RACING_SEEDS: Range<u64> = 3_000_000_000..4_000_000_000;
/// The seeds in which most faults either slow some nodes or stall one link, so that the two often meet.
pub const STALLING_SEEDS: Range<u64> = 4_000_000_000..5_000_000_000;
/// The seeds in which most faults make live nodes trail, and then crash two others.
pub const DROPPING_SEEDS: Range<u64> = 5_000_000_000..6_000_000_000;
/// The seeds whose machines can do little, and in which half the faults are spells of more load than that.
pub const OVERLOADED_SEEDS: Range<u64> = 6_000_000_000..7_000_000_000;
/// The seeds in which most faults make a node trail and come back, with two crashes at some step of that.
pub const TRAILING_SEEDS: Range<u64> = 7_000_000_000..8_000_000_000;
/// The seeds in which crashes go on whenever no shard is under-replicated, or strike the holders of an update that a
/// spare has. Many end in a salvage.
pub const CRASHING_SEEDS: Range<u64> = 8_000_000_000..9_000_000_000;
/// The seeds in which the configuration store comes back with an earlier value, or with none, beside other faults.
pub const FORGETFUL_SEEDS: Range<u64> = 9_000_000_000..9_100_000_000;
/// The seeds whose clusters have 5 to 12 members that keep stalling, and in which half the faults are crashes during
/// such stalls. So does every odd seed above this range, and in half of all those above it reads reserve locks.
pub const HICCUPING_SEEDS: Range<u64> = 10_000_000_000..11_000_000_000;
/// The seeds whose clusters have 8 to 16 machines, and may shrink below that. Most faults spoil posts, drain nodes, or
/// strike at one step of a change of map.
pub const SIZEABLE_SEEDS: Range<u64> = 20_000_000_000..21_000_000_000;
/// The seeds whose clusters have 8 to 16 machines, of which some lag by 50 ms to over a second. Crashes strike those that have
/// what the laggards lack, and the faults of the earlier ranges strike too.
pub const LAGGING_SEEDS: Range<u64> = 22_000_000_000..23_000_000_000;
/// Those of them in which most faults crash nodes while an epoch's tail is being applied and copied.
pub const TAIL_SEEDS: Range<u64> = 22_500_000_000..23_000_000_000;
/// The seeds whose nodes keep a redo log. Each has the script of some other seed, with faults of the disks woven in.
pub const DISK_SEEDS: Range<u64> = 30_000_000_000..31_000_000_000;
/// The seeds that begin as those do, and end in power cuts from which the cluster must come back.
pub const BLACKOUT_SEEDS: Range<u64> = 31_000_000_000..32_000_000_000;
/// From so many machines on, a cluster could go round a slow one (journal/going-round.md).
pub const SIZEABLE_MIN: usize = 8;

pub fn has_hiccups(seed: u64) -> bool {
    HICCUPING_SEEDS.contains(&seed) || (seed >= HICCUPING_SEEDS.end && seed % 2 == 1)
}

/// How the fabric and the machines behave when there is no fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Weather {
    /// A frame takes from half of this to one and a half times it.
    #[serde(with = "humantime_serde")]
    pub latency: Duration,
    /// The longest that a process ordinarily waits for a core.
    #[serde(with = "humantime_serde")]
    pub step: Duration,
    /// One request in so many has gaps between its lines, of up to `gap`. As many may have WRITEs held for that long.
    pub gap_one_in: u32,
    #[serde(with = "humantime_serde")]
    pub gap: Duration,
    /// One frame or turn in so many is late by up to `hiccup`.
    pub hiccup_one_in: u32,
    #[serde(with = "humantime_serde")]
    pub hiccup: Duration,
    /// The longest that a node takes to touch fresh memory.
    #[serde(with = "humantime_serde")]
    pub touch: Duration,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    pub weather: Weather,
    #[serde(default)]
    pub costs: Costs,
    /// Whether a worker beside a node goes through that node's relay, as a real one does unless told not to.
    #[serde(default)]
    pub uses_relays: bool,
    /// Whether such a worker also entrusts its operations to that node's stewards.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stewards: bool,
    /// Whether the relays form a grid, however few they are.
    #[serde(default)]
    pub has_grid: bool,
    /// Whether the cluster goes round its slow machines while it has eight or more. If not, it is founded to wait for all.
    #[serde(default)]
    pub goes_round: bool,
    /// The machine of each founder.
    pub nodes: Vec<Machine>,
    /// Bounds the nodes, and the numbers of their machines.
    pub nodes_max: u8,
    pub tuning: Tuning,
    /// The first creates the tables.
    pub workers: Vec<Habits>,
    /// How many operations a worker sends in one spree, at most.
    pub spree: usize,
    pub mix: Mix,
    /// Without them, the nodes keep no redo log.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disks: Option<DiskPlan>,
}

/// Those of a node's [`Settings`] that differ from run to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tuning {
    recent_history_bytes: u64,
    pinned_history_bytes: u64,
    apply_step_records: usize,
    applier_lanes: usize,
    #[serde(default)]
    log_bytes: Option<u64>,
}

/// So far into each range of seeds, and for as many again, tables grow and are renamed during the runs.
pub const GROWING_SEEDS_FROM: u64 = 50_000_000;

/// Where a worker runs, and how it behaves.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Habits {
    pub machine: Machine,
    /// Whether it only reads, and only from its own machine, as it might go on doing when cut off.
    pub is_local: bool,
    /// How many operations it keeps open during a spree.
    pub window: usize,
    /// One operation in so many gets a short deadline.
    pub impatient_one_in: u32,
}

impl Habits {
    /// It is most often beside a node.
    fn draw(dice: &mut Dice, nodes: &[Machine]) -> Habits {
        Habits {
            machine: if dice.one_in(4) { WORKERS } else { dice.pick(nodes) },
            is_local: dice.one_in(4),
            window: dice.spread(1, 24) as usize,
            impatient_one_in: dice.pick(&[0, 0, 3, 20]),
        }
    }
}

impl Plan {
    pub fn draw(seed: u64, dice: &mut Dice) -> Plan {
        let (mut plan, mut workers) = (Plan::ordinary(dice), dice.usize(3..=7));
        if LARGE_SEEDS.contains(&seed) {
            plan.nodes = (0..dice.u8(13..=24)).map(Machine::numbered).collect();
            plan.nodes_max = plan.nodes.len() as u8 + 2;
        } else if RACING_SEEDS.contains(&seed) {
            // A race needs many updates under way, and appliers that are well behind their agents.
            (workers, plan.spree) = (workers + 4, plan.spree * 3);
            (plan.tuning.apply_step_records, plan.tuning.applier_lanes) = (1, 1);
            plan.weather.step = plan.weather.latency * dice.pick(&[2, 8]);
        } else if DROPPING_SEEDS.contains(&seed) {
            // Updates must be under way in each of the short epochs.
            plan.spree *= 3;
        } else if TRAILING_SEEDS.contains(&seed) {
            plan.spree *= 3;
            plan.tuning.log_bytes = dice.pick(&[None, None, Some(4 << 10), Some(32 << 10)]);
        } else if CRASHING_SEEDS.contains(&seed) {
            // Somebody must be left after three or four crashes.
            (plan.nodes, plan.spree) = ((0..dice.u8(5..=8)).map(Machine::numbered).collect(), plan.spree * 3);
        } else if SIZEABLE_SEEDS.contains(&seed) || LAGGING_SEEDS.contains(&seed) {
            let machines = if dice.bool() { dice.u8(8..=9) } else { dice.u8(8..=16) };
            plan.nodes = (0..machines).map(Machine::numbered).collect();
            (plan.nodes_max, plan.spree) = (machines + 4, plan.spree * 2);
            plan.goes_round = true;
            if LAGGING_SEEDS.contains(&seed) {
                // A third of them must be able to lag when some have gone, and updates must be under way throughout.
                plan.nodes.extend((machines..dice.u8(8..=12)).map(Machine::numbered));
                (plan.nodes_max, plan.spree) = (plan.nodes.len() as u8 + 4, plan.spree * 2);
                plan.tuning.log_bytes = dice.pick(&[None, None, None, Some(32 << 10)]);
            }
        } else if has_hiccups(seed) {
            // Updates must be under way throughout a stall.
            plan.nodes = (0..dice.pick(&[5, 5, 6, 7, 8, 9, 10, 12])).map(Machine).collect();
            (plan.nodes_max, plan.spree) = (plan.nodes.len() as u8 + 2, plan.spree * 3);
        } else if OVERLOADED_SEEDS.contains(&seed) {
            // The ordinary load must be one that such machines can carry.
            (plan.costs, plan.spree) = (Costs::high(dice), 8);
        }
        plan.mix.reserves = seed >= HICCUPING_SEEDS.end && seed % 4 >= 2;
        plan.mix.grows = seed % (2 * GROWING_SEEDS_FROM) >= GROWING_SEEDS_FROM;
        plan.workers = (0..workers).map(|_| Habits::draw(dice, &plan.nodes)).collect();
        plan
    }

    /// The same with six more machines if it has fewer than eight, and not waiting for all.
    pub fn going_round(mut self) -> Plan {
        let machines = self.nodes.iter().map(|machine| machine.0 + 1).max().unwrap_or(0);
        if usize::from(machines) < SIZEABLE_MIN {
            self.nodes.extend((machines..machines + 6).map(Machine));
            self.nodes_max += 6;
        }
        Plan { goes_round: true, ..self }
    }

    pub fn settings(&self) -> Settings {
        let Tuning {
            recent_history_bytes,
            pinned_history_bytes,
            apply_step_records,
            applier_lanes,
            log_bytes,
        } = self.tuning;
        Settings {
            founders: self.nodes.len(),
            large_inboxes: 256,
            recent_history_bytes,
            pinned_history_bytes,
            apply_step_records,
            applier_lanes,
            log_bytes: log_bytes.unwrap_or(Settings::default().log_bytes),
            // Usually so few that it keeps forgetting.
            bounded_values: if self.mix.keeps_values { 10_000 } else { 6 },
            redo: self.disks.map(DiskPlan::sizes),
            ..Settings::default()
        }
    }

    /// It has no workers yet.
    fn ordinary(dice: &mut Dice) -> Plan {
        let latency = Span::rounded(dice.time(micros(30), millis(3))).0;
        let weather = Weather {
            latency,
            step: Span::rounded(dice.time(micros(10), 2 * latency)).0,
            gap_one_in: dice.pick(&[2, 5, 20, 100]),
            gap: latency * dice.pick(&[1, 4, 12]),
            hiccup_one_in: dice.pick(&[0, 30, 200, 1000]),
            hiccup: (latency * dice.pick(&[8, 40, 200])).min(millis(60)),
            touch: millis(dice.pick(&[0, 0, 0, 400])),
        };
        let machines = dice.pick(&[3, 3, 4, 4, 5, 5, 5, 5, 6, 7]);
        let mut nodes: Vec<_> = (0..machines).map(Machine::numbered).collect();
        if dice.one_in(4) {
            nodes.extend((0..dice.u8(1..=2)).map(|_| Machine::numbered(dice.u8(..machines))));
        }
        let tuning = Tuning {
            recent_history_bytes: dice.pick(&[0, 16 << 10, 256 << 10]),
            pinned_history_bytes: dice.pick(&[0, 256 << 10]),
            apply_step_records: dice.pick(&[1, 3, 16, 1 << 14]),
            applier_lanes: dice.pick(&[1, 1, 2, 4]),
            log_bytes: None,
        };
        let spree = dice.spread(8, 64) as usize;
        let (costs, uses_relays) = (Costs::ordinary(dice), !dice.one_in(4));
        Plan {
            weather,
            costs,
            uses_relays,
            has_stewards: false,
            has_grid: false,
            goes_round: false,
            nodes,
            nodes_max: 10,
            tuning,
            workers: Vec::new(),
            spree,
            mix: Mix::draw(dice),
            disks: None,
        }
    }
}
