//! Clients' commands: the queue in which they wait for a cut, and what their callers are told when that closes.
//!
//! `carrying_out` turns each into events, `tickets` keeps stray copies out, and `descriptions` answers what need not wait
//! for a slow first cut.

mod address_space;
mod carrying_out;
mod descriptions;
mod drops;
mod queue;
mod restore;
mod stopping;
mod tables;
mod tickets;
mod together;

pub use restore::would_take_restore;

use super::draft::Draft;
use super::sessions::Sessions;
use crate::Time;
use crate::model::ids::{CutNumber, Epoch, Incarnation};
use crate::model::limits::WRITERS_MAX;
use crate::model::metadata::{Cut, Event, Metadata, Pin};
use crate::model::session_outcome::SessionOutcome;
use crate::node::applier::Applier;
use crate::node::context::{Role, RpcId, Shared, purpose};
use crate::wire::inbox::Session;
use crate::wire::layout::control;
use crate::wire::message::{ClientMetadata, Command, Fence, Rejection, Response};
use crate::wire::snapshot::Snapshot;
use crate::wire::tags::Label;
use address_space::AddressSpace;
use descriptions::Confirmation;
use drops::Drops;
use farline_verbs::{Outbox, Region};
use queue::Queue;
use std::sync::Arc;
use stopping::Stopping;
use tickets::Tickets;

/// The most orders that wait for a cut. After a change of map every writer joins at once, and there is room for
/// as many others.
const COMMANDS_MAX: usize = 2 * WRITERS_MAX;
/// Bounds the size of a cut, together with this: an order that brings schemas or names, which may take MiBs, is its last.
/// Joins do not count. They are small, the writer ids bound them, and after a change of map every writer waits for its own.
const COMMANDS_PER_CUT: usize = 256;

/// What to tell a caller when the cut closes.
#[derive(Debug)]
pub enum Owed {
    ClientMetadata,
    Cut,
    /// The state after the cut, with the tables for which it is pinned.
    Snapshot(Option<Pin>),
    WriterId {
        session: Session,
        previous: Option<Incarnation>,
    },
    /// To a writer that cannot join during a stop: what became of its previous incarnation.
    Account(Option<Incarnation>),
    /// To a worker: what became of its steward's session.
    Recalled(Incarnation),
    /// It rests on the metadata, and only a cut that closes shows that to be the latest (C3).
    Rejection(Rejection),
}

impl Owed {
    /// D8: whether its caller goes on to any member, which must have applied the cut: with a key, for a snapshot, or to
    /// find its last session's locks stale.
    pub fn awaits_settling(&self) -> bool {
        matches!(self, Owed::Snapshot(_) | Owed::WriterId { .. } | Owed::Account(_) | Owed::Recalled(_))
    }

    /// `metadata` is that after the cut. The response must wait until that has closed.
    pub fn pay(self, role: &Role, metadata: &Metadata) -> Response {
        let account = |previous: Option<Incarnation>| {
            let session_outcome = metadata.departed.session_outcome(previous?)?;
            Some(SessionOutcome { last_change: metadata.last_change, ..session_outcome })
        };
        match self {
            Owed::Cut => Response::Closed(metadata.cut),
            Owed::ClientMetadata => Response::Described(ClientMetadata::new(&role.map, metadata)),
            Owed::Rejection(rejection) => Response::Rejected(rejection),
            Owed::Snapshot(pin) => Response::Pinned(Snapshot::new(&role.map, metadata.cut, pin)),
            Owed::Recalled(session) => Response::Recalled {
                outcome: metadata.departed.session_outcome(session),
                may_acknowledge: role.takes_updates,
            },
            Owed::Account(previous) => {
                let response = if role.takes_updates { Response::Stopping } else { Response::StoppingShort };
                response(account(previous))
            }
            Owed::WriterId { session: Session { writer_id, incarnation }, previous } => {
                Response::Joined {
                    description: ClientMetadata::new(&role.map, metadata),
                    writer_id,
                    incarnation,
                    session_outcome: account(previous),
                    // These are read as the response leaves.
                    oldest_standing: Incarnation(0),
                    clock_ms: 0,
                }
            }
        }
    }
}

/// Whether the configuration store is known to record that `cluster` is in use. Any table shows that it does.
pub fn is_in_use(shared: &Shared, metadata: &Metadata, cluster: u64) -> bool {
    shared.cluster_in_use == Some(cluster) || metadata.table_changes > 0
}

#[derive(Debug)]
pub struct Commands {
    epoch: Epoch,
    control: Arc<Region>,
    waiting: Queue,
    tickets: Tickets,
    /// No waiting order's ticket runs out before this.
    first_expiry: Time,
    address_space: AddressSpace,
    confirmation: Confirmation,
    drops: Drops,
    stopping: Stopping,
}

impl Commands {
    pub fn new(role: &Role, applier: &Applier) -> Commands {
        Commands {
            epoch: role.map.epoch,
            control: Arc::clone(&applier.control),
            waiting: Queue::new(),
            tickets: Tickets::default(),
            first_expiry: Time::MAX,
            address_space: AddressSpace::default(),
            confirmation: Confirmation::default(),
            drops: Drops::default(),
            stopping: Stopping::default(),
        }
    }

    /// `None` means that the answer comes later.
    pub fn take(
        &mut self,
        now: Time,
        rpc: RpcId,
        command: Command,
        fence: Option<Fence>,
    ) -> Option<Response> {
        let until = fence.and_then(|fence| self.tickets.punch(now, fence));
        if let (Some(fence), None) = (fence, until) {
            return Some(self.issue_ticket(now, fence));
        }
        if self.waiting.len() >= COMMANDS_MAX {
            return Some(Response::Busy(format!("the sequencer has {COMMANDS_MAX} orders waiting already")));
        }
        self.first_expiry = self.first_expiry.min(until.unwrap_or(Time::MAX));
        self.waiting.push_back((rpc, command, fence.zip(until)));
        None
    }

    fn issue_ticket(&mut self, now: Time, fence: Fence) -> Response {
        self.tickets.issue(now, fence.order, self.epoch, CutNumber(self.control.load(control::CLOSED)))
    }

    /// An order whose ticket has run out goes back for another at once. If that waited for the next cut, the new ticket
    /// could run out during that cut too.
    fn renew_tickets(&mut self, shared: &mut Shared) {
        if !shared.is_due(self.first_expiry) {
            return;
        }
        for waiter @ (rpc, _, fence) in std::mem::take(&mut self.waiting) {
            match fence.filter(|&(_, until)| shared.is_due(until)) {
                Some((fence, _)) => shared.respond(rpc, &self.issue_ticket(shared.now, fence)),
                None => self.waiting.push_back(waiter),
            }
        }
        let expiries = self.waiting.iter().filter_map(|(.., fence)| fence.map(|(_, until)| until));
        self.first_expiry = expiries.min().unwrap_or(Time::MAX);
    }

    pub fn drop_abandoned(&mut self, shared: &mut Shared, is_abandoned: impl Fn(RpcId) -> bool) {
        self.waiting.retain(|&(rpc, ..)| {
            let is_dropped = is_abandoned(rpc);
            if is_dropped {
                shared.respond(rpc, &Response::NotNow("the caller has gone".into()));
            }
            !is_dropped
        });
    }

    /// Those who still wait.
    pub fn into_callers(self) -> impl Iterator<Item = RpcId> {
        self.waiting.into_iter().map(|(rpc, ..)| rpc)
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        if label.purpose == purpose::ADDRESS_SPACE {
            self.address_space.on_response(shared, label, words);
        } else {
            self.confirmation.on_response(label, words);
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, role: &Role, outbox: &mut Outbox) {
        self.renew_tickets(shared);
        self.address_space.drive(shared, role, outbox);
    }

    /// The epoch's first `cut` was `made` then, and is being applied. `metadata` is that after it.
    pub fn describe_meanwhile(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        metadata: &Metadata,
        cut: &Cut,
        made: Time,
    ) {
        if descriptions::may_overtake(shared.now, cut, made) && is_in_use(shared, metadata, role.map.cluster)
        {
            self.confirmation.describe(shared, role, outbox, metadata, &mut self.waiting);
        }
    }

    /// Puts as many of the waiting commands in the cut as can go, and returns what their callers are owed.
    pub fn carry_out_waiting(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        draft: &mut Draft,
        sessions: &mut Sessions,
    ) -> Vec<(RpcId, Owed)> {
        self.drops.forget_abandoned(&self.waiting);
        let (mut owed, mut orders) = (Vec::new(), 0);
        for _ in 0..self.waiting.len() {
            let last_change = draft.cut.events.iter().rfind(|event| !matches!(event, Event::Ordered(_)));
            let is_full = matches!(last_change, Some(Event::Create(_) | Event::Restored(..)));
            let Some(waiter @ (rpc, ..)) =
                self.waiting.pop_front_if(|_| orders < COMMANDS_PER_CUT && !is_full)
            else {
                break;
            };
            match self.carry_out_once(shared, role, draft, sessions, &waiter).map_err(|it| *it) {
                Ok(Some(debt)) => {
                    orders += usize::from(!matches!(debt, Owed::WriterId { .. }));
                    owed.push((rpc, debt));
                }
                Ok(None) => self.waiting.push_back(waiter),
                Err(Response::Rejected(rejection)) => owed.push((rpc, Owed::Rejection(rejection))),
                // These say nothing of the tables.
                Err(response) => shared.respond(rpc, &response),
            }
        }
        self.stopping.end_if_abandoned(shared, role, draft);
        owed
    }
}
