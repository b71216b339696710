//! A client's RPCs: keeping its view of the cluster fresh, and sending requests to nodes.

use super::context::{Shared, View, purpose};
use super::crowd::Crowd;
use super::first_contact::FirstContact;
use super::names::NAMES_ARE_MISSING;
use super::operation::{Done, Failure, Token};
use super::own_node::{OwnNode, Source};
use super::silences::Silences;
use crate::Time;
use crate::map::Map;
use crate::model::ids::{MemberIndex, OrderId};
use crate::model::metadata::Pin;
use crate::timing::{
    CHANGE_ALLOWANCE, CLIENT_RETRY_INTERVAL, DESCRIPTION_HOLD, SILENCE_LIMIT, VIEW_STALE_AFTER,
    retry_interval,
};
use crate::wire::message::{self, BOOTSTRAPPED_ANEW, ClientMetadata, Command, Fence, Request, Response};
use crate::wire::passing::Call;
use crate::wire::tags::{self, Label};
use farline_verbs::sizes::crowd;
use farline_verbs::{Fault, Outbox, Peer, Tag};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// After asking for the view so long in vain, a client needs to be told again where the nodes are.
const ASKING_IN_VAIN_MAX: Duration = Duration::from_millis(1500);
/// So it does after asking for this long, however many nodes have no news, if one that might have some does not say.
const ASKING_MAX: Duration = Duration::from_secs(3);
/// Every node that is asked by a client with no view sends it the whole map, so it waits for so many at most.
const FIRST_DESCRIBES_MAX: usize = 8;
/// To go round a crowd takes a new link for each member, and all clients are stuck at once. So each member makes that slower.
const PAUSE_PER_STRANGER: Duration = Duration::from_millis(1);
/// While so many wait for a pin, later ones gather.
const PINS_MAX: usize = 4;

#[derive(Debug)]
struct PendingRpc {
    token: Token,
    deadline: Time,
    /// `None` is the sequencer.
    node: Option<SocketAddr>,
    request: Request,
    /// The metadata that its last RPC said it holds, and which the response may therefore leave out.
    held: Option<ClientMetadata>,
    /// The RPC that is under way.
    serial: Option<u32>,
    next_try: Time,
    /// Its RPCs, less those that were turned away or given a ticket. With none, nothing can have happened.
    rpcs_in_doubt: u64,
    /// For an order that has been sent: what its next copy bears.
    fence: Option<Fence>,
}

impl PendingRpc {
    fn is_sent(&self) -> bool {
        self.rpcs_in_doubt > 0
    }

    /// Those that ask for the same pin can share one RPC, which is sent after all of them were handed over.
    fn pin(&self) -> Option<Pin> {
        let Request::Command(Command::Pin(pin)) = self.request else { return None };
        self.node.is_none().then_some(pin)
    }

    fn note_sent(&mut self, now: Time, serial: u32) {
        self.serial = Some(serial);
        self.next_try = now + CLIENT_RETRY_INTERVAL;
        self.rpcs_in_doubt += 1;
    }

    fn send(&mut self, shared: &mut Shared, view: Option<&View>, outbox: &mut Outbox, peer: Peer, tag: Tag) {
        if let (Request::Command(Command::Describe), None, Some(view)) = (&self.request, self.node, view) {
            let held = self.held.insert(view.metadata.clone()).metadata_version();
            return shared.call(view, outbox, view.map().sequencer(), tag, Call::Describe { held });
        }
        let rpc = if self.request.is_for_recovery() { Outbox::priority_rpc } else { Outbox::rpc };
        rpc(outbox, peer, tag, &self.encode(shared, view));
    }

    /// The next copy of the request.
    fn encode(&mut self, shared: &mut Shared, view: Option<&View>) -> Vec<u64> {
        let (Request::Command(command), Some(view)) = (&self.request, view) else {
            return message::encode(&self.request);
        };
        let held = self.held.insert(view.metadata.clone()).metadata_version();
        if !command.needs_fence() {
            return message::encode(&Request::CommandHolding(command.clone(), held));
        }
        let first = || Fence { order: OrderId(shared.random.u64(..)), ticket: None, sent_after: None };
        let fence = self.fence.unwrap_or_else(first);
        let sent_after = fence.sent_after.or(fence.ticket.map(|ticket| ticket.closed));
        self.fence = Some(Fence { ticket: None, sent_after, ..fence });
        message::encode(&Request::Order(command.clone(), held, fence))
    }
}

#[derive(Debug, Default)]
pub struct Rpcs {
    addresses: Vec<SocketAddr>,
    silences: Silences,
    /// Those whose links broke while they owed this client the view.
    broken: BTreeSet<usize>,
    /// Which of them was last asked.
    last_asked: Option<usize>,
    /// In a large cluster, the active member on this machine.
    pub own_address: Option<SocketAddr>,
    own_node: OwnNode,
    /// The first and the last moment of the latest run of requests whose links broke.
    breaks: (Time, Time),
    /// Whether a node has been found between two maps, since it last asked one.
    is_map_changing: bool,
    next_describe: Time,
    /// Since when it has kept asking for the view.
    asking_since: Time,
    /// How much time has gone on requests for the view that brought no answer, since it was last told the addresses.
    asked_in_vain: Duration,
    /// What the last request added to that.
    last_pause: Duration,
    /// For how long it has asked for the view since any node last answered.
    heard_nobody: Duration,
    /// When it began to ask for the view, since it was last told the addresses, or took a break with nobody awaited.
    untold_since: Option<Time>,
    /// Those that would know of a later map, and when each was first asked in vain since then.
    awaited: BTreeMap<usize, Time>,
    /// The RPCs for a first view that are under way, each to a different node.
    first_describes: Vec<(u32, SocketAddr)>,
    pub first_contact: FirstContact,
    /// The last other cluster whose node has answered, and whether that has happened since it was last told the addresses.
    stranger: Option<u64>,
    has_met_stranger: bool,
    /// The other clients of its machine, if it knows of them.
    pub crowd: Option<Crowd>,
    learnt: Option<ClientMetadata>,
    pending: Vec<PendingRpc>,
    /// While commands fail, they take turns to try, and this is when the next may.
    next_command: Option<Time>,
}

/// The response in an RPC's result. If there is none, the trouble is noted, and the view may be stale.
pub fn parse(shared: &mut Shared, result: Result<&[u64], Fault>) -> Option<Response> {
    heed(shared, decode(result))
}

/// It is all one to a client which of a node's queues was full.
fn decode(result: Result<&[u64], Fault>) -> Result<Response, String> {
    match result {
        Ok(words) => message::decode(words),
        Err(Fault::Busy(reason)) => Ok(Response::Busy(reason)),
        Err(fault) => Err(fault.to_string()),
    }
}

fn heed(shared: &mut Shared, response: Result<Response, String>) -> Option<Response> {
    let completed = |mut response: Response| {
        let is_complete =
            response.description_mut().is_none_or(|it| it.rescued.complete_from(&shared.rescued));
        is_complete.then_some(response).ok_or_else(|| NAMES_ARE_MISSING.into())
    };
    match response.and_then(completed) {
        Ok(Response::NotNow(reason) | Response::Busy(reason)) | Err(reason) => {
            shared.trouble = reason;
            shared.is_view_stale = true;
            None
        }
        Ok(Response::Blocked(reason)) => {
            shared.obstacle = Some(reason);
            None
        }
        Ok(response) => Some(response),
    }
}

fn may_complain_of(view: &View, address: SocketAddr) -> bool {
    let map = view.map();
    map.active().any(|member| map.members[member.index()].address == address)
}

impl Rpcs {
    /// An address that keeps its place stays as silent as it was, or a client that keeps asking might never complain.
    /// But if nobody has answered, the fault may be the client's own, and the silences are held against nobody.
    pub fn introduce(&mut self, addresses: Vec<SocketAddr>) {
        let hears_some = self.heard_nobody < ASKING_IN_VAIN_MAX;
        self.set_addresses(addresses, |_| hears_some);
    }

    /// Takes the addresses of a new view. A member that stays active in its place stays as silent as it was, or a client
    /// would never complain while tables or other members keep changing.
    pub fn follow(&mut self, old: Option<&Map>, map: &Map) {
        let active = |map: &Map, index: usize| {
            map.members.get(index).filter(|_| map.is_active(MemberIndex(index as u16))).map(|it| it.id)
        };
        let stays =
            |index| active(map, index).is_some_and(|id| old.and_then(|old| active(old, index)) == Some(id));
        self.set_addresses(map.members.iter().map(|member| member.address).collect(), stays);
    }

    fn set_addresses(&mut self, addresses: Vec<SocketAddr>, stays: impl Fn(usize) -> bool) {
        (self.asked_in_vain, self.has_met_stranger) = (Duration::ZERO, false);
        self.untold_since = None;
        if !addresses.is_empty() {
            let is_kept = |index: usize| self.addresses.get(index) == addresses.get(index) && stays(index);
            self.silences.renumber(addresses.len(), is_kept);
            self.broken.retain(|&index| is_kept(index));
            self.addresses = addresses;
        }
    }

    /// Whether the request for the view with this label went to a member that trails in `map`.
    pub fn went_to_trailing_member(&self, label: Label, map: &Map) -> bool {
        let mut trailing = map.indexes().filter(|&member| !map.is_active(member));
        trailing.any(|member| self.addresses.get(label.part) == Some(&map.members[member.index()].address))
    }

    /// The nodes, if it has kept asking them for the view for longer than an ordinary failover takes.
    pub fn long_asked(&self, now: Time) -> Option<&[SocketAddr]> {
        let is_long =
            now >= self.asking_since + SILENCE_LIMIT && now <= self.next_describe + VIEW_STALE_AFTER;
        is_long.then_some(&self.addresses)
    }

    /// Whether it relies on the node on its machine, and that is alive.
    pub fn has_own_node(&self, now: Time) -> bool {
        self.own_address.is_some() && self.own_node.is_alive(now)
    }

    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    pub fn is_lost(&self) -> bool {
        self.asked_in_vain >= ASKING_IN_VAIN_MAX || self.has_met_stranger
    }

    pub fn submit(&mut self, token: Token, deadline: Time, node: Option<SocketAddr>, request: &Request) {
        self.pending.push(PendingRpc {
            token,
            deadline,
            node,
            request: request.clone(),
            held: None,
            serial: None,
            next_try: Time::ZERO,
            rpcs_in_doubt: 0,
            fence: None,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn learn(&mut self, metadata: ClientMetadata) {
        if self.learnt.as_ref().is_none_or(|known| known.version < metadata.version) {
            self.learnt = Some(metadata);
        }
    }

    pub fn take_learnt(&mut self) -> Option<ClientMetadata> {
        self.learnt.take()
    }

    /// Sees every result before the part that it is meant for. A call that was not passed on counts as one whose link broke.
    #[inline]
    pub fn note_result<'a>(
        &mut self,
        shared: &mut Shared,
        label: Label,
        mut result: Result<&'a [u64], Fault>,
    ) -> Result<&'a [u64], Fault> {
        match label.purpose {
            purpose::JOIN | purpose::CLOCK | purpose::HIDDEN_PAUSE | purpose::ASK => {
                if matches!(result, Ok(words @ [_]) if message::decode(words) == Ok(Response::NotPassedOn)) {
                    result = Err(Fault::Broken("the node on this machine could not pass a call on".into()));
                }
                shared.calls_directly |= result.is_err();
            }
            purpose::DESCRIBE => {}
            _ if matches!(result, Err(Fault::Broken(_))) => {
                let (first, last) = self.breaks;
                self.breaks =
                    (if shared.now > last + SILENCE_LIMIT { shared.now } else { first }, shared.now);
                shared.note_wait(self.breaks.0);
            }
            _ => {}
        }
        result
    }

    pub fn on_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        let sharers =
            self.pending.iter().filter(|it| label.purpose == purpose::ASK && it.serial == Some(label.serial));
        (0..sharers.count().max(1)).for_each(|_| self.take_response(shared, label, result.clone()));
    }

    fn take_response(&mut self, shared: &mut Shared, label: Label, result: Result<&[u64], Fault>) {
        let was_view_stale = shared.is_view_stale;
        let index = if label.purpose == purpose::ASK {
            self.pending.iter().position(|pending| pending.serial == Some(label.serial))
        } else {
            if let Some(position) =
                self.first_describes.iter().position(|&(serial, _)| serial == label.serial)
            {
                let (_, address) = self.first_describes.remove(position);
                self.note_first_contact(shared, address, result.as_ref().err());
            }
            if label.part < self.addresses.len() {
                self.silences.on_response(label.part, result.is_ok());
                self.broken.extend(matches!(result, Err(Fault::Broken(_))).then_some(label.part));
            }
            None
        };
        let held = index.and_then(|index| self.pending[index].held.take());
        let mut response = decode(result);
        if let Ok(Response::Described(it)) = &response
            && self.first_contact.is_foreign(it.map.cluster)
        {
            // P15: it may have taken the place of this client's, which only the configuration store can say.
            if self.stranger.replace(it.map.cluster) != Some(it.map.cluster) {
                self.has_met_stranger = true;
            }
            response = if self.first_contact.is_over {
                // Asking for the view in vain is what sends a client to the configuration store.
                shared.is_view_stale = true;
                Ok(Response::Blocked(BOOTSTRAPPED_ANEW.into()))
            } else {
                // Or the cluster has just been founded anew, which only the configuration store can say.
                self.asked_in_vain = ASKING_IN_VAIN_MAX;
                Err("a node of another cluster answers at a member's address".into())
            };
        }
        let is_map_expected = label.purpose == purpose::DESCRIBE
            && self.own_node.on_response(label.serial, response.as_ref().ok());
        if is_map_expected {
            (self.asked_in_vain, self.heard_nobody) = (Duration::ZERO, Duration::ZERO);
        }
        self.is_map_changing |= matches!(response, Ok(Response::NotNow(_)));
        let is_turned_away = matches!(response, Ok(Response::Busy(_) | Response::Ticket(_)));
        let response = heed(shared, response).map(|response| match held {
            Some(held) => response.in_full(held),
            None => response,
        });
        // A node that does not answer when asked for the view is no reason to ask again.
        shared.is_view_stale &= was_view_stale || label.purpose != purpose::DESCRIBE;
        if matches!(response, Some(Response::Described(_) | Response::NoNews)) {
            // A node that the others have left behind has no news either. So an answer makes up for no other's silence.
            if label.purpose == purpose::DESCRIBE {
                self.asked_in_vain = self.asked_in_vain.saturating_sub(self.last_pause);
                self.awaited.remove(&label.part);
            }
            self.heard_nobody = Duration::ZERO;
            shared.obstacle = None;
        }
        if let Some(Response::Described(metadata)) = &response {
            self.learn(metadata.clone());
        }
        let Some(index) = index else { return };
        assert!(self.pending[index].is_sent(), "a response came to an RPC that was never sent");
        self.pending[index].rpcs_in_doubt -= u64::from(is_turned_away);
        if self.pending[index].node.is_none() {
            self.next_command = response.is_none().then(|| self.next_command.unwrap_or(shared.now));
        }
        if let (Some(Response::Ticket(ticket)), pending) = (&response, &mut self.pending[index]) {
            pending.fence.iter_mut().for_each(|fence| fence.ticket = Some(*ticket));
            pending.next_try = shared.now;
        }
        let is_early = !self.first_contact.has_read_a_clock
            && matches!(self.pending[index].request, Request::Command(Command::Describe));
        if is_early && response.is_some() {
            shared.trouble = "no witness has told the time".into();
        }
        if is_turned_away || ((response.is_none() || is_early) && self.pending[index].node.is_none()) {
            self.pending[index].serial = None;
        } else {
            let token = self.pending.remove(index).token;
            let response = response.filter(|response| *response != Response::Forgotten);
            shared.done.push_back(Done::Asked(
                token,
                response.map(Box::new).ok_or_else(|| Failure::Unknown(shared.trouble.clone())),
            ));
        }
    }

    fn note_first_contact(&mut self, shared: &mut Shared, address: SocketAddr, fault: Option<&Fault>) {
        if self.first_contact.note(address, fault) {
            self.next_describe = shared.now;
        }
        if let Some(reason) = self.first_contact.verdict(&self.addresses) {
            let denied =
                |pending: PendingRpc| Done::Asked(pending.token, Err(Failure::Denied(reason.clone())));
            // One that has been sent may yet be carried out, whoever it was that would not talk.
            shared.done.extend(self.pending.extract_if(.., |pending| !pending.is_sent()).map(denied));
        }
    }

    /// Sends the commands again, to the new map's sequencer.
    pub fn restart(&mut self) {
        self.next_command = None;
        self.pending
            .iter_mut()
            .filter(|pending| pending.node.is_none())
            .for_each(|pending| pending.serial = None);
    }

    /// P15: ends the questions. An order that has gone with a ticket may have been carried out, and is left to expire.
    pub fn end_questions(&mut self, shared: &mut Shared, failure: &Failure) {
        let is_in_doubt =
            |it: &PendingRpc| it.fence.is_some_and(|fence| fence.sent_after.is_some()) || it.node.is_some();
        for pending in self.pending.extract_if(.., |it| !is_in_doubt(it)) {
            shared.done.push_back(Done::Asked(pending.token, Err(failure.clone())));
        }
    }

    pub fn expire(&mut self, shared: &mut Shared) {
        let stalled =
            |pending: &PendingRpc| pending.node.is_none() && shared.now > pending.next_try + VIEW_STALE_AFTER;
        shared.is_view_stale |= self.pending.iter().any(|pending| pending.is_sent() && stalled(pending));
        for pending in self.pending.extract_if(.., |pending| pending.deadline <= shared.passed) {
            let failure = if pending.is_sent() { Failure::Unknown } else { Failure::TimedOut };
            shared.done.push_back(Done::Asked(
                pending.token,
                Err(failure(self.first_contact.explain(&shared.trouble))),
            ));
        }
    }

    fn has_room_for_first_describe(&self, address: SocketAddr) -> bool {
        self.first_describes.len() < FIRST_DESCRIBES_MAX
            && self.first_describes.iter().all(|&(_, asked)| asked != address)
    }

    pub fn drive(&mut self, shared: &mut Shared, view: Option<&View>, outbox: &mut Outbox) {
        if self.next_command.is_some() {
            self.pending.sort_by_key(|pending| pending.next_try);
        }
        let interval = retry_interval(shared.now - self.asking_since, CLIENT_RETRY_INTERVAL);
        // The pins that have been asked for in this turn.
        let mut pins: Vec<(Pin, u32)> = Vec::new();
        let are_pins_gathering =
            self.pending.iter().filter(|it| it.serial.is_some() && it.pin().is_some()).count() >= PINS_MAX;
        for pending in self.pending.iter_mut().filter(|pending| pending.serial.is_none()) {
            if let Some(pin) = pending.pin() {
                let shared_rpc = pins.iter().find(|&&(other, _)| other == pin);
                shared_rpc.inspect(|&&(_, serial)| pending.note_sent(shared.now, serial));
                if are_pins_gathering || shared_rpc.is_some() {
                    continue;
                }
            }
            let sequencer = view.map(View::sequencer);
            let Some(peer) = pending.node.map(|address| outbox.peer(address)).or(sequencer) else {
                shared.is_view_stale = true;
                continue;
            };
            let turn = self.next_command.as_mut().filter(|_| pending.node.is_none());
            if shared.is_due(pending.next_try.max(turn.as_deref().copied().unwrap_or_default())) {
                turn.into_iter().for_each(|turn| *turn = shared.now + interval);
                let serial = shared.serials.take(purpose::ASK);
                pending.send(shared, view, outbox, peer, tags::tag(purpose::ASK, serial, 0));
                pending.note_sent(shared.now, serial);
                pins.extend(pending.pin().map(|pin| (pin, serial)));
            }
        }
        if shared.is_view_stale && shared.is_due(self.next_describe) && self.has_turn(shared, view) {
            self.ask_for_view(shared, view, outbox);
        }
    }

    /// Whether the crowd lets it ask for the view. If not, it looks again when it is next driven.
    fn has_turn(&mut self, shared: &Shared, view: Option<&View>) -> bool {
        // A new client has to find out for itself whether it is denied.
        let is_new = view.is_none() && self.first_contact.has_untried(&self.addresses);
        is_new || self.crowd.as_mut().is_none_or(|it| it.may_ask(view.map(|view| &view.metadata), shared.now))
    }

    /// Asks one node whether there is newer metadata. It begins at random, and goes round them all. But for as long as a change of
    /// map should take, it waits for that at the node on its own machine, which needs no new link. In a large cluster
    /// it [relies on that node](super::own_node).
    fn ask_for_view(&mut self, shared: &mut Shared, view: Option<&View>, outbox: &mut Outbox) {
        if shared.now > self.next_describe + VIEW_STALE_AFTER {
            self.silences.forget_failures();
            self.asking_since = shared.now;
            self.untold_since.take_if(|_| self.awaited.is_empty());
        }
        shared.is_view_stale = false;
        let own = self.addresses.iter().position(|&it| Some(it) == self.own_address);
        let is_stuck = shared.now < shared.stuck_until;
        let source =
            own.map_or(Source::All, |_| self.own_node.source(shared.now, self.asking_since, is_stuck));
        let is_left_to_another =
            |(view, crowd): (&View, &Crowd)| !crowd.may_go_round(&view.metadata, shared.now);
        let source = if source == Source::All
            && own.and(view).zip(self.crowd.as_ref()).is_some_and(is_left_to_another)
        {
            self.own_node.instead_of_all(shared.now)
        } else {
            source
        };
        if source == Source::Nobody {
            self.next_describe = shared.now + CLIENT_RETRY_INTERVAL;
            return;
        }
        // A member that this client cannot reach is found only by going round them all, which must not take long.
        let turn_max = SILENCE_LIMIT / 2 / self.addresses.len().max(1) as u32;
        let waited = view.map_or(Time::ZERO, |_| shared.now - self.asking_since);
        let pause = retry_interval(waited, Time::ZERO).min(turn_max).max(CLIENT_RETRY_INTERVAL);
        let strangers = if source == Source::All && view.is_some() { crowd(self.addresses.len()) } else { 0 };
        let pause = pause.max((PAUSE_PER_STRANGER * strangers as u32).min(DESCRIPTION_HOLD));
        self.next_describe = shared.now + pause;
        self.asked_in_vain += pause;
        self.heard_nobody += pause;
        self.last_pause = pause;
        let local = view.and_then(|view| view.local_node).map(|peer| outbox.address(peer));
        let waits =
            std::mem::take(&mut self.is_map_changing) && shared.now < self.asking_since + CHANGE_ALLOWANCE;
        let local = self.addresses.iter().position(|&it| waits && !waited.is_zero() && Some(it) == local);
        let local = own.map_or(local, |own| (source == Source::OwnNode).then_some(own));
        let stays = |last: usize| {
            source == Source::SecondOpinion && Some(last) != own && self.silences.has_answered(last)
        };
        let next =
            self.last_asked.map_or_else(|| shared.random.usize(..), |last| last + usize::from(!stays(last)));
        let Some(index) = local.or(next.checked_rem(self.addresses.len())) else { return };
        self.last_asked = if local.is_some() { self.last_asked } else { Some(index) };
        view.inspect(|view| self.await_news(shared.now, view, index));
        // A member must not be complained of for a reset or two, only because its turn comes round so seldom.
        let mut asked = std::mem::take(&mut self.broken);
        asked.retain(|&index| view.is_some_and(|view| may_complain_of(view, self.addresses[index])));
        asked.retain(|_| own.is_none() || is_stuck);
        asked.insert(index);
        for index in asked {
            let address = self.addresses[index];
            if view.is_some() || self.has_room_for_first_describe(address) {
                let serial = shared.serials.take(purpose::DESCRIBE);
                let is_own = Some(index) == own;
                let peer = if is_own { outbox.direct_peer(address) } else { outbox.peer(address) };
                if is_own && source == Source::OwnNode {
                    self.own_node.on_asking(shared.now, serial);
                }
                self.first_describes.extend(view.is_none().then_some((serial, address)));
                self.silences.on_asking(shared.now, index);
                outbox.rpc(
                    peer,
                    tags::tag(purpose::DESCRIBE, serial, index),
                    &message::encode(&Request::Describe(view.map(|view| view.metadata.version))),
                );
            }
        }
        if let Some(view) = view {
            self.complain(shared, view, outbox);
        }
    }

    /// Notes that the node at `index` is being asked. A map that makes cuts is followed only once an active member has been
    /// sealed, which then never again says that there is no news. Any member may take over from one that makes none.
    fn await_news(&mut self, now: Time, view: &View, index: usize) {
        if self.untold_since.is_none() {
            self.awaited.clear();
        }
        let is_long = now >= *self.untold_since.get_or_insert(now) + ASKING_MAX;
        if may_complain_of(view, self.addresses[index]) || !view.map().makes_cuts() {
            self.awaited.entry(index).or_insert(now);
        }
        if is_long && self.awaited.values().any(|&since| now >= since + SILENCE_LIMIT) {
            self.asked_in_vain = ASKING_IN_VAIN_MAX;
        }
    }

    /// The witnesses cannot see that a link between two other machines is down, so the local node is told.
    /// A client with no active member beside it tells nobody. Its links are not the cluster's, and the fault may be its own.
    /// The transport takes it to the members that it misses over the others.
    fn complain(&self, shared: &Shared, view: &View, outbox: &mut Outbox) {
        let Some(local_node) = view.local_node.filter(|_| self.silences.is_any_missed(shared.now)) else {
            return;
        };
        let active = || view.map().active().map(|member| &view.map().members[member.index()]);
        let addresses: BTreeSet<_> = active().map(|it| it.address).collect();
        let asked = (0..self.addresses.len()).filter(|&index| addresses.contains(&self.addresses[index]));
        let missed = self.silences.missed(shared.now, asked);
        let missed: BTreeSet<_> = missed.into_iter().map(|index| self.addresses[index]).collect();
        let accused: Vec<_> = active().filter(|it| missed.contains(&it.address)).map(|it| it.id).collect();
        if !accused.is_empty() {
            let complaint = message::encode(&Request::Unreachable(accused));
            outbox.rpc(local_node, tags::tag(purpose::COMPLAINT, 0, 0), &complaint);
        }
    }
}
