//! What a seed decides before its run starts. Each run has only some of the faults and some of the kinds
//! of operation, because a uniform mixture of everything would never hammer any one weakness.

use super::dice::{Dice, micros, millis};
use super::faults::Strike;
use super::stage::Machine;
use farline_protocol::node::Settings;
use std::ops::Range;
use std::time::Duration;

/// The seeds whose clusters have 13 to 24 members, with the troubles of a large network.
pub const LARGE_SEEDS: Range<u64> = 1_000_000_000..2_000_000_000;
/// The seeds in which half the faults make a node about as slow as the cluster will bear.
pub const SLUGGISH_SEEDS: Range<u64> = 2_000_000_000..2_100_000_000;
/// The seeds in which half the faults slow up to three nodes at once, for longer than a stall may last.
pub const LIMPING_SEEDS: Range<u64> = 2_100_000_000..3_000_000_000;
/// The seeds that aim at the races which R1, R7, R8 and R11 guard against. Others seldom run into those.
pub const RACING_SEEDS: Range<u64> = 3_000_000_000..4_000_000_000;
/// The seeds in which most faults either slow some nodes or stall one link, so that the two often meet.
pub const STALLING_SEEDS: Range<u64> = 4_000_000_000..5_000_000_000;
/// The seeds in which most faults get live nodes dropped, and then crash two others.
pub const DROPPING_SEEDS: Range<u64> = 5_000_000_000..6_000_000_000;

/// How the fabric and the machines behave when there is no fault.
#[derive(Clone, Debug)]
pub struct Weather {
    /// A frame takes from half of this to one and a half times it.
    pub latency: Duration,
    /// The longest that a process ordinarily waits for a core.
    pub step: Duration,
    /// One request in so many has gaps between its lines, of up to `gap`. As many may have WRITEs held for that long.
    pub gap_one_in: u32,
    pub gap: Duration,
    /// One frame or turn in so many is late by up to `hiccup`.
    pub hiccup_one_in: u32,
    pub hiccup: Duration,
    /// The longest that a node takes to touch fresh memory.
    pub touch: Duration,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub weather: Weather,
    /// The machine of each founder.
    pub nodes: Vec<Machine>,
    /// Bounds the nodes, and the numbers of their machines.
    pub nodes_max: u8,
    pub settings: Settings,
    /// Beside the one that creates the tables.
    pub workers: usize,
    /// How many operations a worker sends in one spree, at most.
    pub spree: usize,
    /// How many times faults strike.
    pub episodes: usize,
    /// The kinds that they are drawn from.
    pub strikes: Vec<Strike>,
}

impl Plan {
    pub fn draw(seed: u64, dice: &mut Dice) -> Plan {
        let mut plan = Plan::ordinary(dice);
        if LARGE_SEEDS.contains(&seed) {
            plan.nodes = (0..dice.u8(13..=24)).map(Machine).collect();
            (plan.settings.founders, plan.nodes_max) = (plan.nodes.len(), plan.nodes.len() as u8 + 2);
            plan.strikes.extend((0..plan.strikes.len()).map(|_| dice.pick(Strike::ON_LARGE_CLUSTERS)));
        } else if SLUGGISH_SEEDS.contains(&seed) {
            plan.strikes.extend(vec![Strike::HamperNode; plan.strikes.len()]);
        } else if LIMPING_SEEDS.contains(&seed) {
            plan.strikes.extend(vec![Strike::HamperSeveral; plan.strikes.len()]);
        } else if RACING_SEEDS.contains(&seed) {
            plan.strikes.extend((0..2 * plan.strikes.len()).map(|_| dice.pick(Strike::ON_RARE_RACES)));
            // A race needs many updates under way, and appliers that are well behind their agents.
            (plan.workers, plan.spree) = (plan.workers + 4, plan.spree * 3);
            (plan.settings.apply_step_records, plan.settings.applier_lanes) = (1, 1);
            plan.weather.step = plan.weather.latency * dice.pick(&[2, 8]);
        } else if STALLING_SEEDS.contains(&seed) {
            plan.strikes
                .extend([Strike::HamperSeveral, Strike::LagLink, Strike::LagLink].repeat(plan.strikes.len()));
        } else if DROPPING_SEEDS.contains(&seed) {
            plan.strikes.extend(vec![Strike::DropAndCrashTwo; 3 * plan.strikes.len()]);
            // Updates must be under way in each of the short epochs.
            plan.spree *= 3;
        }
        plan
    }

    fn ordinary(dice: &mut Dice) -> Plan {
        let latency = dice.time(micros(30), millis(3));
        let weather = Weather {
            latency,
            step: dice.time(micros(10), 2 * latency),
            gap_one_in: dice.pick(&[2, 5, 20, 100]),
            gap: latency * dice.pick(&[1, 4, 12]),
            hiccup_one_in: dice.pick(&[0, 30, 200, 1000]),
            hiccup: (latency * dice.pick(&[8, 40, 200])).min(millis(60)),
            touch: millis(dice.pick(&[0, 0, 0, 400])),
        };
        let machines = dice.pick(&[3, 3, 4, 4, 5, 5, 5, 5, 6, 7]);
        let mut nodes: Vec<_> = (0..machines).map(Machine).collect();
        if dice.one_in(4) {
            nodes.extend((0..dice.u8(1..=2)).map(|_| Machine(dice.u8(..machines))));
        }
        let settings = Settings {
            founders: nodes.len(),
            recent_history_bytes: dice.pick(&[0, 16 << 10, 256 << 10]),
            pinned_history_bytes: dice.pick(&[0, 256 << 10]),
            apply_step_records: dice.pick(&[1, 3, 16, 1 << 14]),
            applier_lanes: dice.pick(&[1, 1, 2, 4]),
            ..Settings::default()
        };
        let mut menu = Strike::ON_WORKERS.to_vec();
        if !dice.one_in(6) {
            menu.extend(Strike::ON_THE_CLUSTER);
        }
        let strikes = (0..dice.usize(1..=8)).map(|_| dice.pick(&menu)).collect();
        let (workers, episodes) = (dice.usize(2..=6), dice.usize(1..=6));
        let spree = dice.spread(8, 64) as usize;
        Plan { weather, nodes, nodes_max: 10, settings, workers, spree, episodes, strikes }
    }
}
