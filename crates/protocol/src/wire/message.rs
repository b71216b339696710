//! The calls that a node answers. A client makes none for an ordinary read, or for a commit once it is seated.

use crate::map::{Map, Member, Streamed};
use crate::model::activity::Activity;
use crate::model::ids::{CutNumber, Epoch, Incarnation, JobId, NodeId, ShardId, TableId, WriterId};
use crate::model::job::{Job, Progress, ScanCommand, StateId};
use crate::model::metadata::{Cut, Metadata, Pin};
use crate::model::session_outcome::SessionOutcome;
use crate::model::table::{TableEntry, TableSpec};
use crate::wire::excerpt::{Excerpt, Passage};
use crate::wire::rescue::{Holding, Inventory, Step};
use crate::wire::snapshot::Snapshot;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;
use zerocopy::IntoBytes;

pub(crate) const TOO_FEW_MACHINES: &str =
    "an update needs three machines with room for it, and the cluster has fewer";
pub(crate) const BOOTSTRAPPED_ANEW: &str = "the cluster has been founded anew since this client connected";

/// What a node can be asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    /// Any node: what it last knew of the cluster, if that is newer than this.
    Describe(Option<Version>),
    /// Any node: its [`Report`].
    Report,
    /// The sequencer: something that takes effect in a cut, and is answered when the cut closes.
    Command(Command),
    /// The same, from a client that holds this description and need not be sent it again.
    CommandHolding(Command, MetadataVersion),
    /// Any node: hand its shards over to others, and then leave.
    Drain,
    /// From a node: its [`Condition`].
    Probe {
        /// The asker, if it wants to become a member.
        applicant: Option<Applicant>,
    },
    /// From a coordinator: stop taking part in earlier epochs, and say how far it came.
    Seal {
        /// Whom the coordinator means, since another process may have its address by now.
        node: NodeId,
        /// The epoch that has been claimed.
        epoch: Epoch,
        /// The last map that was opened.
        base: Arc<Map>,
    },
    /// From a coordinator: apply up to the last cut of the old epoch.
    Settle {
        /// The epoch that has been claimed.
        epoch: Epoch,
        /// That cut.
        last: Cut,
        /// For a newcomer: the metadata after it.
        metadata: Option<Metadata>,
    },
    /// From a coordinator: the configuration store records this map as opened.
    Open(Arc<Map>),
    /// Any node: how a job is going, after starting this one if the id is new.
    Job(JobId, Option<Job>),
    /// From an operator: the members that this one waits for, since some shard has no complete replica.
    Salvage {
        /// Whom the operator means, since another process may have its address by now.
        node: NodeId,
        /// The last map that was opened.
        epoch: Epoch,
        /// If these are the very ones, the node claims an epoch without them.
        given_up: Option<Vec<NodeId>>,
    },
    /// From the sequencer: apply a cut, and answer only then. Asking twice does no harm.
    Apply {
        /// The cut.
        cut: Cut,
        /// The epoch in which it was made.
        epoch: Epoch,
        /// The cluster, since one that is founded anew counts its epochs from the start.
        cluster: u64,
    },
    /// From an heir: a part of what the node held when it was left out.
    Excerpt {
        /// Whom the heir means, since another process may have its address by now.
        node: NodeId,
        /// The heir's map. A node that has yet to hear of it may hold a cut that is to be undone, and says `NoNews`.
        epoch: Epoch,
        /// The epoch that left it out.
        parting: Epoch,
        /// The part.
        passage: Passage,
    },
    /// From an operator: one step towards a checkpoint of what is left.
    Rescue {
        /// Whom the operator means.
        node: NodeId,
        /// The last map that was opened.
        epoch: Epoch,
        /// Which of its tables.
        holding: Holding,
        /// What to do.
        step: Step,
    },
}

impl Request {
    /// Whether an operator asks it in order to mend the cluster, which no crowd of clients may hinder.
    pub(crate) fn is_for_recovery(&self) -> bool {
        matches!(self, Request::Drain | Request::Salvage { .. } | Request::Rescue { .. })
    }
}

/// What the sequencer can be asked. Asking twice does no harm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Nothing, but the answer is no older than the question.
    Describe,
    /// Keep the present state readable for long.
    Pin(Pin),
    /// Create a table.
    Create(TableSpec),
    /// Drop a table, if it exists.
    Drop(TableId),
    /// Have every node scan over the present state.
    Scan(ScanCommand),
    /// Give the tables that a checkpoint has been loaded into their names, all at once.
    Restored(StateId, Vec<(TableId, String)>),
    /// Give this writer a writer id.
    Join {
        /// The cluster that its incarnations belong to.
        cluster: u64,
        /// Its last incarnation, which is evicted first.
        previous: Option<Incarnation>,
        /// The one before that, whose departure it has learnt.
        forget: Option<Incarnation>,
    },
}

/// What a node answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Response {
    /// The cluster, after whatever was ordered.
    Described(ClientMetadata),
    /// The node knows nothing newer. After an order: `Described`, with the very description that was held.
    NoNews,
    /// The state that is kept.
    Pinned(Snapshot),
    /// The writer has a writer id.
    Joined {
        /// The cluster.
        description: ClientMetadata,
        /// Its writer id.
        writer_id: WriterId,
        /// Its new incarnation.
        incarnation: Incarnation,
        /// The first incarnation of this epoch. The locks of earlier ones are void.
        first_of_epoch: Incarnation,
        /// What became of the previous one, unless that is too long ago.
        session_outcome: Option<SessionOutcome>,
    },
    /// `Joined`, with the very description that was held.
    #[allow(missing_docs)]
    JoinedNoNews {
        writer_id: WriterId,
        incarnation: Incarnation,
        first_of_epoch: Incarnation,
        session_outcome: Option<SessionOutcome>,
    },
    /// The node's own state.
    Reported(Report),
    /// The order will never be carried out.
    Rejected(Rejection),
    /// This node cannot answer now, for the given reason. Look at the map, and ask again.
    NotNow(String),
    /// No map can follow the last one, for the given reason.
    Blocked(String),
    /// It has been done.
    Done,
    /// The answer to a probe.
    Alive(Condition),
    /// The node has sealed.
    Sealed(Sealed),
    /// How a job is going.
    Job(Progress),
    /// The members that the node waits for, in the map's order.
    Missing(Vec<NodeId>),
    /// A part of a relic.
    Excerpt(Excerpt),
    /// What a rescue can find on the node.
    Inventory(Inventory),
    /// Too many orders are waiting, so this one was not taken and nothing has happened. Ask again.
    Busy(String),
}

impl Response {
    /// The short form of the answer to an order, if the description in it is the one that the asker holds.
    pub fn abridged(&self, held: MetadataVersion) -> Option<Response> {
        match *self {
            Response::Described(ref description) if description.metadata_version() == held => {
                Some(Response::NoNews)
            }
            Response::Joined {
                ref description,
                writer_id,
                incarnation,
                first_of_epoch,
                ref session_outcome,
            } if description.metadata_version() == held => Some(Response::JoinedNoNews {
                writer_id,
                incarnation,
                first_of_epoch,
                session_outcome: session_outcome.clone(),
            }),
            _ => None,
        }
    }

    /// Undoes [`abridged`](Self::abridged). `held` must be what the order named, not what has been learnt
    /// since, which may come from a cut that has yet to close.
    pub(crate) fn in_full(self, held: ClientMetadata) -> Response {
        match self {
            Response::NoNews => Response::Described(held),
            Response::JoinedNoNews { writer_id, incarnation, first_of_epoch, session_outcome } => {
                Response::Joined {
                    description: held,
                    writer_id,
                    incarnation,
                    first_of_epoch,
                    session_outcome,
                }
            }
            other => other,
        }
    }
}

/// A node that wants to become a member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applicant {
    /// Who it is.
    pub member: Member,
    /// How it fares with the members.
    pub standing: Standing,
    /// The map whose members it has tried.
    pub epoch: Epoch,
}

/// How an applicant fares with the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// It has passed its probation.
    ReachesAll,
    /// It misses some members of a map that takes no updates.
    ReachesSome,
    /// It is prompt, and so is the member that it tells. It could replace those that are not.
    Reserve,
}

/// How a node is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    /// Who it is.
    pub member: Member,
    /// The last epoch that it has sealed for.
    pub sealed: Epoch,
    /// The epoch that it serves in.
    pub serving: Option<Epoch>,
    /// Whether it has the whole of every shard that this epoch's map gives it.
    pub rebuilt: bool,
    /// The under-replicated shards that it is rebuilding and has all of, from its stream or from relics.
    pub completed: Vec<ShardId>,
    /// Whether it has signs of its own that it is slow.
    pub is_slow: bool,
    /// Whether its own thread has lately stood still, which is one of those signs.
    pub has_gaps: bool,
    /// How busy it has lately been.
    pub effort: Effort,
    /// The members that it cannot reach in good time.
    pub suspects: Vec<NodeId>,
    /// Those of them that do answer, but too slowly.
    pub laggards: Vec<NodeId>,
    /// How many members its own claim keeps, while that waits for them to seal or settle.
    pub proposing: Option<usize>,
}

/// How a node's busiest thread, and its machine, have lately spent their time, in thousandths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    /// The thread ran.
    pub running_permille: u16,
    /// It was ready to, and waited for a core. The rest went in sleep, or it was stopped.
    pub waiting_permille: u16,
    /// The cores that it may use were busy, on average, with anything that does not give way to it.
    pub cores_busy_permille: u16,
}

/// How far a node came in the old epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// The last cut that it holds. A newcomer has none.
    pub last: Option<Cut>,
    /// If it was the sequencer: the last cut that closed.
    pub closed: Option<CutNumber>,
    /// See [`Condition::rebuilt`].
    pub rebuilt: bool,
    /// See [`Condition::completed`].
    pub completed: Vec<ShardId>,
    /// How far its stream came, if every image that it took is installed.
    pub streamed: Option<Streamed>,
}

/// Why an order was turned down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// The name is taken.
    #[error("table {0:?} already exists")]
    TableExists(String),
    /// Some node has no room.
    #[error("{0}")]
    TooLarge(String),
    /// The question makes no sense.
    #[error("{0}")]
    Invalid(String),
}

/// Orders descriptions: the epoch, and how many times tables have been created, dropped or renamed.
pub type Version = (Epoch, u64);

/// Names one description: the cluster, since one that is founded anew counts from the start, and the version.
pub type MetadataVersion = (u64, Version);

/// What a client needs to know of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ClientMetadata {
    /// How new it is.
    pub version: Version,
    /// The map.
    pub map: Arc<Map>,
    /// The tables, by rising id.
    pub tables: Vec<Arc<TableEntry>>,
}

impl ClientMetadata {
    pub(crate) fn new(map: &Arc<Map>, metadata: &Metadata) -> ClientMetadata {
        let tables = metadata.tables.values().cloned().collect();
        ClientMetadata { version: (map.epoch, metadata.table_changes), map: Arc::clone(map), tables }
    }

    /// Its name. Descriptions with the same one are equal.
    pub fn metadata_version(&self) -> MetadataVersion {
        (self.map.cluster, self.version)
    }

    /// The table with this id.
    #[inline]
    pub fn table(&self, table: TableId) -> Option<&Arc<TableEntry>> {
        self.tables
            .binary_search_by_key(&table, |entry| entry.shape.table)
            .ok()
            .map(|index| &self.tables[index])
    }
}

/// What the process around a node says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The processor time that all its threads have used.
    pub cpu_seconds: f64,
    /// The bytes that its agent has received and sent.
    pub wire_bytes: u64,
    /// Memory that it has yet to touch for the first time.
    pub untouched_bytes: u64,
    /// Gaps that its agent has opened between the lines of an operation.
    pub gaps_opened: u64,
    /// WRITEs that its agent has held back.
    pub writes_held: u64,
    /// Requests that its agent has rejected for their key.
    pub keys_rejected: u64,
    /// Lines that its agent has fetched for READs.
    pub lines_read: u64,
    /// Connections that did not know the secret.
    pub links_denied: u64,
    /// Links to it that ended because a frame was damaged, in either direction.
    pub frames_damaged: u64,
    /// What it may spend on tables.
    pub memory_bytes: u64,
    /// Where it serves metrics, if it does.
    pub metrics: Option<SocketAddr>,
    /// What the node itself says.
    pub activity: Box<Activity>,
}

/// Encodes a message as words.
pub fn encode(message: &impl Serialize) -> Vec<u64> {
    let bytes = postcard::to_stdvec(message).expect("messages are plain data");
    let mut words = vec![0u64; bytes.len().div_ceil(8)];
    words.as_mut_bytes()[..bytes.len()].copy_from_slice(&bytes);
    words
}

/// Decodes what [`encode`] wrote, or says why it cannot.
pub fn decode<T: DeserializeOwned>(words: &[u64]) -> Result<T, String> {
    postcard::from_bytes(words.as_bytes())
        .map_err(|error| format!("a message of {} words is malformed: {error}", words.len()))
}
