//! The steady traffic of a fleet by kind: that of an average machine, and that of the sequencer's.

use super::Fleet;
use crate::network::meter::Load;
use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, Default)]
struct Loads {
    /// Of all machines together, so each frame counts at both of its ends.
    all: Load,
    sequencer: Load,
}

impl Loads {
    fn add(&mut self, other: Loads) {
        self.all += other.all;
        self.sequencer += other.sequencer;
    }
}

/// What has been sent and received.
#[derive(Clone, Debug, Default)]
pub struct Traffic {
    seconds: u64,
    machine_seconds: u64,
    kinds: BTreeMap<String, Loads>,
    total: Loads,
}

impl Fleet {
    /// That of the last `seconds`, which is when it was last taken.
    pub(super) fn take_traffic(&mut self, seconds: u64) -> Traffic {
        let machine_seconds = seconds * self.machines.count as u64;
        let mut traffic = Traffic { seconds, machine_seconds, ..Traffic::default() };
        for reading in self.network.meter.take_readings() {
            let sequencer = reading.loads.get(usize::from(self.sequencer().0)).copied().unwrap_or_default();
            let mut loads = Loads { sequencer, ..Loads::default() };
            reading.loads.into_iter().for_each(|load| loads.all += load);
            traffic.kinds.insert(reading.name, loads);
            traffic.total.add(loads);
        }
        traffic
    }
}

fn rate(Load { frames, messages, bytes }: Load, seconds: u64) -> Load {
    let [frames, messages, bytes] = [frames, messages, bytes].map(|count| count / seconds.max(1));
    Load { frames, messages, bytes }
}

impl Traffic {
    pub(super) fn add(&mut self, other: Traffic) {
        self.seconds += other.seconds;
        self.machine_seconds += other.machine_seconds;
        self.total.add(other.total);
        other.kinds.into_iter().for_each(|(kind, loads)| self.kinds.entry(kind).or_default().add(loads));
    }

    /// All that has passed between machines.
    pub fn bytes(&self) -> u64 {
        self.total.all.bytes / 2
    }

    /// What an average machine sends and receives in a second.
    pub fn average(&self) -> Load {
        rate(self.total.all, self.machine_seconds)
    }

    /// The same for the sequencer's.
    pub fn sequencers(&self) -> Load {
        rate(self.total.sequencer, self.seconds)
    }
}

impl fmt::Display for Traffic {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{:>48}  {:>48}", "a second of an average machine", "and of the sequencer's")?;
        let kinds = self.kinds.iter().map(|(kind, loads)| (kind.as_str(), loads));
        kinds.chain([("all", &self.total)]).try_for_each(|(kind, loads)| {
            let average = rate(loads.all, self.machine_seconds);
            writeln!(formatter, "{average}  {}  {kind}", rate(loads.sequencer, self.seconds))
        })
    }
}
