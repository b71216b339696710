//! S4: a worker that no longer waits for its steward has the sequencer evict that session, and is told what became of it.

use crate::Time;
use crate::client::context::{Shared, View, purpose};
use crate::client::rpcs;
use crate::model::ids::{Epoch, Incarnation};
use crate::model::session_outcome::SessionOutcome;
use crate::timing::{CLIENT_RETRY_INTERVAL, VIEW_STALE_AFTER, retry_interval};
use crate::wire::message::{self, Command, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};

/// What the sequencer has said of a session that is over.
#[derive(Debug)]
pub struct Account {
    /// `None` if the cluster has forgotten.
    pub outcome: Option<SessionOutcome>,
    /// Otherwise what has happened is on too few machines.
    pub may_acknowledge: bool,
}

#[derive(Debug)]
pub struct Recall {
    pub session: Incarnation,
    pub account: Option<Account>,
    began: Time,
    /// The RPC that is under way, and the epoch whose sequencer has it.
    rpc: Option<(u32, Epoch)>,
    next_try: Time,
}

impl Recall {
    pub fn new(session: Incarnation, now: Time) -> Recall {
        Recall { session, account: None, began: now, rpc: None, next_try: now }
    }

    pub fn ask(&mut self, shared: &mut Shared, view: &View, outbox: &mut Outbox) {
        let map = view.map();
        self.rpc.take_if(|(_, epoch)| *epoch != map.epoch);
        shared.is_view_stale |= self.rpc.is_some() && shared.now > self.next_try + VIEW_STALE_AFTER;
        if self.rpc.is_none() && shared.is_due(self.next_try) {
            let serial = shared.serials.take(purpose::RECALL);
            let command = Command::Recall { cluster: map.cluster, session: self.session };
            let request = Request::CommandHolding(command, view.metadata.metadata_version());
            outbox.rpc(view.sequencer(), tags::tag(purpose::RECALL, serial, 0), &message::encode(&request));
            self.rpc = Some((serial, map.epoch));
            self.next_try = shared.now + retry_interval(shared.now - self.began, CLIENT_RETRY_INTERVAL);
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        if self.rpc.take_if(|(serial, _)| *serial == label.serial).is_some()
            && let Some(Response::Recalled { outcome, may_acknowledge }) = rpcs::parse(shared, result)
        {
            self.account = Some(Account { outcome, may_acknowledge });
        }
    }
}
