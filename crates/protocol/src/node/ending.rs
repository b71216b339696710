//! How a node ends after a [stop](crate::model::stop): by itself once it has applied the decision, or else when it is told.

use super::context::{Effect, Shared, purpose};
use super::replica::Replica;
use crate::Time;
use crate::model::job::StateId;
use crate::model::metadata::Metadata;
use crate::model::stop::Dismissal;
use crate::redo::Feed;
use crate::timing::STOP_LINGER;
use crate::wire::message::{self, Rejection, Request, Response};
use crate::wire::tags;
use farline_verbs::Outbox;

#[derive(Debug, Default)]
pub struct Ending {
    /// When it learnt of the decision.
    since: Option<Time>,
    has_told: bool,
    /// Whether it has been told to end, and waits only for its disk.
    is_dismissed: bool,
}

impl Ending {
    pub fn has_begun(&self) -> bool {
        self.since.is_some()
    }

    pub fn drive(&mut self, shared: &mut Shared, replica: &Replica, outbox: &mut Outbox) {
        // It may have given up its metadata by now, if the map has been cleared already.
        if self.since.is_some_and(|since| shared.is_due(since + STOP_LINGER))
            || (self.is_dismissed && shared.feed.as_ref().is_none_or(Feed::has_followed_instructions))
        {
            return end(shared);
        }
        let Some((map, metadata)) = replica.map().zip(replica.metadata()) else { return };
        let Some(stop) = metadata.stop.filter(|stop| stop.is_final) else { return };
        let since = self.begin(shared, stop.replaces_logs);
        // Those that trail apply no cuts, and the command may be gone.
        if !self.has_told && shared.is_due(since + STOP_LINGER / 2) {
            self.has_told = true;
            let saved = metadata.present((map.cluster, map.history, map.epoch), 0).state;
            let dismissal = Dismissal { attempt: stop.attempt, saved, replaces_logs: stop.replaces_logs };
            let request = message::encode(&Request::End(dismissal));
            for member in map.indexes().filter(|&member| !map.is_active(member)) {
                let peer = outbox.peer(map.members[member.index()].address);
                outbox.priority_rpc(peer, tags::tag(purpose::ANNOUNCE, 0, 0), &request);
            }
        }
        shared.is_due(since + STOP_LINGER);
    }

    /// No update is acknowledged before every active member has applied it. So one that obeys has none that was not saved.
    pub fn obey(&mut self, shared: &mut Shared, replica: &Replica, dismissal: Dismissal) -> Response {
        let Dismissal { attempt, saved, replaces_logs } = dismissal;
        let is_saved =
            |it: &Metadata| it.cut <= saved.cut || it.stop.is_some_and(|stop| stop.attempt == attempt);
        // It may be a founder of the next cluster, and so must not end.
        let Some(map) = replica.map() else { return Response::NotNow("it belongs to no cluster".into()) };
        if !saved.is_of_cluster(map.cluster) || !replica.metadata().is_none_or(is_saved) {
            return Response::Rejected(Rejection::Invalid("it may have updates that were not saved".into()));
        }
        if replaces_logs.is_some() {
            self.begin(shared, replaces_logs);
            self.is_dismissed = true;
        } else {
            end(shared);
        }
        Response::Done
    }

    /// P19: its disk has as long as it lingers to note that the log has been replaced. Returns since when it does.
    fn begin(&mut self, shared: &mut Shared, replaces_logs: Option<StateId>) -> Time {
        shared.feed.iter_mut().zip(replaces_logs).for_each(|(feed, checkpoint)| feed.replace_by(checkpoint));
        *self.since.get_or_insert(shared.now)
    }
}

fn end(shared: &mut Shared) {
    tracing::info!("ending, since the cluster has been stopped");
    shared.effects.push_back(Effect::Exit);
}
