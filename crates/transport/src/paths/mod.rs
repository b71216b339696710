//! Decides which path a link takes: when its own is bad, which others to probe, and when to change.
//!
//! Nothing in this folder has a socket or reads a clock. Time is an argument, and probes are sent by a [`Network`], so a
//! simulator can run it as it is. The detectors say what is wrong with one link, and a [`PathTable`] what to do about it.
//! [`timing`] has the timers, and adds them up.

pub(crate) mod crawl_detector;
mod relay_health;
mod search;
mod slow_paths;
pub mod stall_detector;
mod table;
pub mod timing;

pub use relay_health::RelayHealth;
pub use table::{LinkState, PathTable};

use std::fmt::Debug;
use std::net::SocketAddr;
use std::time::Duration;

/// The members on other machines, and for each whether anything waits for it. Any of them may be a bridge. Only those
/// that are waited for are searched for, so that one which was paused and trails does not wake to a crowd of probes.
pub type Neighbours = Vec<(SocketAddr, bool)>;

/// One way to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Path {
    /// Straight there.
    Direct,
    /// Over the relay of the agent at this address.
    Bridge(SocketAddr),
    /// Over whichever client has offered to carry it.
    Ferry,
}

/// How a new link shows that its path works, before it takes another's place: by echoes, which the agent sends back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trial {
    /// One echo. A path may lose only its large packets, so it fills one in each direction.
    Packet,
    /// Then longer ones, until one is ample. Whoever times that learns whether the path is fast.
    Sprint,
}

/// How far a probe has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    /// Whether it has broken.
    pub has_failed: bool,
    /// Whether the agent that it has called has proved itself. Over a bridge, that is the bridge's.
    pub is_established: bool,
    /// Whether it has passed its [`Trial`].
    pub has_echoed: bool,
}

/// Sends the *path probes* of a [`PathTable`]. Each is a new link, which takes the old one's place if it is chosen.
pub trait Network {
    /// Dropping it closes the link.
    type Probe: Debug;
    /// What a link is for. A probe can replace only a link with the same purpose.
    type Purpose: Copy + Debug + PartialEq;

    /// Whether the machine's back-off lets a probe go to `peer` now, directly or else over a bridge.
    fn take_turn(&mut self, peer: SocketAddr, is_direct: bool) -> bool;

    /// Tells the back-off that one has been answered over a bridge.
    fn bridge_has_answered(&mut self, peer: SocketAddr, took: Duration);

    /// Sends one with its first echo, if that path can be had.
    fn send(&mut self, peer: SocketAddr, purpose: Self::Purpose, path: Path) -> Option<Self::Probe>;

    /// Moves it on. In each turn this is called once for each of the table's [probes](PathTable::probes), in their order.
    fn advance(&mut self, probe: &mut Self::Probe, trial: Trial) -> Progress;
}
