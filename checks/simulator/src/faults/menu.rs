//! The kinds of fault that a seed's script is drawn from. Each run has only some of them, because a uniform
//! mixture of everything would never hammer any one weakness.

use crate::dice::Dice;
use crate::plan::{
    CRASHING_SEEDS, DROPPING_SEEDS, FORGETFUL_SEEDS, LAGGING_SEEDS, LARGE_SEEDS, LIMPING_SEEDS,
    OVERLOADED_SEEDS, RACING_SEEDS, SIZEABLE_SEEDS, SLUGGISH_SEEDS, STALLING_SEEDS, TAIL_SEEDS,
    TRAILING_SEEDS, has_hiccups,
};

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    PauseWorker,
    KillWorker,
    LagLink,
    ResetLink,
    FlapLinks,
    CrashNode,
    CrashMachine,
    /// Each of the two is a node or a machine.
    CrashTwo,
    PauseNode,
    StickNode,
    /// By anything from 2 ms to a second.
    SlowNode,
    /// By 80 to 300 ms, which may be too little for it to be dropped.
    HamperNode,
    /// One to three nodes, by 80 to 400 ms, and for at least 5 s.
    HamperSeveral,
    /// One or two machines are cut off, with the workers on them.
    Isolate,
    CutOneWay,
    /// A machine is cut off from about a third of the others.
    CutPartly,
    StopRegister,
    FlawRegister,
    /// The configuration store goes back or is emptied, while another fault changes the map.
    RestoreRegister,
    AddNode,
    DrainNode,
    /// Two machines lose each other for a second or two.
    LoseOnePeer,
    /// A machine loses many of its peers for a second or two.
    LoseManyPeers,
    /// One of those two overlaps with [`Kind::CrashTwo`], and all of it counts as one fault.
    LosePeersAndCrashTwo,
    FrayLinks,
    StrandPost,
    CrashInMidCut,
    /// The sequencer's machine is cut off for long enough that the others go on without it.
    IsolateSequencer,
    /// Up to three live nodes are dropped in turn, and then the complete replicas of an under-replicated shard crash.
    DropAndCrashTwo,
    /// A node trails and comes back, and two others crash at some step of that.
    ReturnAndCrashTwo,
    Overload,
    /// A node trails and a spare crashes. Two more crash whenever no shard is under-replicated.
    CrashWheneverWhole,
    /// Some replica is missing, an update is acknowledged, and two of its holders crash.
    CrashHoldersOfUpdate,
    /// Up to three nodes stall, cuts go on if they can, and up to two nodes crash before the stalls are over.
    StallAndCrash,
    /// Some nodes' posts are late, torn or dropped.
    SpoilPosts,
    /// One node confirms posts that it does not have.
    LoseConfirmedPosts,
    CrashDuringChange,
    /// Machines are drained or added until their number has passed eight.
    CrossEight,
    /// Up to a third of the members fall behind, by 50 ms to over a second.
    Lag,
    /// Meanwhile two crash that have a change which those lack, at once or during the change of map.
    LagAndCrashTwo,
    /// A member is left out with updates that it lacks, and others crash as those are applied and copied.
    CrashOverTail,
    /// Meanwhile three or more crash, up to nearly all.
    LagAndCrashMany,
}

/// The menus that a plan draws from. A kind that is listed twice comes twice as often. Any change to a
/// menu changes the scripts of its seeds, so a new kind belongs in a new range of seeds.
impl Kind {
    const ON_WORKERS: &[Kind] = {
        use Kind::*;
        &[PauseWorker, PauseWorker, KillWorker, LagLink, ResetLink, FlapLinks, FlapLinks]
    };
    const ON_THE_CLUSTER: &[Kind] = {
        use Kind::*;
        &[
            CrashNode,
            CrashMachine,
            CrashTwo,
            PauseNode,
            StickNode,
            SlowNode,
            Isolate,
            Isolate,
            CutOneWay,
            CutPartly,
            StopRegister,
            FlawRegister,
            AddNode,
            DrainNode,
        ]
    };
    const ON_LARGE_CLUSTERS: &[Kind] = {
        use Kind::*;
        &[LoseOnePeer, LoseManyPeers, LosePeersAndCrashTwo, LosePeersAndCrashTwo]
    };
    const ON_SIZEABLE_CLUSTERS: &[Kind] = {
        use Kind::*;
        &[
            SpoilPosts,
            SpoilPosts,
            LoseConfirmedPosts,
            CrashDuringChange,
            CrashDuringChange,
            CrashDuringChange,
            DrainNode,
            CrossEight,
        ]
    };
    const ON_LAGGING_CLUSTERS: &[Kind] = {
        use Kind::*;
        &[Lag, Lag, LagAndCrashTwo, LagAndCrashTwo, LagAndCrashTwo, LagAndCrashTwo, LagAndCrashMany]
    };
    /// What the earlier ranges aim at, and a cluster that goes round must bear too.
    const OF_EARLIER_RANGES: &[Kind] = {
        use Kind::*;
        &[
            HamperSeveral,
            LoseManyPeers,
            FrayLinks,
            StrandPost,
            CrashInMidCut,
            IsolateSequencer,
            DropAndCrashTwo,
            ReturnAndCrashTwo,
            CrashHoldersOfUpdate,
            StallAndCrash,
            SpoilPosts,
            CrashDuringChange,
        ]
    };
    const ON_RARE_RACES: &[Kind] = {
        use Kind::*;
        &[FrayLinks, FrayLinks, StrandPost, CrashInMidCut, IsolateSequencer]
    };
}

pub fn draw(seed: u64, dice: &mut Dice) -> Vec<Kind> {
    let mut all = Kind::ON_WORKERS.to_vec();
    if !dice.one_in(6) {
        all.extend(Kind::ON_THE_CLUSTER);
    }
    let count = dice.usize(1..=8);
    let mut menu: Vec<_> = (0..count).map(|_| dice.pick(&all)).collect();
    if LARGE_SEEDS.contains(&seed) {
        menu.extend((0..count).map(|_| dice.pick(Kind::ON_LARGE_CLUSTERS)));
    } else if SLUGGISH_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::HamperNode; count]);
    } else if LIMPING_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::HamperSeveral; count]);
    } else if RACING_SEEDS.contains(&seed) {
        menu.extend((0..2 * count).map(|_| dice.pick(Kind::ON_RARE_RACES)));
    } else if STALLING_SEEDS.contains(&seed) {
        menu.extend([Kind::HamperSeveral, Kind::LagLink, Kind::LagLink].repeat(count));
    } else if DROPPING_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::DropAndCrashTwo; 3 * count]);
    } else if TRAILING_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::ReturnAndCrashTwo; 3 * count]);
    } else if OVERLOADED_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::Overload; count]);
    } else if CRASHING_SEEDS.contains(&seed) {
        menu.extend([Kind::CrashWheneverWhole, Kind::CrashHoldersOfUpdate].repeat(2 * count));
    } else if FORGETFUL_SEEDS.contains(&seed) {
        menu.extend(vec![Kind::RestoreRegister; 2 * count]);
    } else if SIZEABLE_SEEDS.contains(&seed) {
        menu.extend((0..3 * count).map(|_| dice.pick(Kind::ON_SIZEABLE_CLUSTERS)));
        // That waits for a calm, and hiccups last as long as the script.
        menu.iter_mut()
            .filter(|it| **it == Kind::LoseConfirmedPosts && has_hiccups(seed))
            .for_each(|it| *it = Kind::SpoilPosts);
    } else if LAGGING_SEEDS.contains(&seed) {
        menu.extend((0..2 * count).map(|_| dice.pick(Kind::ON_LAGGING_CLUSTERS)));
        menu.extend((0..count).map(|_| dice.pick(Kind::OF_EARLIER_RANGES)));
        menu.extend(vec![Kind::CrashOverTail; if TAIL_SEEDS.contains(&seed) { 8 * count } else { 0 }]);
        // These wait for a calm too.
        menu.iter_mut()
            .filter(|it| {
                matches!(it, Kind::LagAndCrashMany | Kind::CrashHoldersOfUpdate) && has_hiccups(seed)
            })
            .for_each(|it| *it = Kind::LagAndCrashTwo);
    } else if has_hiccups(seed) {
        menu.extend(vec![Kind::StallAndCrash; count]);
    }
    menu
}
