//! What a census has found in one phase, and which kinds of traffic grow faster than the cluster.

use super::Fleet;
use super::census::Phase;
use crate::diary::Counts;
use crate::network::meter::Load;
use farline_protocol::Time;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

/// A kind that grows with the members to this power, or a higher one, grows too fast. Linear ones vary about 1.
const POWER_MAX: f64 = 1.3;
/// Less than this in a phase is too little to show how a kind grows.
const NOISE: Load = Load { frames: 400, messages: 400, bytes: 20_000 };

/// One kind of traffic in one phase.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    /// For each figure, that of the machine which has the most.
    pub busiest: Load,
    /// The longest that an answer took.
    pub longest_trip: Duration,
}

/// One phase at one size.
#[derive(Clone, Debug)]
pub struct Findings {
    /// Which it is.
    pub phase: Phase,
    /// How many machines the cluster was founded with.
    pub members: usize,
    /// How many workers are alive.
    pub workers: usize,
    /// How long it took, unless it was stuck.
    pub took: Option<Duration>,
    /// For how long the traffic was counted.
    pub counted: Duration,
    /// How long after its start each map was recorded.
    pub maps: Vec<Duration>,
    /// The size of the configuration store's value, at the end.
    pub stored_bytes: usize,
    /// The longest wait of a read or a move on a well machine, be it over or not.
    pub longest_wait: Duration,
    /// For each figure, that of the machine which has the most of all kinds together.
    pub busiest: Load,
    /// The same for the machine of the last sequencer.
    pub sequencer: Load,
    /// By the name of the kind.
    pub shares: BTreeMap<String, Share>,
    /// What was counted and logged meanwhile.
    pub counts: Counts,
}

impl Fleet {
    pub(super) fn take_findings(&mut self, phase: Phase, began: Time, took: Option<Duration>) -> Findings {
        let (mut totals, mut shares) = (vec![Load::default(); self.stage.busy_until.len()], BTreeMap::new());
        for reading in self.network.meter.take_readings() {
            totals.iter_mut().zip(&reading.loads).for_each(|(total, &load)| *total += load);
            let busiest = reading.loads.into_iter().fold(Load::default(), Load::most);
            shares.insert(reading.name, Share { busiest, longest_trip: reading.longest_trip });
        }
        let tally = std::mem::take(&mut self.tally);
        let waiting =
            self.movers.values().filter(|it| it.is_timed).map(|it| it.longest_wait(self.stage.clock(it.id)));
        let ended = Duration::from_micros(tally.read_waits.max().max(tally.move_waits.max()));
        Findings {
            phase,
            members: self.machines.count,
            workers: self.movers.len(),
            took,
            counted: self.stage.now - began,
            maps: self.etcd.maps.drain(..).map(|moment| moment - began).collect(),
            stored_bytes: self.etcd.stored_bytes,
            longest_wait: waiting.fold(ended, Duration::max),
            sequencer: totals[usize::from(self.sequencer().0)],
            busiest: totals.into_iter().fold(Load::default(), Load::most),
            shares,
            counts: self.stage.diary.take_counts(),
        }
    }
}

/// A kind of traffic whose busiest machine's share has grown faster than the members.
#[derive(Clone, Debug)]
pub struct Growth {
    /// When.
    pub phase: Phase,
    /// Its name.
    pub kind: String,
    /// In the smaller cluster and in the larger.
    pub loads: [Load; 2],
    /// The power of the members with which its frames or its bytes have grown.
    pub power: f64,
}

impl Findings {
    /// What has grown too fast from this to the same phase of a `larger` cluster. What is too little to judge
    /// here is taken to have been just that much.
    pub fn growth_to(&self, larger: &Findings) -> Vec<Growth> {
        let factor = larger.members as f64 / self.members as f64;
        let growth = |(kind, share): (&String, &Share)| {
            let loads = [self.shares.get(kind).map_or_else(Load::default, |it| it.busiest), share.busiest];
            let [from, to] = loads.map(|load| load.most(NOISE));
            let power =
                (to.frames as f64 / from.frames as f64).max(to.bytes as f64 / from.bytes as f64).log(factor);
            (power >= POWER_MAX).then(|| Growth { phase: self.phase, kind: kind.clone(), loads, power })
        };
        larger.shares.iter().filter_map(growth).collect()
    }
}

impl fmt::Display for Load {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:9} messages {:9} frames {:9.2} MB",
            self.messages,
            self.frames,
            self.bytes as f64 / 1e6
        )
    }
}

impl fmt::Display for Growth {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Growth { phase, kind, loads: [from, to], power } = self;
        write!(formatter, "power {power:.1}  {from} -> {to}  {phase:?}, {kind}")
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Findings { phase, members, workers, counted, maps, longest_wait, busiest, .. } = self;
        let took = self.took.map_or("is stuck".into(), |took| format!("took {took:.2?}"));
        writeln!(
            formatter,
            "{phase:?} with {members} members and {workers} workers {took}, and was counted for {counted:.2?}."
        )?;
        let stored = self.stored_bytes >> 10;
        writeln!(
            formatter,
            "  The longest wait was {longest_wait:.2?}. Maps came after {maps:.2?}, and etcd holds {stored} KiB."
        )?;
        writeln!(formatter, "  {busiest}  {:>9}  the busiest machine", "longest")?;
        writeln!(formatter, "  {}  {:9}  the sequencer's", self.sequencer, "")?;
        for (kind, share) in self.shares.iter().filter(|(_, it)| it.busiest.most(NOISE) != NOISE) {
            writeln!(formatter, "  {}  {:6} ms  {kind}", share.busiest, share.longest_trip.as_millis())?;
        }
        let mut notable = self.counts.iter().filter(|(what, _)| !what.starts_with("relay: request"));
        notable.try_for_each(|(what, times)| writeln!(formatter, "  {times:9}  {what}"))
    }
}
