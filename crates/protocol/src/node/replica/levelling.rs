//! How a sealed member is getting on with the tail that a coordinator has told it to apply (E6).
//!
//! One that cannot get the entries of some cut is *behind*. It then reports its replicas as it would if they trailed, and
//! they go on from the log once the next map has opened (E7).

use crate::Time;
use crate::model::ids::CutNumber;
use crate::node::context::{RpcId, Shared};
use crate::timing::DELAY_LIMIT;
use crate::wire::message::Response;
use crate::wire::tail::{Reach, TailResponse};

/// Each seal begins it anew.
#[derive(Debug, Default)]
pub struct Levelling {
    /// The coordinator's call, which is answered when this cut has been applied.
    awaiting: Option<(RpcId, CutNumber)>,
    /// The last cut that it has applied, and since when it has lacked entries of the next.
    lacking: Option<(CutNumber, Time)>,
    pub is_behind: bool,
}

impl Levelling {
    pub fn await_cut(&mut self, shared: &mut Shared, rpc: RpcId, last: CutNumber) {
        self.give_up(shared);
        self.awaiting = Some((rpc, last));
    }

    pub fn give_up(&mut self, shared: &mut Shared) {
        if let Some((rpc, _)) = self.awaiting.take() {
            shared.respond(rpc, &Response::NotNow("a later step has come first".into()));
        }
    }

    /// Follows the commit loop, which applies the tail as it does any cuts.
    pub fn follow(&mut self, shared: &mut Shared, reach @ Reach { applied, .. }: Reach, lacks_posts: bool) {
        let Some((rpc, last)) = self.awaiting else { return };
        if applied >= last {
            shared.respond(rpc, &Response::Tail(TailResponse::Reached(reach)));
            *self = Levelling::default();
            return;
        }
        // Its own pauses do not count, since it could fetch nothing in them.
        let now = shared.clock.now;
        let since = self.lacking.filter(|&(cut, _)| cut == applied).map_or(now, |(_, since)| since);
        self.lacking = lacks_posts.then_some((applied, since));
        // It stays so until it is level, or a few slow fetches would have the map drawn again and again.
        if !self.is_behind && lacks_posts && now >= since + DELAY_LIMIT {
            tracing::warn!(%applied, %last, "this node's replicas fall behind, since it cannot get all of the tail");
            self.is_behind = true;
        }
    }
}
