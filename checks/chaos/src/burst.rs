//! The kinds of fault that a run chooses from.

use anyhow::{Result, ensure};

/// A kind of fault, or of several that come together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Burst {
    /// A node is killed
    Kill,
    /// A node is killed, and its machine falls silent
    PowerOff,
    /// A node is stopped, and woken
    Pause,
    /// A node runs only now and then
    Slow,
    /// A machine is cut off, with its worker
    Cut,
    /// Nothing leaves a machine, or nothing reaches it
    OneWayCut,
    /// A machine is cut off from one or two others
    PartialCut,
    /// Two machines are cut off from the rest
    Split,
    /// Links are reset with operations in flight
    Reset,
    /// Some links stall, while new ones between the same machines work
    Stall,
    /// A node is killed, and another starts at its address at once
    Restart,
    /// Two nodes are killed at once
    KillTwo,
    /// A second machine fails while the map is being changed
    DuringFailover,
    /// A second machine fails while copies are being restored
    DuringRebuild,
    /// A second machine fails while a member trails
    WhileTrailing,
    /// Two nodes are killed just as a member that trails wakes, with all its catching up to do
    KillTwoAtWaking,
    /// A machine fails about when a member comes back, and it may be that member
    DuringReturn,
    /// A member is stopped again each time that it has come back
    Relapse,
    /// A member wakes while its shards are being copied to others
    WakeWhenLost,
    /// A node is added, and another drained
    AddAndDrain,
    /// Up to a third of the nodes stand still for a moment, and ever others
    Hiccups,
    /// Two nodes are killed while up to a third of the others stand still, and so lack the latest updates
    KillTwoAhead,
    /// A worker is killed
    KillWorker,
    /// A worker is stopped, and woken
    PauseWorker,
}

impl Burst {
    /// Those that take out one machine, and so may come in twos.
    pub(crate) const SINGLE: [Burst; 6] =
        [Burst::Kill, Burst::PowerOff, Burst::Pause, Burst::Slow, Burst::Cut, Burst::OneWayCut];

    pub(crate) fn possible(wanted: &[Burst], has_network: bool) -> Result<Vec<Burst>> {
        let is_possible = |burst: &Burst| has_network || !burst.needs_network();
        ensure!(
            wanted.iter().all(is_possible),
            "links can be cut, stalled or reset only if no cluster is named"
        );
        let chosen = if wanted.is_empty() { clap::ValueEnum::value_variants() } else { wanted };
        Ok(chosen.iter().copied().filter(is_possible).collect())
    }

    pub(crate) fn needs_network(self) -> bool {
        use Burst::{Cut, OneWayCut, PartialCut, PowerOff, Reset, Split, Stall};
        matches!(self, PowerOff | Cut | OneWayCut | PartialCut | Split | Reset | Stall)
    }
}
