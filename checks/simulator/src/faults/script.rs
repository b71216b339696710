//! A run, written down: its plan, and which faults strike whom, when and for how long.
//!
//! A script is complete before the run starts, so nothing that the protocol does can change it. It names
//! machines, nodes and roles, and says nothing of how a map is laid out.

use crate::disks::script::{Blackout, DiskFault};
use crate::plan::Plan;
use crate::stage::Machine;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

/// All that is needed to replay a run. As text it is [RON](https://docs.rs/ron), with a step on each line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Script {
    /// Picks the tables, the operations and the fabric's delays, and none of the steps.
    pub seed: u64,
    pub(crate) plan: Plan,
    pub(crate) steps: Vec<Step>,
}

impl fmt::Display for Script {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let style = ron::ser::PrettyConfig::new().depth_limit(2).indentor("  ");
        formatter.write_str(&ron::ser::to_string_pretty(self, style).map_err(|_| fmt::Error)?)
    }
}

impl FromStr for Script {
    type Err = ron::error::SpannedError;

    fn from_str(text: &str) -> Result<Script, Self::Err> {
        ron::from_str(text)
    }
}

/// A duration that is written as "2s 300ms".
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Span(#[serde(with = "humantime_serde")] pub Duration);

impl Span {
    /// To three digits, which is easier to read.
    pub fn rounded(duration: Duration) -> Span {
        let nanos = duration.as_nanos() as u64;
        let unit = 10u64.pow(nanos.max(1).ilog10().saturating_sub(2));
        Span(Duration::from_nanos(nanos / unit * unit))
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Step {
    /// Every worker starts a spree.
    Load,
    Wait(Span),
    /// Waits for a moment, and goes on without it after the span.
    Await(Moment, Span),
    Strike(Fault),
    /// The fault counts as one with the last, so the clients' waits are still timed from that.
    StrikeToo(Fault),
    /// Waits until the cluster has settled, and salvages it if it cannot.
    Mend,
    /// The power fails, and the run ends with the recoveries from that.
    Blackout(Blackout),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Moment {
    /// The configuration store has changed so many times, which is in mid-failover or mid-rebuild.
    ConfigurationChanges(u64),
    MapOpens,
    /// The node has made or been sent another cut.
    CutReaches(Victim),
    /// A map with no under-replicated shard has opened since the last crash, and knows of it.
    NoShardIsShort,
    /// An update is acknowledged of which a spare is one of the three holders.
    SpareHoldsUpdate,
    /// A change is acknowledged before three machines have it in a whole record.
    ChangeIsUnsettled,
}

/// A node, by its number or by its role at the time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Victim {
    /// The founders count from 0, and those that are added follow. A restart keeps the number.
    Node(usize),
    Sequencer,
    /// A node with a complete replica of the shard that has fewest left, if that is short of copies.
    LastHolder,
    /// The first holder that is alive of a shard which the last acknowledged update changed.
    HolderOfUpdate,
    /// The last such holder, which is a spare if there is one.
    SpareOfUpdate,
    /// Whoever has claimed the latest epoch.
    Coordinator,
    /// A node with the one of such changes that fewest have, by preference in the whole record.
    KeeperOfUnsettled,
    /// The same, by preference one that has only the change.
    BackerOfUnsettled,
    /// The new holder that was last told to copy an epoch's tail.
    CopierOfTail,
    /// The old holder that was last asked for a part of one.
    SourceOfTail,
    /// A witness that is alive, other than the sequencer.
    Witness,
}

/// Who has opened a link. A worker has the number of its place in the plan, and so does its replacement.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Caller {
    Node(usize),
    Worker(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    StopWorker {
        worker: usize,
        stop: Stop,
        at: When,
        lasts: Span,
    },
    /// A worker dies as it posts, and the agents get to that only when another writer has its writer id.
    StrandPost {
        lasts: Span,
    },
    /// What has crashed starts again afterwards.
    Crash {
        node: Victim,
        extent: Extent,
        lasts: Span,
    },
    /// The sequencer dies as it sends a cut, so that only some members get it.
    CrashInMidCut {
        lasts: Span,
    },
    /// They crash when the next change of map has come to this step.
    CrashDuringChange {
        step: ChangeStep,
        nodes: Vec<Victim>,
        extent: Extent,
        lasts: Span,
    },
    /// This befalls one in so many of the posts that reach the node.
    SpoilPosts {
        node: Victim,
        mishap: Mishap,
        one_in: u32,
        lasts: Span,
    },
    Sicken {
        node: Victim,
        illness: Illness,
        lasts: Span,
    },
    /// Every node keeps stalling for 5 to 200 ms. The worst runs for about the `gap` between two stalls.
    Hiccups {
        gap: Span,
        lasts: Span,
    },
    /// One such stall.
    Stall {
        node: Victim,
        lasts: Span,
    },
    /// It strikes the disk of a node that is alive.
    Disk {
        node: Victim,
        fault: DiskFault,
    },
    AddNode(Machine),
    Drain(usize),
    /// One link is held up, and loses nothing.
    LagLink {
        from: Caller,
        to: usize,
        part: LinkPart,
        lasts: Span,
    },
    ResetLink {
        from: Caller,
        to: usize,
    },
    /// Links are reset again and again.
    FlapLinks {
        lasts: Span,
    },
    /// The workers' links are reset in bursts, and what they carried is slow to land.
    FrayLinks {
        lasts: Span,
    },
    /// The machines of these nodes are cut off, with the workers on them.
    CutOff {
        nodes: Vec<Victim>,
        from: Others,
        stops: Traffic,
        lasts: Span,
    },
    /// As a large network does all the time, so it is not among the two failures that the data must survive.
    LosePeers {
        node: Victim,
        peers: Vec<Machine>,
        lasts: Span,
    },
    /// Every worker keeps so many operations open. No time bound holds until it ends.
    Overload {
        window: usize,
        lasts: Span,
    },
    StopRegister {
        lasts: Span,
    },
    /// The configuration store loses some of its answers.
    FlawRegister {
        lasts: Span,
    },
    /// The configuration store is down, and comes back without so many of its last changes. It may have had no more.
    RestoreRegister {
        loses: usize,
        lasts: Span,
    },
    /// Each request to the configuration store takes so much longer.
    SlowRegister {
        by: Span,
        lasts: Span,
    },
}

/// The steps of a change of map, in their order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangeStep {
    Claimed,
    Sealing,
    HalfSealed,
    Settling,
    Levelling,
    Copying,
    Drawn,
    Recorded,
    HalfOpened,
    Serving,
}

impl ChangeStep {
    /// Those that any change has.
    pub const ALL: [ChangeStep; 8] = {
        use ChangeStep::*;
        [Claimed, Sealing, HalfSealed, Settling, Drawn, Recorded, HalfOpened, Serving]
    };
    /// The steps at which an epoch's tail is in fewer hands than it will be. The first two are only in such an epoch.
    pub const OVER_A_TAIL: [ChangeStep; 5] = {
        use ChangeStep::*;
        [Levelling, Copying, Copying, Drawn, Recorded]
    };
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mishap {
    /// By up to so long. Only its own queue waits behind it.
    Late(Span),
    /// Some of its lines land, and its link is reset.
    Torn,
    /// None do.
    Dropped,
    /// It is confirmed, and has not landed. No fabric may do that, so the node counts as having failed.
    Vanished,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stop {
    Pause,
    /// Its clock stands still too. No script that is drawn has this, since bug 93 is open.
    HiddenPause,
    Kill,
}

/// At once, or when the worker next begins that step of a commit. The script goes on meanwhile.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum When {
    Once,
    Lock,
    Post,
    Ready,
    Wait,
}

/// How much a crash takes with it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Extent {
    Node,
    /// All its processes, and its links fall silent instead of closing.
    Machine,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Illness {
    Paused,
    /// Its own thread stops, and its agent does not.
    Stuck,
    /// Every step takes up to this long.
    Slow(Span),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkPart {
    Requests,
    Agent,
    Answers,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Others {
    All,
    AllButRegister,
    Only(Vec<Machine>),
}

/// As seen from the machine that is cut off.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Traffic {
    Everything,
    PacketsOut,
    PacketsIn,
    /// Both directions of the links that it opens.
    LinksOut,
    LinksIn,
    /// The same for new links only, as a firewall does.
    CallsOut,
    CallsIn,
}
