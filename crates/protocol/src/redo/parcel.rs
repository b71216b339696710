//! What passes between a node and the writer of its disk, and the sizes that both go by.

use super::errands::{Errand, Outcome};
use super::format::Frame;
use super::label::Labelled;
use crate::model::ids::CutNumber;
use crate::model::job::StateId;
use crate::model::reach::{Keep, Origin, Reach};
use crate::model::receipt::{Receipt, Stake};
use crate::timing::FLOOR_LAG;
use std::sync::Arc;
use std::time::Duration;

/// The defaults suit real disks. Tests make them small, so that tiny tables meet every rule.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// How much may wait for the disk. More than that ends every chain.
    pub queue_bytes: usize,
    /// Bases go on only while less than this is waiting, and add no more than this to one sync.
    pub window_bytes: usize,
    /// About how much one frame holds.
    pub frame_bytes: usize,
    /// About how much one file holds.
    pub file_bytes: u64,
    /// How much of a shard the node copies into a base before it looks up.
    pub piece_bytes: u64,
    /// However small the tables are, a base is renewed only after so much log.
    pub renewal_bytes_min: u64,
    /// How often the files are read again.
    pub reread_interval: Duration,
    /// P8: how far the floor stays behind the changes, while `durable` is stuck and every disk has room.
    pub floor_lag: Duration,
}

impl Default for Sizes {
    fn default() -> Sizes {
        Sizes {
            queue_bytes: 256 << 20,
            window_bytes: 16 << 20,
            frame_bytes: 1 << 20,
            file_bytes: 32 << 20,
            piece_bytes: 256 << 10,
            renewal_bytes_min: 64 << 20,
            reread_interval: Duration::from_secs(24 * 3600),
            floor_lag: FLOOR_LAG,
        }
    }
}

impl Sizes {
    /// What a disk needs for so many bytes of tables: their bases, the log until those are renewed, and a second set of
    /// bases beside the chains that a `durable` which is stuck still counts on.
    pub fn disk_bytes_for(&self, table_bytes: u64) -> u64 {
        let parts = [(table_bytes, 4), (self.renewal_bytes_min, 2), (self.file_bytes, 4)];
        parts.into_iter().map(|(bytes, times)| bytes.saturating_mul(times)).fold(0, u64::saturating_add)
    }

    /// The defaults, with a queue that takes no more than this.
    pub fn with_queue(queue_bytes: usize) -> Sizes {
        let usual = Sizes::default();
        Sizes { queue_bytes, window_bytes: usual.window_bytes.min(queue_bytes / 4), ..usual }
    }
}

/// What a node sends to the writer of its disk.
#[derive(Debug)]
pub struct Parcel(pub(super) Contents);

#[derive(Debug)]
pub enum Contents {
    Frames(Frames),
    Instructions(Instructions),
    Errand(Errand),
}

/// What the receipts ask of a disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Instructions {
    /// P7: the newest, which its label is to have.
    pub receipt: Option<Arc<Receipt>>,
    /// P18: what its cluster has released.
    pub released: Vec<Stake>,
    /// P8: by one that is in force.
    pub keep: Option<Keep>,
    /// P19: the checkpoint that has taken the place of the log.
    pub replaced_by: Option<StateId>,
}

/// Frames that are to be appended, and then synced.
#[derive(Debug)]
pub struct Frames {
    pub(super) origin: Origin,
    pub(super) run: u64,
    pub(super) frames: Vec<Frame>,
    /// Whether the run has had a base of every shard by the end of them.
    pub(super) is_whole: bool,
}

/// How a disk stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// That of the last parcel.
    pub origin: Origin,
    /// What its synced chains reach of that origin, in rising order.
    pub reaches: Vec<Reach>,
    /// What its files take.
    pub bytes: u64,
    /// What those take that the newest chains need, which a `durable` that got stuck now would hold on to.
    pub chain_bytes: u64,
    /// The lowest floor at which it need keep only those, and the chains of the receipt's cut.
    pub freeing_floor: Option<CutNumber>,
    /// What they could take, if that is known.
    pub room_bytes: Option<u64>,
    /// What is wrong with those, if anything is.
    pub damage: Option<String>,
    /// What its label says, once this process has synced that.
    pub label: Option<Labelled>,
    /// What its log stands for, once its label has been read.
    pub(super) stakes: Option<Vec<Stake>>,
    /// What has come of its last errand for a recovery.
    pub(super) errand: Option<Arc<Outcome>>,
    /// How many instructions it has taken.
    pub(super) instructions: u64,
    /// How many parcels of frames have been synced or given up.
    pub(super) parcels: u64,
    /// The last run that was given up, and why.
    pub(super) failure: Option<(u64, String)>,
}
