//! What passes between sealed members before a map follows one under which members may lag (E6).

use crate::model::ids::{CutNumber, Epoch, MemberIndex, ShardId};
use crate::model::metadata::Cut;
use crate::wire::log::{Chunk, Image};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// What a sealed node is asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TailRequest {
    /// From a coordinator to an active member: keep these cuts. The answer is its [`Reach`].
    Take {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// Those that the member lacks, oldest first.
        cuts: Vec<Cut>,
        /// The last cut, once it can no longer be lost. The answer then comes when the member has applied that.
        committed: Option<CutNumber>,
    },
    /// From a coordinator to a new holder: copy the unsettled chunks of these shards, and answer only then.
    Copy {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// From the last cut of the old one that is known to have settled, to the last of all.
        unsettled: Range<CutNumber>,
        /// By rising shard.
        errands: Vec<Errand>,
    },
    /// From a new holder to an old one: some of those chunks.
    Give {
        /// The cluster and epoch of the old map.
        map: (u64, Epoch),
        /// Only a member that has applied the last of these cuts, and no more, answers.
        unsettled: Range<CutNumber>,
        /// What is wanted, the most urgent first.
        marks: Vec<Mark>,
    },
}

/// What it answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TailResponse {
    /// It has come so far.
    Reached(Reach),
    /// It has every copy.
    Copied,
    /// It has long had nothing from these sources, and some shard has no others.
    Unanswered(Vec<MemberIndex>),
    /// One for each mark, until the room is used up.
    Given(Vec<Part>),
}

/// How far a member has come in the cuts of its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "TailReach")]
pub struct Reach {
    /// The last that it holds.
    pub stored: CutNumber,
    /// The last that it has applied.
    pub applied: CutNumber,
}

/// One shard whose unsettled chunks a new holder is to copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Errand {
    /// The shard.
    pub shard: ShardId,
    /// Its holders in the old map that have applied the last cut, in the order in which to ask them.
    pub sources: Vec<MemberIndex>,
    /// Whether it is to be a spare, and so needs the records that those chunks change.
    pub wants_images: bool,
}

/// How much of a shard's unsettled chunks has come from one source. Each source divides them in its own way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The shard.
    pub shard: ShardId,
    /// Whole chunks, with their images.
    pub chunks: u64,
    /// Bytes of the chunk after those.
    pub bytes: u64,
    /// If images are wanted: the entries of that chunk whose images have come.
    pub entries: Option<u64>,
}

/// What follows a [`Mark`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "TailPart")]
pub struct Part {
    /// The cut before the first unsettled one. The source may have heard of a later settling than the coordinator.
    pub after: CutNumber,
    /// More of the chunk within which the mark is.
    #[serde(with = "serde_bytes")]
    pub rest: Vec<u8>,
    /// Further chunks, of which the last may be only begun.
    pub chunks: Vec<Chunk>,
    /// As of the last cut.
    pub images: Vec<Image>,
    /// Where it leads, unless that is the end.
    pub next: Option<Mark>,
}
