//! Numbers of different kinds, as different types.

use serde::{Deserialize, Serialize};

macro_rules! ids {
    ($($(#[$doc:meta])* $name:ident($number:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $number);

        impl $name {
            /// The number after this one.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }

            /// The number, for indexing.
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }
    )*};
}

ids! {
    /// Numbers the maps.
    Epoch(u32);
    /// Numbers the cuts. The count runs on from one epoch to the next.
    CutNumber(u64);
    /// One life of one node process, drawn at random.
    NodeId(u64);
    /// A node's position in one map's list of members.
    MemberIndex(u16);
    /// A part of every table, which has its own replicas.
    ShardId(u16);
    /// A table. A cluster never uses an id twice.
    TableId(u32);
    /// One session of one writer, from joining to eviction. A cluster never uses a number twice.
    Incarnation(u64);
    /// The memory that every node sets aside for a writer during one incarnation.
    WriterId(u16);
    /// Numbers an incarnation's batches, from 1.
    BatchNumber(u64);
    /// Numbers the times that a writer asks for locks, from 1.
    WaveNumber(u64);
    /// A writer's number for an update that it has forwarded to the combiner.
    RequestId(u32);
    /// A piece of long work on a node, drawn at random by the client that starts it.
    JobId(u64);
    /// An order to the sequencer, however often it is sent. Its client draws that at random.
    OrderId(u64);
}

impl CutNumber {
    /// Stands for the last cut of an epoch, whichever that turns out to be.
    pub const END: CutNumber = CutNumber(u64::MAX);
}

impl Incarnation {
    const COMBINERS_FROM: u64 = 1 << 38;

    /// The combiner of an epoch, which is a writer too.
    pub fn combiner(epoch: Epoch) -> Incarnation {
        Incarnation(Self::COMBINERS_FROM + u64::from(epoch.0))
    }

    /// Whether it is the combiner of any epoch.
    pub fn is_combiner(self) -> bool {
        self.0 >= Self::COMBINERS_FROM
    }
}
