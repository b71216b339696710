//! The nodes, the client, the network and the configuration store. Time goes by the millisecond, and a message
//! takes one. Nodes go by their number, which is also their port.

use crate::{CLUSTER, map, member};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Token};
use farline_protocol::map::{Cause, Configuration, Map, Member, Opened, Predecessor};
use farline_protocol::model::activity::Activity;
use farline_protocol::model::ids::{CutNumber, Epoch, MemberIndex, NodeId};
use farline_protocol::model::limits::FIRST_TABLE;
use farline_protocol::node::{Effect, Node, RpcId, Scan, Settings, StoreCheck};
use farline_protocol::wire::message::{self, Command, Request};
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{Fault, Key, Memory, Outbox, Peer, Tag};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The client's number.
pub const CLIENT: u16 = 0;
pub const NEIGHBOUR: u16 = u16::MAX - 1;

pub enum Body {
    Rpc(Box<Request>),
    Verbs(Key, Vec<u64>),
    Response(Result<Vec<u64>, Fault>),
}

pub struct Message {
    pub from: u16,
    pub to: u16,
    pub body: Body,
    tag: Tag,
    due_ms: u64,
}

impl Message {
    pub fn request(&self) -> Option<&Request> {
        let Body::Rpc(request) = &self.body else { return None };
        Some(request)
    }

    /// Whether a spare is fetching images with it. A copy first asks how far its source is.
    pub fn is_fetch(&self) -> bool {
        let Body::Verbs(_, words) = &self.body else { return false };
        let reads_slots =
            |verb: outbox::Verb| verb.region.0 >= FIRST_TABLE.0 && matches!(verb.action, Action::Read { .. });
        self.from != CLIENT && outbox::parse(words).flatten().all(reads_slots)
    }

    /// Whether it takes lock words, or gives them back.
    pub fn is_swap(&self) -> bool {
        let Body::Verbs(_, words) = &self.body else { return false };
        outbox::parse(words).flatten().any(|verb| matches!(verb.action, Action::CompareAndSwap { .. }))
    }

    /// Where in a table it begins to read, if it is part of one node's copying from another.
    pub fn copied_offset(&self) -> Option<u64> {
        let Body::Verbs(_, words) = &self.body else { return None };
        let verb =
            outbox::parse(words).flatten().find(|verb| verb.region.0 >= FIRST_TABLE.0 && !self.is_fetch())?;
        let Action::Read { offsets, .. } = verb.action else { return None };
        offsets.first().copied().filter(|_| self.from != CLIENT)
    }
}

/// One process.
pub struct Host {
    pub node: Node,
    pub memory: Memory,
    pub id: NodeId,
    /// It is not driven, and what is sent to it waits.
    pub is_frozen: bool,
    /// It is not driven, but its agent still serves verbs.
    pub is_stuck: bool,
    /// How much longer everything takes that it sends to others.
    pub lag_ms: u64,
    pub has_exited: bool,
    /// The scans that it has begun.
    pub scans: Vec<Scan>,
    /// How much memory it has asked to have backed.
    pub prefaulted_bytes: u64,
    outbox: Outbox,
    /// Who waits for each of its RPCs.
    callers: BTreeMap<RpcId, (u16, Tag)>,
    last_read: Configuration,
    /// What it has asked of the configuration store: a swap, or else a read.
    store_request: Option<Option<Configuration>>,
    store_asked_at: Time,
    wants_store_check: bool,
    /// The store's restarts at its last check.
    pub checked_restarts: Option<u32>,
}

pub struct Rig {
    pub now_ms: u64,
    pub hosts: BTreeMap<u16, Host>,
    pub client: ClientEngine,
    /// The client is driven, and given its responses, only once in this time.
    pub client_turn_ms: u64,
    /// How much longer everything takes that the client sends.
    pub client_lag_ms: u64,
    /// For how long the client's clock has stood still.
    pub client_behind_ms: u64,
    /// What is on its way, or is being held.
    pub wire: Vec<Message>,
    pub configuration: Configuration,
    /// How often the configuration store has been started anew.
    pub store_restarts: u32,
    /// What a node finds after that.
    pub store_break: StoreCheck,
    /// The nodes whose requests to the configuration store wait.
    pub cut_off_from_store: Vec<u16>,
    /// How long the configuration store takes over each request.
    pub store_lag_ms: u64,
    /// What the members that have ended have left for the next processes with their numbers.
    pub last_words: BTreeMap<u16, Predecessor>,
    /// Every map so far, and when it was recorded.
    pub maps: Vec<(u64, Arc<Map>)>,
    /// Every RPC that a node has been given, and its sender.
    pub delivered: Vec<(u16, Request)>,
    is_held: Box<dyn Fn(&Message) -> bool>,
    client_outbox: Outbox,
    /// A second client, which has no lag.
    neighbour: Option<(ClientEngine, Outbox)>,
    pub settings: Settings,
}

impl Rig {
    /// Nodes from 1 to `count`, with one shard.
    pub fn new(count: u16) -> Rig {
        Rig::with_settings(count, Settings::default())
    }

    pub fn with_settings(count: u16, settings: Settings) -> Rig {
        let first = Map { began: CutNumber(0), ..Map::clone(&map(1, &Vec::from_iter(1..=count), 3)) };
        Rig::begin(first, settings)
    }

    /// With as many shards as a real cluster has.
    pub fn with_many_shards(count: u16) -> Rig {
        Rig::with_many_shards_and(count, Settings::default())
    }

    pub fn with_many_shards_and(count: u16, settings: Settings) -> Rig {
        Rig::begin(Map::first(CLUSTER, Epoch(1), (1..=count).map(member).collect()), settings)
    }

    /// The same, in a cluster that does not wait for all. From eight machines on it goes round the slow ones.
    pub fn going_round(count: u16, settings: Settings) -> Rig {
        let members = (1..=count).map(|number| Member { waits_for_all: false, ..member(number) });
        Rig::begin(Map::first(CLUSTER, Epoch(1), members.collect()), settings)
    }

    /// With many shards, where each founder has so much memory.
    pub fn with_many_shards_in(count: u16, settings: Settings, memory_bytes: u64) -> Rig {
        let members = (1..=count).map(|number| Member { memory_bytes, ..member(number) });
        Rig::begin(Map::first(CLUSTER, Epoch(1), members.collect()), settings)
    }

    /// The same, but the founders that are not `alive` have ended before the map was drawn.
    pub fn with_only(count: u16, alive: &[u16]) -> Rig {
        let first = Map::first(CLUSTER, Epoch(1), (1..=count).map(member).collect());
        Rig::begin_with(first, Settings::default(), |number| alive.contains(&number))
    }

    /// The same, on so many machines with so many nodes each. Those of the first are numbered from 900, the next from 1000.
    pub fn on_machines(machines: u16, nodes: u16) -> Rig {
        let numbers = (9..9 + machines).flat_map(|machine| 100 * machine..100 * machine + nodes);
        Rig::begin(Map::first(CLUSTER, Epoch(1), numbers.map(member).collect()), Settings::default())
    }

    pub fn begin(first: Map, settings: Settings) -> Rig {
        Rig::begin_with(first, settings, |_| true)
    }

    fn begin_with(mut first: Map, settings: Settings, is_alive: impl Fn(u16) -> bool) -> Rig {
        first.members.iter_mut().for_each(|founder| founder.keeps_log = settings.redo.is_some());
        let map = Arc::new(first);
        let opened = Some(Arc::new(Opened::first(Arc::clone(&map))));
        let mut rig = Rig {
            now_ms: 0,
            hosts: BTreeMap::new(),
            client: ClientEngine::new(0),
            client_turn_ms: 1,
            client_lag_ms: 0,
            client_behind_ms: 0,
            wire: Vec::new(),
            configuration: Configuration { proposed: map.epoch, opened, ..Configuration::default() },
            store_restarts: 0,
            store_break: StoreCheck::Broken,
            cut_off_from_store: Vec::new(),
            store_lag_ms: 0,
            last_words: BTreeMap::new(),
            maps: vec![(0, Arc::clone(&map))],
            delivered: Vec::new(),
            is_held: Box::new(|_| false),
            client_outbox: Outbox::default(),
            neighbour: None,
            settings: Settings { large_inboxes: 256, ..settings.with_history(32 << 20) },
        };
        for founder in map.members.iter().filter(|founder| is_alive(founder.address.port())) {
            rig.start_as(founder.address.port(), |member| member.memory_bytes = founder.memory_bytes);
        }
        rig.client.introduce(rig.configuration.addresses());
        rig.run(200);
        rig
    }

    pub fn now(&self) -> Time {
        Time::from_millis(self.now_ms)
    }

    pub fn client_now(&self) -> Time {
        Time::from_millis(self.now_ms - self.client_behind_ms)
    }

    /// Starts a new process at this number's address.
    pub fn start(&mut self, number: u16) {
        self.start_as(number, |_| {});
    }

    /// The same, for one that describes itself otherwise than the rest.
    pub fn start_as(&mut self, number: u16, change: impl FnOnce(&mut Member)) {
        let (id, memory) = (NodeId(1000 * self.now_ms + u64::from(number)), Memory::default());
        let mut me = Member { id, keeps_log: self.settings.redo.is_some(), ..member(number) };
        change(&mut me);
        let predecessor = self.last_words.get(&number).copied();
        let host = Host {
            node: Node::new(me, Settings { predecessor, ..self.settings.clone() }, memory.clone()),
            memory,
            id,
            is_frozen: false,
            is_stuck: false,
            lag_ms: 0,
            has_exited: false,
            scans: Vec::new(),
            prefaulted_bytes: 0,
            outbox: Outbox::default(),
            callers: BTreeMap::new(),
            last_read: Configuration::default(),
            store_request: None,
            wants_store_check: false,
            checked_restarts: None,
            store_asked_at: Time::ZERO,
        };
        assert!(self.hosts.insert(number, host).is_none(), "node {number} is running");
    }

    /// Ends a process. What it has sent and has not arrived is lost, and its address refuses connections.
    pub fn crash(&mut self, number: u16) {
        self.break_links(number);
        let Host { callers, node, id, .. } = self.hosts.remove(&number).expect("it is running");
        self.last_words.extend(node.map().and_then(|map| Predecessor::under(map, id)).map(|it| (number, it)));
        callers.into_values().for_each(|(caller, tag)| self.wire.push(reset(number, caller, tag)));
        self.wire.retain(|message| message.to != number);
    }

    /// The same, for one that has had the time to leave word of its end.
    pub fn terminate(&mut self, number: u16) {
        self.crash(number);
        self.last_words.get_mut(&number).expect("it was a member").has_ended = true;
    }

    /// Loses all that is on its way to or from a node, and tells those who wait for it.
    pub fn break_links(&mut self, number: u16) {
        self.reset(|message| [message.from, message.to].contains(&number));
    }

    /// The same for these messages.
    pub fn reset(&mut self, is_lost: impl Fn(&Message) -> bool) {
        for message in self.wire.iter_mut().filter(|message| is_lost(message)) {
            *message = match message.body {
                Body::Response(_) => reset(message.from, message.to, message.tag),
                _ => reset(message.to, message.from, message.tag),
            };
        }
    }

    /// A second client, which has no lag. It connects when it is first used.
    pub fn neighbour(&mut self) -> &mut ClientEngine {
        if self.neighbour.is_none() {
            let mut engine = ClientEngine::new(NEIGHBOUR.into());
            engine.introduce(self.configuration.addresses());
            engine.ask(Token { serial: 0, tag: 0 }, Time::MAX, None, &Request::Command(Command::Describe));
            self.neighbour = Some((engine, Outbox::default()));
            self.run_until(5000, |rig| rig.neighbour().next_done().is_some());
        }
        &mut self.neighbour.as_mut().expect("it has connected").0
    }

    pub fn host(&mut self, number: u16) -> &mut Host {
        self.hosts.get_mut(&number).expect("it is running")
    }

    pub fn activity(&mut self, number: u16) -> Activity {
        self.host(number).node.activity()
    }

    pub fn freeze(&mut self, number: u16) {
        self.host(number).is_frozen = true;
    }

    pub fn thaw(&mut self, number: u16) {
        self.host(number).is_frozen = false;
    }

    /// Sends an RPC as from a client that has gone.
    pub fn send_stray(&mut self, to: u16, request: Request) {
        self.send(Message { from: u16::MAX, to, body: Body::Rpc(request.into()), tag: Tag(0), due_ms: 0 });
    }

    /// From now on these messages wait, and no others.
    pub fn hold(&mut self, is_held: impl Fn(&Message) -> bool + 'static) {
        self.is_held = Box::new(is_held);
    }

    pub fn release(&mut self) {
        self.hold(|_| false);
    }

    pub fn is_holding(&self) -> bool {
        self.wire.iter().any(&self.is_held)
    }

    /// The last map that the configuration store has recorded.
    pub fn map(&self) -> &Arc<Map> {
        self.configuration.map().expect("the rig begins with a map")
    }

    /// Why the member with this number trails, if it is a member and does.
    pub fn cause(&self, number: u16) -> Option<Cause> {
        self.map().cause(index_of(self.map(), number)?)
    }

    pub fn is_active(&self, number: u16) -> bool {
        index_of(self.map(), number).is_some_and(|member| self.map().is_active(member))
    }

    /// The numbers of the serving replicas of shard 0, the primary first.
    pub fn serving(&self) -> Vec<u16> {
        let map = self.map();
        map.shards[0].serving().iter().map(|member| map.members[member.index()].address.port()).collect()
    }

    /// The numbers of the witnesses, the sequencer first.
    pub fn witnesses(&self) -> Vec<u16> {
        let map = self.map();
        let mut witnesses = map.witnesses().to_vec();
        witnesses.sort_by_key(|&member| member != map.sequencer());
        witnesses.iter().map(|member| map.members[member.index()].address.port()).collect()
    }

    /// The numbers of all members that have trailed in any map so far.
    pub fn ever_trailed(&self) -> Vec<u16> {
        let trails = |map: &Map, number| index_of(map, number).is_some_and(|member| !map.is_active(member));
        (1..100).filter(|&number| self.maps.iter().any(|(_, map)| trails(map, number))).collect()
    }

    pub fn run(&mut self, milliseconds: u64) {
        (0..milliseconds).for_each(|_| self.step());
    }

    /// Runs until something is so, which must take at most `limit_ms`, and returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, limit_ms: u64, mut is_so: impl FnMut(&mut Rig) -> bool) -> u64 {
        let start_ms = self.now_ms;
        while !is_so(self) {
            assert!(self.now_ms < start_ms + limit_ms, "it is not so after {limit_ms} ms");
            self.step();
        }
        self.now_ms - start_ms
    }

    /// Runs until every member is active, has three complete replicas of each shard among them, and serves.
    #[track_caller]
    pub fn run_until_calm(&mut self) {
        self.run_until(10_000, |rig| {
            let map = Arc::clone(rig.map());
            map.active().count() == map.members.len()
                && map.short_shards() == 0
                && !map.is_rebuilding()
                && map.members.iter().all(|member| {
                    let host = rig.hosts.get(&member.address.port());
                    host.is_some_and(|host| host.memory.registry().admits(map.reader_key()))
                })
        });
    }

    fn step(&mut self) {
        self.now_ms += 1;
        let is_clients_turn = self.now_ms.is_multiple_of(self.client_turn_ms);
        let is_due = |message: &mut Message| {
            let is_frozen = self.hosts.get(&message.to).is_some_and(|host| host.is_frozen)
                || (message.to == CLIENT && !is_clients_turn);
            message.due_ms <= self.now_ms && !is_frozen && !(self.is_held)(message)
        };
        for message in Vec::from_iter(self.wire.extract_if(.., is_due)) {
            self.deliver(message);
        }
        if is_clients_turn {
            self.client.drive(self.client_now(), &mut self.client_outbox);
        }
        self.client.steps_begun().for_each(drop);
        let mut sent = take_messages(CLIENT, &mut self.client_outbox);
        if let (now, Some((engine, outbox))) = (self.now(), &mut self.neighbour) {
            engine.drive(now, outbox);
            engine.steps_begun().for_each(drop);
            sent.extend(take_messages(NEIGHBOUR, outbox));
        }
        for number in Vec::from_iter(self.hosts.keys().copied()) {
            if !(self.host(number).is_frozen || self.host(number).is_stuck) {
                self.serve_configuration(number);
                let now = self.now();
                sent.extend(self.host(number).drive(number, now));
            }
        }
        sent.into_iter().for_each(|message| self.send(message));
    }

    fn send(&mut self, message: Message) {
        let sender = self.hosts.get(&message.from).filter(|_| message.from != message.to);
        let lag_ms =
            if message.from == CLIENT { self.client_lag_ms } else { sender.map_or(0, |host| host.lag_ms) };
        let due_ms = self.now_ms + lag_ms;
        self.wire.push(Message { due_ms, ..message });
    }

    fn deliver(&mut self, Message { from, to, body, tag, .. }: Message) {
        let now = self.now();
        match (body, self.hosts.get_mut(&to)) {
            (Body::Response(result), host) => {
                let result = result.as_deref().map_err(Fault::clone);
                match host {
                    Some(host) => host.node.on_response(now, tag, result),
                    None if to == CLIENT => self.client.on_response(tag, result),
                    None if to == NEIGHBOUR => self.neighbour().on_response(tag, result),
                    None => {}
                }
            }
            (_, None) => self.send(refusal(to, from, tag)),
            (Body::Rpc(request), Some(host)) => {
                let rpc = RpcId(self.delivered.len() as u64);
                host.callers.insert(rpc, (from, tag));
                host.node.rpc(rpc, &message::encode(&request));
                self.delivered.push((from, *request));
            }
            (Body::Verbs(key, words), Some(host)) => {
                let result = serve_verbs(&host.memory, key, &words);
                self.send(response(to, from, tag, result));
            }
        }
    }

    /// A swap succeeds only if its node has seen the latest value.
    fn serve_configuration(&mut self, number: u16) {
        let host = self.hosts.get_mut(&number).expect("it is running");
        let is_due = host.store_asked_at + Time::from_millis(self.store_lag_ms)
            <= Time::from_millis(self.now_ms)
            && !self.cut_off_from_store.contains(&number);
        let Some(request) = host.store_request.take_if(|_| is_due) else { return };
        if let Some(value) = request.filter(|_| host.last_read == self.configuration) {
            let map = value.map().filter(|&map| Some(map) != self.configuration.map());
            self.maps.extend(map.map(|map| (self.now_ms, Arc::clone(map))));
            let json = serde_json::to_vec(&value).expect("it is plain data");
            self.configuration = serde_json::from_slice(&json).expect("what a node stores is sound");
        }
        host.last_read = self.configuration.clone();
        if host.wants_store_check || host.checked_restarts.is_none() {
            host.node.config_store_checked(match host.checked_restarts.replace(self.store_restarts) {
                None => StoreCheck::First,
                Some(restarts) if restarts == self.store_restarts => StoreCheck::Unbroken,
                Some(_) => self.store_break,
            });
        }
        host.node.config_store_holds(Some(self.configuration.clone()));
    }
}

/// A story that fails shows how the map has changed.
impl Drop for Rig {
    fn drop(&mut self) {
        for (at_ms, map) in self.maps.iter().filter(|_| std::thread::panicking()) {
            let number = |member: MemberIndex| map.members[member.index()].address.port();
            let members: Vec<_> = map.indexes().map(|member| (number(member), map.cause(member))).collect();
            let witnesses: Vec<_> = map.witnesses().iter().copied().map(number).collect();
            eprintln!(
                "{at_ms} of {} ms: epoch {} has {members:?}, and the witnesses {witnesses:?}",
                self.now_ms, map.epoch
            );
        }
    }
}

impl Host {
    /// Gives up the request that is waiting for the configuration store.
    pub fn fail_store_request(&mut self) {
        self.store_request.take().expect("one is waiting");
        self.node.config_store_holds(None);
    }

    /// The map that it is waiting for the configuration store to record.
    pub fn drawn_map(&self) -> Option<&Arc<Map>> {
        self.store_request.as_ref()?.as_ref()?.map().filter(|&map| Some(map) != self.last_read.map())
    }

    fn drive(&mut self, number: u16, now: Time) -> Vec<Message> {
        self.node.drive(now, &mut self.outbox).expect("the node goes on");
        let mut sent = take_messages(number, &mut self.outbox);
        while let Some(effect) = self.node.next_effect() {
            if matches!(effect, Effect::ReadConfiguration | Effect::SwapConfiguration(_)) {
                self.wants_store_check = self.node.wants_store_check();
            }
            match effect {
                Effect::Response(rpc, words) => {
                    let (caller, tag) = self.callers.remove(&rpc).expect("an RPC gets one response");
                    sent.push(response(number, caller, tag, Ok(words)));
                }
                Effect::ReadConfiguration => (self.store_request, self.store_asked_at) = (Some(None), now),
                Effect::SwapConfiguration(value) => {
                    (self.store_request, self.store_asked_at) = (Some(Some(*value)), now)
                }
                Effect::Scan(_, Ok(scan)) => self.scans.push(*scan),
                Effect::Prefault(_, range) => self.prefaulted_bytes += range.end - range.start,
                Effect::Exit => self.has_exited = true,
                _ => {}
            }
        }
        sent
    }
}

fn index_of(map: &Map, number: u16) -> Option<MemberIndex> {
    map.indexes().find(|member| map.members[member.index()].address.port() == number)
}

fn response(from: u16, to: u16, tag: Tag, result: Result<Vec<u64>, Fault>) -> Message {
    Message { from, to, body: Body::Response(result), tag, due_ms: 0 }
}

fn reset(from: u16, to: u16, tag: Tag) -> Message {
    response(from, to, tag, Err(Fault::Broken("the connection was reset".into())))
}

fn refusal(from: u16, to: u16, tag: Tag) -> Message {
    response(from, to, tag, Err(Fault::Broken(Fault::REFUSED.into())))
}

fn take_messages(from: u16, outbox: &mut Outbox) -> Vec<Message> {
    let message = |(header, words): (Header, &[u64])| {
        let body = if header.kind == Header::RPC {
            Body::Rpc(message::decode(words).expect("what a node sends is sound"))
        } else {
            Body::Verbs(Key(header.key), words.to_vec())
        };
        Message { from, to: outbox.address(Peer(header.peer)).port(), body, tag: Tag(header.tag), due_ms: 0 }
    };
    let messages = outbox.frames().map(message).collect();
    outbox.clear();
    messages
}

/// Does an agent's work, in order.
fn serve_verbs(memory: &Memory, key: Key, body: &[u64]) -> Result<Vec<u64>, Fault> {
    let (registry, mut response) = (memory.registry(), Vec::new());
    for verb in outbox::parse(body) {
        let verb = verb?;
        let region =
            registry.region(verb.region).filter(|_| registry.admits(key)).ok_or(Fault::KeyRejected)?;
        match verb.action {
            Action::Read { words, offsets } => {
                response.extend(offsets.iter().flat_map(|&offset| region.settled(offset, words)));
            }
            Action::Gather(gather) => {
                response.extend(gather.in_order(region, registry.region(verb.onward_region()).unwrap()));
            }
            Action::CompareAndSwap { expected, new, offsets } => {
                response.extend(offsets.iter().map(|&offset| region.compare_and_swap(offset, expected, new)));
            }
            Action::Write { words, items } => {
                items.chunks(1 + words).for_each(|item| region.write(item[0], &item[1..]));
            }
        }
    }
    Ok(response)
}
