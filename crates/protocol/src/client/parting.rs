//! P15: finds out that the cluster has gone on without this client's history, and whether the client has lost anything.
//!
//! Any node may answer at a member's address, so only the configuration store can say that another cluster has taken the
//! place of the client's own. A node of that one then says how much of the old has come back.

use super::context::{Shared, View, purpose};
use crate::Time;
use crate::model::ids::CutNumber;
use crate::model::job::RestoreCommand;
use crate::model::reach::Origin;
use crate::timing::RETRY_INTERVAL_MAX;
use crate::wire::message::{self, ClientMetadata, Request, Response};
use crate::wire::tags;
use farline_verbs::{Fault, Outbox};
use std::net::SocketAddr;

#[derive(Debug, Default)]
pub struct Parting {
    /// The other cluster that the configuration store names.
    pub successor: Option<u64>,
    next_question: Time,
    /// How often the tables had changed when the client was first shown one that is whole.
    pub since: Option<u64>,
    /// The nonces of the tables that had been set back by then.
    setbacks: Vec<u64>,
    /// The last cut that the cluster has kept, if it knows of any, once it is known to have gone on.
    kept: Option<Option<CutNumber>>,
}

impl Parting {
    pub fn note_view(&mut self, view: &ClientMetadata) {
        let is_any_whole =
            || view.tables.iter().any(|it| RestoreCommand::attempt_of(&it.spec.name).is_none());
        if self.since.is_none() && is_any_whole() {
            self.since = Some(view.version.1);
            self.setbacks = view.tables.iter().filter_map(|it| it.spec.setback()).collect();
        }
    }

    /// A repair abandons whatever some nodes had gone on to do, and nobody knows where they parted.
    pub fn note_other_history(&mut self) {
        self.kept = Some(None);
    }

    /// Once the cluster has gone on: whether it may lack anything that the client has `seen`.
    #[inline]
    pub fn has_lost(&self, seen: CutNumber) -> Option<bool> {
        Some(self.kept?.map_or(self.since.is_some(), |kept| seen > kept))
    }

    /// Asks one of the nodes at these `addresses`, if that is due.
    pub fn ask(&mut self, shared: &mut Shared, view: &View, addresses: &[SocketAddr], outbox: &mut Outbox) {
        if self.successor.is_some() && shared.is_due(self.next_question) {
            self.next_question = shared.now + RETRY_INTERVAL_MAX;
            let peer = outbox.peer(addresses[shared.random.usize(..addresses.len())]);
            let own = Origin { cluster: view.map().cluster, history: view.map().history };
            let question = Request::Kept(own, self.since.unwrap_or(view.metadata.version.1));
            outbox.rpc(peer, tags::tag(purpose::PARTING, 0, 0), &message::encode(&question));
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, result: Result<&[u64], Fault>) {
        match result.map(message::decode) {
            Ok(Ok(Response::Kept(cluster, kept, setbacks))) if Some(cluster) == self.successor => {
                // Cuts go on through the restore of one table, so they do not show what that has undone.
                let is_undone = self.since.is_some() && setbacks.iter().any(|it| !self.setbacks.contains(it));
                self.kept.get_or_insert(kept.filter(|_| !is_undone));
            }
            Ok(Ok(Response::NotNow(reason))) => shared.trouble = reason,
            _ => {}
        }
    }
}
