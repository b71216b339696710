//! The calls that a node answers. A client makes none for an ordinary read. For a commit it needs none once it is seated, and only listens for the news.

use crate::map::{COPIES, Difference, Floors, Inventory, Losses, Map, Member, Opened, Position, Predecessor};
use crate::model::activity::Activity;
use crate::model::durability::{DiskState, Durability};
use crate::model::history::History;
use crate::model::ids::{
    CutNumber, Epoch, Incarnation, JobId, MemberIndex, NodeId, OrderId, ShardId, TableId, WriterId,
};
use crate::model::job::{Job, Progress, RestoreCommand, ScanCommand, StateId};
use crate::model::metadata::{Cut, Metadata, Pin};
use crate::model::reach::Origin;
use crate::model::receipt::Receipt;
use crate::model::rescued::{Edition, Page, Rescued, SlotId};
use crate::model::session_outcome::SessionOutcome;
use crate::model::stop::{Dismissal, STOPPING, StopStep};
use crate::model::table::{TableEntry, TableSpec};
use crate::wire::comeback::{Attendance, Order, Prospect, Summons};
use crate::wire::disks::{Synced, Tidings};
use crate::wire::fetching::{CopyQuestion, FetchedPost};
use crate::wire::imaging::{Batches, ImageQuestion};
use crate::wire::listening::{Acknowledgement, Listener};
use crate::wire::log::{Image, LogRequest, LogResponse};
use crate::wire::passing::Call;
use crate::wire::remnants::{BatchName, Changes, Remnants};
use crate::wire::snapshot::Snapshot;
use crate::wire::stocktaking::{StockList, StockQuestion};
use crate::wire::tail::{TailRequest, TailResponse};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;
use zerocopy::IntoBytes;

pub(crate) const TOO_FEW_MACHINES: &str =
    "an update needs three machines with room for it, and the cluster has fewer";
const UNSEALED_WITNESSES: &str =
    "updates wait for nodes that may still serve reads under an earlier map; see `farline salvage`";
pub(crate) const BOOTSTRAPPED_ANEW: &str = "the cluster has been founded anew since this client connected";
/// Why a client of one history gets nothing from the nodes of another.
pub const REPAIRED: &str =
    "the cluster has been repaired since this client connected: connect anew, and open the tables again";
/// Why the operations end that such a client has under way.
pub const WENT_BACK: &str = "the cluster has been started anew or repaired since this client connected";
/// Why `sync` cannot return.
pub const NO_REDO_LOG: &str = "the cluster keeps no redo log, so only a checkpoint puts its records on disk";
/// Why a salvage could vouch for no record, nor even for the list of tables.
pub const LAST_CUT_IS_UNKNOWN: &str =
    "only nodes that trail are left, and they cannot tell which updates and tables they have missed";
/// The same, where members may lag.
pub const SURVIVORS_MAY_LAG: &str =
    "too few witnesses and nodes are left, and they cannot tell whether they all lagged behind the rest";
/// Why a salvage has stopped short.
pub const MORE_IS_AT_STAKE: &str = "further shards have turned out to lack the last updates, so nothing was given up: run `farline salvage` again";
/// Why the updates of some shards wait, while the others go on.
pub const SHARDS_ARE_CLOSED: &str =
    "a member's log is full, and no node has room for the shards that it is a spare of: add a node";
/// Why a node cannot say yet what a salvage would give up. The question is worth asking again.
pub const MAP_IS_CHANGING: &str = "the map is changing";

/// P21: why a cluster that has just come back takes none.
pub const MENDING: &str = "the cluster has come back, and takes changes once its records are in three memories and on three disks again";

/// Why a map takes no updates.
pub(crate) fn why_no_updates(map: &Map) -> String {
    let has_machines = map.witnesses().len() == COPIES;
    if has_machines && !map.makes_cuts() { UNSEALED_WITNESSES } else { TOO_FEW_MACHINES }.into()
}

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
    /// Any node: hand its shards over to others, and then leave. It begins once a map shows it. Until then
    /// it may yet be refused, which asking again tells.
    Drain,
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
        /// The shards that must lose nothing by that, since the operator has kept no files of them (E14).
        spared: Vec<ShardId>,
    },
    /// From a monitor: the node's [`Status`].
    Probe(Probe),
    /// From a client on the node's machine: these members have not responded to it for a while.
    Unreachable(Vec<NodeId>),
    /// From a node that wants to become a member.
    Enlist(Member),
    /// From a coordinator: stop taking part in earlier epochs, and say how far it came.
    Seal {
        /// Whom the coordinator means, since another process may have its address by now.
        node: NodeId,
        /// The cluster.
        cluster: u64,
        /// The last map that was opened. A node that has yet to hear of it is not sealed.
        base: Epoch,
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// The coordinator has no need of the cuts up to this one.
        known: CutNumber,
    },
    /// From a coordinator: keep this, in order to be active if the epoch opens.
    Settle {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// For an active member: the last cut of the old epoch, if it lacks that.
        cut: Option<Cut>,
        /// For any other node: the metadata after the last cut.
        metadata: Option<Box<Metadata>>,
    },
    /// The configuration store has recorded this map.
    Open(Arc<Opened>),
    /// From the sequencer to a witness: keep a cut, and do not apply it yet. Asking twice does no harm.
    Store(CutMessage),
    /// From the sequencer: apply a cut, and respond only then. Asking twice does no harm.
    Apply(CutMessage),
    /// From the sequencer: this cut will be made, and the configuration store has no room for its events. Keep them,
    /// in case it ends the epoch without this member.
    Preview(CutMessage),
    /// From a member that lacks posts, to their writers' partner, sealed or not: those of which it has copies.
    Copies(CopyQuestion),
    /// From a follower: some of the log.
    Log(LogRequest),
    /// From the sequencer to a spare: get an image of each record that these batches change, and respond only then.
    FetchImages(ImageQuestion),
    /// From the coordinator of a salvage: some of the member's images of one shard.
    ListImages {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// Where to begin.
        from: Position,
        /// Those from before this cut are of no use.
        since: CutNumber,
    },
    /// From the coordinator of a salvage to a stand-in: keep these, in order to serve them if the epoch opens.
    TakeImages {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// The images.
        images: Vec<Image>,
    },
    /// The sequencer: as `CommandHolding`, for a command that must not happen late or twice.
    Order(Command, MetadataVersion, Fence),
    /// From the sequencer: whether the node could reserve addresses for so many more bytes of tables.
    AddressSpace(u64),
    /// From a coordinator to a node that is to be active: keep these names of rescued records for the metadata.
    TakeRescued {
        /// The epoch that has been proposed.
        epoch: Epoch,
        /// The edition that counts if it opens.
        edition: Edition,
        /// The number of the first of the pages.
        first: u64,
        /// None, if the coordinator has yet to learn how many the node has.
        pages: Vec<Page>,
    },
    /// The sequencer of this cluster and epoch: what its clock shows. It needs no cut.
    Clock(u64, Epoch),
    /// Any active member: some pages of the names of rescued records, from this one on.
    Rescued(Edition, u64),
    /// This node, or a member that has read its clock: the most that the clock can show.
    ClockOf(NodeId),
    /// From a member to a witness: the same for every clock that it knows.
    Clocks,
    /// Any node: end at once, since a stop has saved all that it has.
    End(Dismissal),
    /// From an operator to any member, before a salvage: what it has of a shard, from this position on.
    Remnants(Position),
    /// The same: the tables that it knows of, whether or not it serves.
    Tables,
    /// As `Open`, for a member that has the last map and the cuts with which its epoch ends.
    OpenNext(Box<Difference>),
    /// From a node that waits for the first map, to a founder: add it to the founders.
    Enrol {
        /// Whom it means, since another process may have that address by now.
        node: NodeId,
        /// The node itself.
        entrant: Member,
        /// The last epoch in the configuration store. It knows of no later one.
        proposed: Epoch,
    },
    /// From a client on the node's machine: make this call, and respond with its answer.
    PassOn {
        /// The cluster and epoch of the client's map.
        map: (u64, Epoch),
        /// Whom to call.
        to: MemberIndex,
        /// The call.
        call: Call,
    },
    /// From a node: the calls of its clients.
    Bundle(Vec<Call>),
    /// From the sequencer to the head of a branch: have these members apply this cut.
    Spread(CutMessage, Vec<MemberIndex>),
    /// To a node that has been sealed under a map whose members may lag.
    Tail(TailRequest),
    /// As `Remnants`: the unsettled changes that it has of these shards, after this batch.
    Changes(Vec<ShardId>, Option<BatchName>),
    /// From the sequencer of this cluster: give this receipt to the disk. An active member has it from a cut.
    Receipt(u64, Arc<Receipt>),
    /// P9, to the sequencer: whether this cut is durable. If not, it waits a little for that.
    AwaitDurable(Origin, CutNumber),
    /// P15, from a client that has been left behind: how much of its history the node's cluster has kept.
    /// With it goes the count of changes to the tables from which on the client has watched them.
    Kept(Origin, u64),
    /// From the leader of a recovery.
    Summons(Box<Summons>),
    /// From an operator: how the cluster stands with coming back from its disks, after taking any order.
    Recover(Option<Order>),
    /// From a writer to any active member: respond when a closed cut has more of its own, or after a while.
    Listen(Listener),
    /// From the sequencer of this cluster and epoch, if no further cut is about to say so: this one has closed.
    Closed((u64, Epoch), CutNumber),
    /// From the arbiter to a serving replica: the values of a bounded field in some rows.
    Stock(StockQuestion),
}

impl From<Call> for Request {
    fn from(call: Call) -> Request {
        match call {
            Call::Join { held, previous, forget, wants_turn } => {
                Request::CommandHolding(Command::Join { cluster: held.0, previous, forget, wants_turn }, held)
            }
            Call::Describe { held } => Request::CommandHolding(Command::Describe, held),
            Call::Clock(cluster, epoch) => Request::Clock(cluster, epoch),
            Call::ClockOf(node) => Request::ClockOf(node),
        }
    }
}

/// What keeps one copy of an order from happening late, or after another copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    /// The same in every copy.
    pub order: OrderId,
    /// Without a good one, the answer is a new ticket, and nothing else happens.
    pub ticket: Option<Ticket>,
    /// If an earlier copy had a ticket: [`Ticket::closed`] of the first.
    pub sent_after: Option<CutNumber>,
}

/// Lets one copy of one order in, for a short while, unless that order has been given another ticket since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The epoch of the sequencer that issued it.
    pub epoch: Epoch,
    /// How many that sequencer had issued before.
    pub number: u64,
    /// The last cut that had closed by then.
    pub closed: CutNumber,
}

impl Request {
    /// Whether an operator asks it in order to mend the cluster, which no crowd of clients may hinder.
    pub(crate) fn is_for_recovery(&self) -> bool {
        matches!(
            self,
            Request::Drain
                | Request::Salvage { .. }
                | Request::Recover(_)
                | Request::End(_)
                | Request::Remnants(_)
                | Request::Changes(..)
                | Request::Tables
        )
    }
}

/// What the sequencer can be asked.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Nothing, but the answer is no older than the question.
    Describe,
    /// Keep the present state readable for long.
    Pin(Pin),
    /// Create a table.
    Create(TableSpec),
    /// Drop a table, if it exists. This, `Grow` and `Rename` take a keyed table as a whole, or refuse.
    Drop(TableId),
    /// Have every node scan over the present state.
    Scan(ScanCommand),
    /// Begin a restore.
    Restore(RestoreCommand),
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
        /// Whether it has updates to try again, for which the next drop of a table should wait.
        wants_turn: bool,
    },
    /// Take this attempt at a stop one step further.
    Stop(JobId, StopStep),
    /// Give a table so many records, if it exists and has fewer.
    Grow(TableId, u64),
    /// Give a table another name, if it exists.
    Rename(TableId, String),
    /// The same, for a table whose restore is over. It is no part of any earlier state.
    Install {
        /// The table.
        table: TableId,
        /// Its real name.
        name: String,
        /// The table that had the name when the restore set out. It is dropped in the same cut, and no other is.
        replaces: Option<TableId>,
        /// Whether it takes the place of a later state, and is not just a copy under a new name.
        goes_back: bool,
    },
    /// As `Describe`, but it is refused while tables are due back from a checkpoint.
    DescribeWhole,
    /// As `Pin`, for these slots and this epoch alone, unless the answer says that their tables are pinned.
    PinSlots(Vec<SlotId>),
    /// Nothing, but the answer names a cut that is no older than the question.
    NameCut,
    /// Evict a steward's session, and say what became of it.
    Recall {
        /// The cluster that it belongs to.
        cluster: u64,
        /// The session.
        session: Incarnation,
    },
    /// Create all of these tables, or none.
    CreateAll(Vec<TableSpec>),
    /// Grow all of these tables, or none.
    GrowAll(Vec<(TableId, u64)>),
}

impl Command {
    /// Whether it changes which tables there are, or their sizes or names.
    pub(crate) fn changes_tables(&self) -> bool {
        use Command::{Create, CreateAll, Drop, Grow, GrowAll, Install, Rename, Restore, Restored};
        matches!(
            self,
            Create(_)
                | CreateAll(_)
                | Grow(..)
                | GrowAll(_)
                | Rename(..)
                | Install { .. }
                | Drop(_)
                | Restore(_)
                | Restored(..)
        )
    }

    /// Whether it is sent as a [`Request::Order`]. A stray copy of any other changes nothing that a client can see:
    /// it pins a state that nobody reads, begins a session that nobody uses, or draws a stop out a little.
    pub(crate) fn needs_fence(&self) -> bool {
        !matches!(
            self,
            Command::Describe
                | Command::DescribeWhole
                | Command::NameCut
                | Command::Pin(_)
                | Command::PinSlots(_)
                | Command::Join { .. }
                | Command::Recall { .. }
                | Command::Stop(_, StopStep::Renew)
        )
    }
}

/// What a node answers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a response is encoded as soon as it is made")]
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
        /// R8: the locks of all earlier incarnations than this are stale.
        oldest_standing: Incarnation,
        /// What became of the previous one, unless that is too long ago.
        session_outcome: Option<SessionOutcome>,
        /// The sequencer's clock, rounded up.
        clock_ms: u64,
    },
    /// `Joined`, with the very description that was held.
    #[allow(missing_docs)]
    JoinedNoNews {
        writer_id: WriterId,
        incarnation: Incarnation,
        oldest_standing: Incarnation,
        session_outcome: Option<SessionOutcome>,
        clock_ms: u64,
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
    /// How a job is going.
    Job(Progress),
    /// The response to a probe.
    Status(Status),
    /// The response to a seal.
    Sealed(Box<Sealed>),
    /// The posts of which a partner has whole copies.
    Copies(Vec<FetchedPost>),
    /// Some of the log.
    Log(LogResponse),
    /// What the node waits for.
    Missing {
        /// The members that do not respond, in the map's order.
        members: Vec<NodeId>,
        /// The shards that the others cannot bring up to date.
        stranded: Vec<ShardId>,
        /// Whether those others can tell with which cut the epoch has ended. If not, there can be no salvage.
        knows_last_cut: bool,
    },
    /// Too many orders are waiting, so this one was not taken and nothing has happened. Ask again.
    Busy(String),
    /// Nothing has happened. Send the order again at once, with this.
    Ticket(Ticket),
    /// So many orders have come since this one was first sent that nobody knows whether it was carried out.
    Forgotten,
    /// Some images, in order. None means that there are no more.
    Images(Vec<Image>),
    /// All the batches for which a spare has the images, and will keep them.
    Imaged(Vec<Batches>),
    /// The sequencer's clock, in milliseconds and rounded up.
    Clock(u64),
    /// The most that the clocks of these nodes can show, in milliseconds.
    Clocks(Vec<(NodeId, u64)>),
    /// Some pages of the names of rescued records, after the number of the first.
    Pages(u64, Vec<Page>),
    /// How many pages the node now has of this edition.
    PagesHeld(Edition, u64),
    /// The writer cannot join, since the cluster is being stopped. This is what became of its previous incarnation.
    Stopping(Option<SessionOutcome>),
    /// The same, under a map that takes no updates. What has happened is on too few machines to be acknowledged.
    StoppingShort(Option<SessionOutcome>),
    /// See [`Command::Recall`].
    Recalled {
        /// What became of the session, unless that is too long ago.
        outcome: Option<SessionOutcome>,
        /// Otherwise what has happened is on too few machines.
        may_acknowledge: bool,
    },
    /// See [`Request::Remnants`].
    Remnants(Remnants),
    /// The tables that there were after this cut.
    Tables(CutNumber, Vec<Arc<TableEntry>>),
    /// The response to each call of a bundle, encoded.
    Bundle(Vec<Vec<u64>>),
    /// The node has no answer to a call, which may or may not have been made. The client should make its own.
    NotPassedOn,
    /// See [`Request::Tail`].
    Tail(TailResponse),
    /// See [`Request::Changes`].
    Changes(Changes),
    /// The members of a branch that have applied a cut so far, the quickest first.
    Applied(Vec<MemberIndex>),
    /// This cut has closed.
    Closed(CutNumber),
    /// What a writer has listened for.
    Acknowledged(Acknowledgement),
    /// The cut is not durable yet, since this is so.
    NotDurable(String),
    /// The node's cluster, and the last cut that it has kept of the history that was asked about, if it knows of any.
    /// Last come the nonces of its tables that have been set back by a restore of their own.
    Kept(u64, Option<CutNumber>, Vec<u64>),
    /// See [`Request::Summons`].
    Attendance(Box<Attendance>),
    /// See [`Request::Recover`]. There is none unless some node has found that no map can open.
    Prospect(Option<Prospect>),
    /// See [`Request::Stock`].
    Stock(StockList),
}

impl Response {
    /// A reading of a node's clock, rounded up.
    pub fn clock(now: crate::Time) -> Response {
        Response::Clock(now.as_millis() as u64 + 1)
    }

    /// The description in it, if it has one.
    pub(crate) fn description_mut(&mut self) -> Option<&mut ClientMetadata> {
        match self {
            Response::Described(description) | Response::Joined { description, .. } => Some(description),
            _ => None,
        }
    }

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
                oldest_standing,
                ref session_outcome,
                clock_ms,
            } if description.metadata_version() == held => Some(Response::JoinedNoNews {
                writer_id,
                incarnation,
                oldest_standing,
                session_outcome: session_outcome.clone(),
                clock_ms,
            }),
            _ => None,
        }
    }

    /// Undoes [`abridged`](Self::abridged). `held` must be what the order named, not what has been learnt
    /// since, which may come from a cut that has yet to close.
    pub(crate) fn in_full(self, held: ClientMetadata) -> Response {
        match self {
            Response::NoNews => Response::Described(held),
            Response::JoinedNoNews { writer_id, incarnation, oldest_standing, session_outcome, clock_ms } => {
                Response::Joined {
                    description: held,
                    writer_id,
                    incarnation,
                    oldest_standing,
                    session_outcome,
                    clock_ms,
                }
            }
            other => other,
        }
    }
}

/// A cut on its way from the sequencer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutMessage {
    /// The cluster.
    pub cluster: u64,
    /// The epoch in which it was made.
    pub epoch: Epoch,
    /// The cut.
    pub cut: Cut,
    /// R5: some cut that has closed.
    pub closed: CutNumber,
}

impl CutMessage {
    pub(crate) fn new(map: &Map, cut: Cut, closed: CutNumber) -> CutMessage {
        CutMessage { cluster: map.cluster, epoch: map.epoch, cut, closed }
    }
}

/// A monitor's heartbeat, with what it has to tell every member.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    /// The cluster and epoch of the monitor's map.
    pub map: (u64, Epoch),
    /// Whether it is a witness in that map.
    pub is_witness: bool,
    /// Its rank, if it watches a crowd of members in place of the witnesses.
    pub rank: Option<u16>,
    /// Whether it has hardly run since a long pause.
    pub has_just_woken: bool,
    /// Whether the sender is too far from all the members to judge them, so that they should be monitors too.
    pub needs_other_judges: bool,
    /// How much longer than is usual it takes to hear from all members. One that becomes a monitor begins with that.
    pub spread_us: u32,
    /// From the sequencer: how much of the log can go.
    pub floors: Option<Floors>,
    /// From the sequencer: how far the disks have come. It asks what this node's has synced.
    pub tidings: Option<Tidings>,
    /// Why no map can follow, if none can.
    pub obstacle: Option<String>,
    /// Why no update can commit, if the monitor knows that none can.
    pub stall: Option<String>,
    /// What the monitor has found wrong with the configuration store's value.
    pub store_trouble: Option<String>,
    /// Whether the monitor may take the answer as proof that no later map has served, or ever will (C10).
    pub asks_to_vouch: bool,
}

/// How a node is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Who it is.
    pub member: Member,
    /// The cluster and epoch of the last map that it knows of.
    pub map: Option<(u64, Epoch)>,
    /// The last epoch that it has sealed for.
    pub sealed: Epoch,
    /// What it has under that map.
    pub inventory: Inventory,
    /// What its disk has, if it keeps a redo log.
    pub synced: Option<Synced>,
    /// Whether it has the metadata with which that map's epoch began, or a later one.
    pub has_metadata: bool,
    /// E7: whether it has been sealed, and cannot apply all the cuts of that epoch. Its inventory then says how far it has come.
    pub is_behind: bool,
    /// How much of its budget for the log is used, in hundredths.
    pub log_percent: u64,
    /// Whether the map should say that its log is full of images that must stay.
    pub is_full: bool,
    /// The members that it, or a client on its machine, cannot reach.
    pub unreachable: Vec<NodeId>,
    /// Those of them that it cannot reach itself.
    pub missed: Vec<NodeId>,
    /// The members to which it can open no new link.
    pub unanswering: Vec<NodeId>,
    /// Those of them that are to blame, since it can open links to others.
    pub shut: Vec<NodeId>,
    /// The nodes that have asked it to become members.
    pub applicants: Vec<SocketAddr>,
    /// Whether it is touching fresh memory.
    pub is_prefaulting: bool,
    /// Whether it finds by its own clock that it only runs now and then.
    pub is_starved: bool,
    /// How far it finds the nearest other machine.
    pub distance: Distance,
    /// The witnesses that it has lately found late.
    pub late_witnesses: Vec<NodeId>,
    /// Whether it is a monitor that wants a new map.
    pub wants_change: bool,
    /// Whether it has proposed one, and is only waiting for nodes that respond.
    pub is_proposing: bool,
    /// Whether a later map may be its own, of which the configuration store has yet to tell it.
    pub cannot_vouch: bool,
    /// Until it is a member: the last word of the member that had its address.
    pub predecessor: Option<Predecessor>,
    /// From the sequencer: whether a change of map that can wait should do so.
    pub is_settling: bool,
    /// From the sequencer: whether even a member that responds should be replaced, if the log is being kept for it.
    pub is_log_overdue: bool,
    /// If it probes: how many milliseconds its probes of itself take.
    pub own_trip_ms: u32,
    /// From a witness that has watched for long enough: by how many microseconds each witness is later than the best member.
    pub witnesses_lateness_us: Vec<u32>,
}

impl Status {
    /// Whether it comes from a process at the address of `former`, and proves that that one has ended.
    pub fn succeeds(&self, former: &Member) -> bool {
        self.member.address == former.address
            && (self.member.succeeds(former)
                || self.predecessor.is_some_and(|it| it.is_farewell_of(former.id)))
    }
}

/// How far a node is from the nearest other machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distance {
    /// It does not probe, or the responses vary too much to tell.
    #[default]
    Unclear,
    /// Some machine responds quickly.
    Near,
    /// Every machine steadily takes long.
    Remote,
}

/// How far a node came in the old epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sealed {
    /// This says whether it has been sealed.
    pub status: Status,
    /// The last cut of that epoch that it has stored or applied.
    pub last: Option<CutNumber>,
    /// The last that it has applied. It goes no further unless it is told to.
    pub applied: CutNumber,
    /// The cuts that it holds and the coordinator lacks, oldest first.
    pub cuts: Vec<Cut>,
}

/// Why a command was turned down.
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
    /// A stop is under way.
    #[error("{STOPPING}")]
    Stopping,
}

/// Orders descriptions: the history and the epoch, and how many times tables have been created, dropped, grown or renamed.
pub type Version = ((History, Epoch), u64);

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
    /// The cut in which they have last changed.
    pub last_table_change: CutNumber,
    /// The records among the map's losses that were saved.
    pub rescued: Rescued,
}

impl ClientMetadata {
    /// Why all updates wait under its map, or those of some shards, if they do.
    pub fn why_updates_wait(&self) -> Option<String> {
        let closed = || self.map.has_closed_shards().then(|| SHARDS_ARE_CLOSED.into());
        if self.map.takes_updates() { closed() } else { Some(why_no_updates(&self.map)) }
    }

    pub(crate) fn new(map: &Arc<Map>, metadata: &Metadata) -> ClientMetadata {
        let tables = metadata.tables.values().cloned().collect();
        let (version, rescued) =
            (((map.history, map.epoch), metadata.table_changes), metadata.rescued.clone());
        let last_table_change = metadata.last_table_change;
        ClientMetadata { version, map: Arc::clone(map), tables, last_table_change, rescued }
    }

    /// Which records are lost.
    #[inline]
    pub fn losses(&self) -> Losses<'_> {
        self.map.losses_but(&self.rescued)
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
    /// Who it is, since a new process may answer at a member's address.
    pub node: NodeId,
    /// Its process id.
    pub pid: u32,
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
    /// If it is the sequencer, and any member keeps a redo log: how far the disks have come.
    pub durability: Option<Box<Durability>>,
    /// Its own disk, if it keeps a redo log.
    pub disk: Option<Box<DiskState>>,
    /// How it stands with its checkpoints.
    pub saving: Box<crate::model::job::Saving>,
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
