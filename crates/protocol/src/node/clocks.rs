//! The clocks of the witnesses, past and present, as far as this member has read them.
//!
//! A writer finds a pause that is hidden from its own clock by reading one that it has read before
//! (`client/commit/hidden.rs`). If all of those have gone, a member tells it the most that they could show by now.
//! A member that joins later inherits those bounds from the witnesses.

use super::context::{Shared, purpose};
use crate::Time;
use crate::comparison::{COMPARISON_LIFETIME, Comparison, QUESTION_INTERVAL};
use crate::map::Map;
use crate::model::ids::NodeId;
use crate::wire::message::{self, Rejection, Request, Response};
use crate::wire::tags::{self, Label};
use farline_verbs::Outbox;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Beyond so many, the one that has been no witness for longest is forgotten.
const CLOCKS_MAX: usize = 64;

#[derive(Debug, Default)]
pub struct Clocks(BTreeMap<NodeId, WitnessClock>);

#[derive(Debug, Default)]
struct WitnessClock {
    comparison: Option<Comparison>,
    /// The RPC that is under way, and when it was sent.
    question: Option<(u32, Time)>,
    next_question: Time,
}

impl Clocks {
    /// The answer to [`Request::ClockOf`].
    pub fn tell(&self, shared: &Shared, node: NodeId) -> Response {
        match self.0.get(&node).and_then(|clock| clock.comparison) {
            _ if node == shared.me.id => Response::clock(shared.now),
            Some(comparison) => Response::Clocks(vec![bound(node, comparison.at_most(shared.now))]),
            None => Response::Rejected(Rejection::Invalid("this node has never read that clock".into())),
        }
    }

    /// The answer to [`Request::Clocks`]: its own, and then those that were witnesses last.
    pub fn tell_all(&self, shared: &Shared) -> Response {
        let mut clocks = Vec::from_iter(&self.0);
        clocks.sort_by_key(|(_, clock)| Reverse(clock.next_question));
        let others = clocks.into_iter().filter(|(node, _)| **node != shared.me.id);
        let others = others.filter_map(|(&node, clock)| Some((node, clock.comparison?.at_most(shared.now))));
        let all = [(shared.me.id, shared.now)].into_iter().chain(others);
        Response::Clocks(all.map(|(node, shown)| bound(node, shown)).collect())
    }

    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) {
        let take_question = |(&node, clock): (&NodeId, &mut WitnessClock)| {
            clock.question.take_if(|(serial, _)| *serial == label.serial).map(|(_, asked)| (node, asked))
        };
        let Some((teller, asked)) = self.0.iter_mut().find_map(take_question) else { return };
        let Some(Ok(Response::Clocks(bounds))) = words.map(message::decode) else { return };
        for (node, milliseconds) in bounds.into_iter().take(CLOCKS_MAX / 2) {
            let (clock, fresh) = (
                self.0.entry(node).or_default(),
                Comparison { asked, shown: Time::from_millis(milliseconds) },
            );
            if node != teller {
                // Each slow trip on its way here has loosened it.
                clock.comparison =
                    clock.comparison.into_iter().chain([fresh]).min_by_key(|it| it.at_most(now));
                continue;
            }
            clock.comparison = Some(fresh.or_better(clock.comparison, now));
            if fresh.is_prompt(now) {
                clock.next_question = now + COMPARISON_LIFETIME;
            }
        }
    }

    /// Reads those that are due. It asks for no turn, since the witnesses' probes give it enough.
    pub fn drive(&mut self, shared: &mut Shared, map: &Map, outbox: &mut Outbox) {
        let witnesses = map.witnesses().iter().map(|it| &map.members[it.index()]);
        for witness in witnesses.filter(|it| it.id != shared.me.id) {
            let clock = self.0.entry(witness.id).or_default();
            if clock.question.is_none() && shared.now >= clock.next_question {
                let (peer, serial) = (outbox.peer(witness.address), shared.serials.take(purpose::CLOCK));
                let request = message::encode(&Request::Clocks);
                outbox.priority_rpc(peer, tags::tag(purpose::CLOCK, serial, 0), &request);
                clock.question = Some((serial, shared.now));
                clock.next_question = shared.now + QUESTION_INTERVAL;
            }
        }
        while self.0.len() > CLOCKS_MAX
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, clock)| clock.next_question)
        {
            self.0.remove(&oldest);
        }
    }
}

/// In milliseconds, rounded up.
fn bound(node: NodeId, shown: Time) -> (NodeId, u64) {
    (node, (shown.as_millis() as u64).saturating_add(1))
}
