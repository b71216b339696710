//! P15: finds out that the cluster has gone on without this client's history, and whether the client has lost anything.
//!
//! Any node may answer at a member's address, so only the configuration store can say that another cluster has taken the
//! place of the client's own. A node of that one then says how much of the old has come back. It may have missed
//! a restore since, so the word that nothing is lost counts only from a sequencer that has just closed a cut.

use super::context::{Shared, View, purpose};
use crate::Time;
use crate::model::ids::CutNumber;
use crate::model::job::RestoreCommand;
use crate::model::reach::Origin;
use crate::timing::RETRY_INTERVAL_MAX;
use crate::wire::message::{self, ClientMetadata, Command, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::{Fault, Outbox};
use std::net::SocketAddr;

/// The steps of the inquiry, in their order. Each answer leads to the next, and the first is repeated all along.
const ASK_ANY: usize = 0;
const FIND_SEQUENCER: usize = 1;
const CLOSE_A_CUT: usize = 2;
const ASK_SEQUENCER: usize = 3;

#[derive(Debug, Default)]
pub struct Parting {
    /// The other cluster that the configuration store names.
    pub successor: Option<u64>,
    next_question: Time,
    next_step: Option<usize>,
    /// That of the other cluster, with the serial of the requests to it.
    sequencer: Option<(u32, SocketAddr)>,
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

    /// Asks one of the nodes at these `addresses`, if that is due, and sends what an answer has led to.
    pub fn ask(&mut self, shared: &mut Shared, view: &View, addresses: &[SocketAddr], outbox: &mut Outbox) {
        let is_due = self.successor.is_some() && shared.is_due(self.next_question);
        if is_due {
            self.next_question = shared.now + RETRY_INTERVAL_MAX;
        }
        for step in self.next_step.take().into_iter().chain(is_due.then_some(ASK_ANY)) {
            let own = Origin { cluster: view.map().cluster, history: view.map().history };
            let question = match step {
                FIND_SEQUENCER => Request::Describe(None),
                CLOSE_A_CUT => Request::Command(Command::NameCut),
                _ => Request::Kept(own, self.since.unwrap_or(view.metadata.version.1)),
            };
            let (serial, address) = match self.sequencer.filter(|_| step >= CLOSE_A_CUT) {
                Some(sequencer) => sequencer,
                None => (0, addresses[shared.random.usize(..addresses.len())]),
            };
            let peer = outbox.peer(address);
            outbox.rpc(peer, tags::tag(purpose::PARTING, serial, step), &message::encode(&question));
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        let next = match result.map(message::decode) {
            Ok(Ok(Response::Kept(cluster, kept, setbacks))) if Some(cluster) == self.successor => {
                // Cuts go on through the restore of one table, so they do not show what that has undone.
                let is_undone = self.since.is_some() && setbacks.iter().any(|it| !self.setbacks.contains(it));
                let kept = kept.filter(|_| !is_undone);
                if label.part == ASK_SEQUENCER || kept.is_none_or(|kept| shared.seen > kept) {
                    self.kept.get_or_insert(kept);
                    return;
                }
                FIND_SEQUENCER
            }
            Ok(Ok(Response::Described(it))) if Some(it.map.cluster) == self.successor => {
                let address = it.map.members[it.map.sequencer().index()].address;
                if self.sequencer.is_none_or(|it| it.1 != address) {
                    (self.sequencer, self.next_step) =
                        (Some((shared.serials.take(purpose::PARTING), address)), None);
                }
                CLOSE_A_CUT
            }
            Ok(Ok(Response::Closed(_))) if self.sequencer.is_some_and(|it| it.0 == label.serial) => {
                ASK_SEQUENCER
            }
            Ok(Ok(Response::NotNow(reason))) => return shared.trouble = reason,
            _ => return,
        };
        self.next_step = self.next_step.max(Some(next));
    }
}
