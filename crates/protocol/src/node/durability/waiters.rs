//! P9: the calls that wait for a cut to be durable. Each is held only for a moment, and is then told why it is not.

use crate::Time;
use crate::model::ids::CutNumber;
use crate::model::reach::Origin;
use crate::node::context::{RpcId, Shared};
use crate::timing::DESCRIPTION_HOLD;
use crate::wire::message::Response;

#[derive(Clone, Copy, Debug)]
struct Waiter {
    rpc: RpcId,
    origin: Origin,
    cut: CutNumber,
    /// A client that waits much longer begins to look for another sequencer.
    until: Time,
}

#[derive(Debug, Default)]
pub struct Waiters(Vec<Waiter>);

impl Waiters {
    pub fn add(&mut self, now: Time, rpc: RpcId, origin: Origin, cut: CutNumber) {
        self.0.push(Waiter { rpc, origin, cut, until: now + DESCRIPTION_HOLD });
    }

    /// The last cut of this origin that is waited for.
    pub fn last(&self, origin: Origin) -> Option<CutNumber> {
        self.0.iter().filter(|it| it.origin == origin).map(|it| it.cut).max()
    }

    /// Ends every hold, if there is any and it is `in_vain`.
    pub fn give_up_if(&mut self, in_vain: impl FnOnce() -> bool) {
        if !self.0.is_empty() && in_vain() {
            self.0.iter_mut().for_each(|it| it.until = Time::ZERO);
        }
    }

    /// Answers those whose cuts are `proven` in `origin`. Those whose time is up are told what the first of their cuts lacks.
    pub fn answer(
        &mut self,
        shared: &mut Shared,
        (origin, proven): (Origin, Option<CutNumber>),
        explain: impl FnOnce(CutNumber) -> Response,
    ) {
        for it in self.0.extract_if(.., |it| it.origin == origin && Some(it.cut) <= proven) {
            shared.respond(it.rpc, &Response::Done);
        }
        let late = Vec::from_iter(self.0.extract_if(.., |it| shared.now >= it.until));
        let Some(response) = late.iter().map(|it| it.cut).min().map(explain) else { return };
        let is_elsewhere = Response::NotNow("the cluster has gone on in another history".into());
        for it in late {
            shared.respond(it.rpc, if it.origin == origin { &response } else { &is_elsewhere });
        }
    }
}
