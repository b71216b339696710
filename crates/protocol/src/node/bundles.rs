//! Lets the calls of a machine's clients to one member travel together.
//!
//! After a change of map every writer joins, and reads the witnesses' clocks. In a large cluster those machines could not
//! take so many messages, or so many new links. So a client has its own node *pass on* such a call, over the link which that
//! has anyway. The calls that come within a moment leave as one *bundle*, and are answered in one.

use super::context::{Effect, RpcId, Shared, purpose};
use super::replica::Replica;
use crate::Time;
use crate::model::ids::{Epoch, MemberIndex};
use crate::wire::message::{self, MAP_IS_CHANGING, Request, Response};
use crate::wire::passing::{CALLS_PER_BUNDLE, Call};
use crate::wire::tags::{self, Label};
use farline_verbs::{BODY_WORDS_MAX, Outbox};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a call waits for company.
const GATHERING: Duration = Duration::from_millis(3);
/// While so many of a kind are under way to one member, further calls gather. So a member that is slow gets fewer messages,
/// and clients cannot crowd out recovery, though a node's calls have priority.
const UNDER_WAY_MAX: usize = 2;
/// Beyond so many in all, the clients call for themselves.
const BUNDLES_MAX: usize = 1024;
/// A client's own link may have a way round a fault, where the node's has none. But a member that is flooded must have
/// been set aside before all clients open links to it.
const CLOCK_PATIENCE: Duration = Duration::from_millis(2500);
/// An encoded word takes up to ten bytes.
const ANSWER_WORDS_MAX: usize = BODY_WORDS_MAX / 2 / CALLS_PER_BUNDLE;
/// No host counts its RPCs so far.
const FIRST_PART: u64 = 1 << 63;

#[derive(Debug)]
struct Bundle {
    to: MemberIndex,
    /// Those that wait for a cut travel apart, since a late reading of a clock is of little use.
    waits_for_cut: bool,
    begun: Time,
    callers: Vec<RpcId>,
    calls: Vec<Call>,
    /// Once it has left.
    serial: Option<u32>,
}

impl Bundle {
    fn end(self, shared: &mut Shared, response: &Response) {
        self.callers.into_iter().for_each(|rpc| shared.respond(rpc, response));
    }
}

/// The calls that this node passes on.
#[derive(Debug, Default)]
pub struct Outgoing {
    /// The cluster and epoch that they are meant for.
    map: Option<(u64, Epoch)>,
    bundles: Vec<Bundle>,
}

impl Outgoing {
    /// Takes a call for a member of `map`. `None` means that the response comes later.
    pub fn take(
        &mut self,
        shared: &mut Shared,
        replica: &Replica,
        rpc: RpcId,
        (map, to): ((u64, Epoch), MemberIndex),
        call: Call,
    ) -> Option<Response> {
        self.follow(shared, replica);
        let Some(own) = replica.map().filter(|own| own.cluster == map.0 && own.epoch >= map.1) else {
            return Some(Response::NotPassedOn);
        };
        if self.map != Some(map) {
            return Some(Response::NotNow(MAP_IS_CHANGING.into()));
        }
        let (waits_for_cut, has_room) = (call.waits_for_cut(), self.bundles.len() < BUNDLES_MAX);
        let is_open = |it: &&mut Bundle| {
            (it.to, it.waits_for_cut, it.serial) == (to, waits_for_cut, None)
                && it.calls.len() < CALLS_PER_BUNDLE
        };
        match self.bundles.iter_mut().find(is_open) {
            Some(bundle) => {
                bundle.callers.push(rpc);
                bundle.calls.push(call);
            }
            None if has_room && to.index() < own.members.len() => {
                let (begun, callers, calls) = (shared.now, vec![rpc], vec![call]);
                self.bundles.push(Bundle { to, waits_for_cut, begun, callers, calls, serial: None });
            }
            None => return Some(Response::NotPassedOn),
        }
        None
    }

    /// Ends the calls of an epoch that is over.
    fn follow(&mut self, shared: &mut Shared, replica: &Replica) {
        let map = replica.map().filter(|_| !replica.is_sealed()).map(|map| (map.cluster, map.epoch));
        if std::mem::replace(&mut self.map, map) != map {
            self.bundles.drain(..).for_each(|it| it.end(shared, &Response::NotNow(MAP_IS_CHANGING.into())));
        }
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, words: Option<&[u64]>) {
        for bundle in self.bundles.extract_if(.., |it| it.serial == Some(label.serial)) {
            match words.map(message::decode) {
                Some(Ok(Response::Bundle(answers))) if answers.len() == bundle.callers.len() => {
                    let answers = bundle.callers.into_iter().zip(answers);
                    shared.effects.extend(answers.map(|(rpc, answer)| Effect::Response(rpc, answer)));
                }
                _ => bundle.end(shared, &Response::NotPassedOn),
            }
        }
    }

    pub fn drive(&mut self, shared: &mut Shared, replica: &Replica, outbox: &mut Outbox) {
        self.follow(shared, replica);
        let Some(map) = replica.map() else { return };
        let is_overdue = |it: &mut Bundle| !it.waits_for_cut && shared.is_due(it.begun + CLOCK_PATIENCE);
        for bundle in Vec::from_iter(self.bundles.extract_if(.., is_overdue)) {
            bundle.end(shared, &Response::NotPassedOn);
        }
        let mut counts = BTreeMap::<_, usize>::new();
        for bundle in &mut self.bundles {
            let count = counts.entry((bundle.to, bundle.waits_for_cut)).or_default();
            *count += 1;
            if bundle.serial.is_none() && *count <= UNDER_WAY_MAX && shared.is_due(bundle.begun + GATHERING) {
                let serial = *bundle.serial.insert(shared.serials.take(purpose::BUNDLE));
                let request = message::encode(&Request::Bundle(std::mem::take(&mut bundle.calls)));
                let peer = outbox.peer(map.members[bundle.to.index()].address);
                outbox.priority_rpc(peer, tags::tag(purpose::BUNDLE, serial, 0), &request);
            }
        }
    }
}

/// The bundles that have come. Each of their calls is taken for an RPC of its own, which is a *part* of the host's.
#[derive(Debug, Default)]
pub struct Incoming {
    /// The answers so far, by the id of the first part.
    bundles: BTreeMap<RpcId, (RpcId, Vec<Vec<u64>>)>,
    parts_made: u64,
}

impl Incoming {
    /// Gives each call its id. There must be some.
    pub fn open(&mut self, rpc: RpcId, calls: Vec<Call>) -> impl Iterator<Item = (RpcId, Request)> + use<> {
        let first = FIRST_PART + self.parts_made;
        self.parts_made += calls.len() as u64;
        self.bundles.insert(RpcId(first), (rpc, vec![Vec::new(); calls.len()]));
        (first..).map(RpcId).zip(calls.into_iter().map(Request::from))
    }

    /// The host's RPC that `rpc` is, or is part of.
    pub fn whole(&self, rpc: RpcId) -> RpcId {
        self.bundles.range(..=rpc).next_back().map_or(rpc, |(_, &(whole, _))| whole)
    }

    /// What the host is to do about an effect. That is nothing if it answers a part while others still wait.
    pub fn collect(&mut self, effect: Effect) -> Option<Effect> {
        let Effect::Response(part @ RpcId(FIRST_PART..), answer) = effect else { return Some(effect) };
        let (&first, (_, answers)) = self.bundles.range_mut(..=part).next_back().expect("it is part of one");
        answers[(part.0 - first.0) as usize] =
            if answer.len() <= ANSWER_WORDS_MAX { answer } else { message::encode(&Response::NotPassedOn) };
        if answers.iter().any(Vec::is_empty) {
            return None;
        }
        let (whole, answers) = self.bundles.remove(&first)?;
        Some(Effect::Response(whole, message::encode(&Response::Bundle(answers))))
    }
}
