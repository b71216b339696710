//! The disks of a run and their faults, as a script has them, and how a seed picks them.

use crate::dice::{Dice, micros, millis};
use crate::faults::script::Span;
use farline_protocol::redo::Sizes;
use serde::{Deserialize, Serialize};

/// How every node's disk and log behave when there is no fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskPlan {
    /// The longest that a sync takes.
    pub sync: Span,
    /// How far the floor stays behind, while `durable` is stuck.
    pub floor_lag: Span,
    /// How often the files are read again.
    pub reread: Span,
    pub file_bytes: u64,
    pub frame_bytes: usize,
    pub queue_bytes: usize,
    pub piece_bytes: u64,
}

/// None of these excuses the cluster from anything but advancing `durable`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiskFault {
    /// The next call does not return for so long.
    Hang { lasts: Span },
    /// Each sync takes up to so long.
    Slow { sync: Span, lasts: Span },
    /// Something else takes all its room but so much.
    Fill { leaves_bytes: u64, lasts: Span },
    /// So many calls fail, and a sync that does loses its bytes.
    Fail { one_in: u32, lasts: Span },
    /// Some file is damaged, and nobody is told.
    Rot,
    /// This befalls it before its node next starts.
    Return(Fate),
}

/// What may happen to a disk while no process has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fate {
    /// It is put back as it was at some earlier moment.
    Old,
    Damaged,
    Empty,
}

impl Fate {
    pub const ALL: [Fate; 3] = [Fate::Old, Fate::Damaged, Fate::Empty];
}

/// The end of a run in which the power fails, once or more.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Blackout {
    pub cuts: Vec<PowerCut>,
}

/// Machines go by their places among those that have had a node, counted round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PowerCut {
    /// These keep their power, unless fewer than three would then lose it.
    pub spares: Vec<usize>,
    /// What befalls their disks, as long as no more than two machines' are faulty. With no fate, the machine stays away.
    pub fates: Vec<(usize, Option<Fate>)>,
    /// How many changes the configuration store forgets.
    pub store_loses: usize,
    /// Whether the nodes come back at other addresses, and whether only their processes have ended.
    pub moves: bool,
    pub keeps_boot: bool,
    pub restarts_within: Span,
    /// It strikes some of the disks as their nodes start.
    pub disk_fault: Option<DiskFault>,
    /// The next cut comes so long after the recovery has begun. Otherwise the cluster `then` takes updates for so long.
    pub again: Option<Span>,
    pub then: Span,
}

impl Blackout {
    pub fn draw(dice: &mut Dice) -> Blackout {
        Blackout { cuts: (0..dice.u8(1..=5)).map(|_| PowerCut::draw(dice)).collect() }
    }
}

impl PowerCut {
    fn draw(dice: &mut Dice) -> PowerCut {
        let fate = |dice: &mut Dice| (dice.usize(..24), (!dice.one_in(3)).then(|| dice.pick(&Fate::ALL)));
        let span = |dice: &mut Dice, least, most| Span::rounded(dice.time(millis(least), millis(most)));
        PowerCut {
            spares: (0..dice.pick(&[0, 0, 0, 0, 0, 0, 1, 2])).map(|_| dice.usize(..24)).collect(),
            fates: (0..dice.pick(&[0, 0, 1, 2, 2])).map(|_| fate(dice)).collect(),
            store_loses: dice.pick(&[0, 0, 0, 0, 0, 1, 3, 1000]),
            moves: dice.one_in(4),
            keeps_boot: dice.one_in(3),
            restarts_within: span(dice, 10, 8000),
            disk_fault: dice.one_in(4).then(|| DiskFault::draw(dice)).filter(|&it| it != DiskFault::Rot),
            again: dice.one_in(3).then(|| span(dice, 20, 1500)),
            then: span(dice, 10, 4000),
        }
    }
}

impl DiskPlan {
    /// The sizes are so small that tables of a few records fill files, renew their bases and overflow the queue.
    pub fn draw(dice: &mut Dice) -> DiskPlan {
        let queue_bytes = dice.pick(&[16 << 10, 32 << 10, 256 << 10, 4 << 20]);
        DiskPlan {
            sync: Span::rounded(dice.time(micros(200), millis(100))),
            floor_lag: Span(millis(dice.pick(&[300, 1000, 3000, 60_000]))),
            reread: Span(millis(dice.pick(&[1000, 5000, 5000, 86_400_000]))),
            file_bytes: dice.spread(512, 64 << 10),
            frame_bytes: dice.spread(128, 8 << 10) as usize,
            queue_bytes: queue_bytes as usize,
            piece_bytes: dice.spread(256, (queue_bytes / 8).min(16 << 10)),
        }
    }

    pub fn sizes(self) -> Sizes {
        Sizes {
            queue_bytes: self.queue_bytes,
            window_bytes: self.queue_bytes / 16,
            frame_bytes: self.frame_bytes,
            file_bytes: self.file_bytes,
            piece_bytes: self.piece_bytes,
            renewal_bytes_min: self.file_bytes,
            reread_interval: self.reread.0,
            floor_lag: self.floor_lag.0,
        }
    }
}

impl DiskFault {
    pub fn draw(dice: &mut Dice) -> DiskFault {
        let (least, most) = dice.pick(&[(10, 400), (400, 2500), (2500, 10_000)]);
        let lasts = Span::rounded(dice.time(millis(least), millis(most)));
        match dice.u8(..9) {
            0 | 1 => DiskFault::Hang { lasts },
            2 => DiskFault::Slow { sync: Span::rounded(dice.time(millis(100), millis(2000))), lasts },
            3 | 4 => DiskFault::Fill { leaves_bytes: dice.spread(1, 32 << 10), lasts },
            5..=7 => DiskFault::Fail { one_in: dice.pick(&[1, 3, 10, 50]), lasts },
            _ => DiskFault::Rot,
        }
    }
}
