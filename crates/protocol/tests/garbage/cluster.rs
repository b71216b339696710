//! Nodes and clients in one thread, on a fabric that answers at once.

use crate::vandal::{Channel, Vandal};
use farline_protocol::Time;
use farline_protocol::client::{ClientEngine, Done, Token};
use farline_protocol::map::{Cause, Configuration, Member};
use farline_protocol::model::ids::NodeId;
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::schema::{Schema, Type};
use farline_protocol::model::table::TableSpec;
use farline_protocol::model::update::{self, Change, Comparison, Outcome, Span, Step};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::layout::{CONTROL, INBOXES, PLACE_BYTES};
use farline_protocol::wire::message::{self, Command, Request, Response};
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{Fault, Key, Memory, Outbox, Peer, Region, Tag};
use std::net::SocketAddr;
use std::ops::Range;
use twox_hash::XxHash3_64;
use zerocopy::IntoBytes;

pub const STEPS: u32 = 750;
/// The steps for which one member is paused, so that it trails.
const PAUSE: Range<u32> = 350..470;
const STEP: Time = Time::from_millis(4);
/// Most lengths in a post's heading have these bits.
const FIELD: u64 = (1 << 24) - 1;
const FOUNDERS: usize = 4;
/// One more node joins later. The clients are numbered after the nodes.
const NODES: usize = FOUNDERS + 1;
const CLIENTS: usize = 3;
const RECORDS: u64 = 200;

pub struct Cluster {
    pub vandal: Vandal,
    now: Time,
    nodes: Vec<Option<(Node, Memory)>>,
    clients: Vec<ClientEngine>,
    outboxes: Vec<Outbox>,
    /// Who made each RPC.
    rpcs: Vec<(usize, Tag)>,
    config_store: Configuration,
    /// What each node last read there.
    last_read: Vec<Configuration>,
    random: fastrand::Rng,
    last_commit: Time,
    paused: Option<usize>,
    /// What has been sent to that node, and by whom.
    held: Vec<(usize, usize, Header, Vec<u64>)>,
    has_trailed: bool,
}

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], node as u16).into()
}

fn start_node(index: usize) -> Option<(Node, Memory)> {
    let (id, address, machine) = (NodeId(1 + index as u64), address(index), index.to_string());
    let me = Member {
        id,
        address,
        machine,
        pid: 1,
        network: 0,
        memory_bytes: 1 << 30,
        draining: false,
        waits_for_all: true,
        keeps_log: false,
    };
    let (recent_history_bytes, pinned_history_bytes, memory) = (1 << 18, 1 << 18, Memory::default());
    let settings =
        Settings { founders: FOUNDERS, recent_history_bytes, pinned_history_bytes, ..Settings::default() };
    Some((Node::new(me, settings, memory.clone()), memory))
}

impl Cluster {
    pub fn new(vandal: Vandal) -> Cluster {
        let client = |seed: usize| {
            // The first has no node on its machine, and so no second source of acknowledgements.
            let mut engine = ClientEngine::new(seed as u64).on_machine((NODES - 2 * seed).to_string());
            engine.introduce((0..NODES).map(address).collect());
            engine
        };
        Cluster {
            vandal,
            now: Time::ZERO,
            nodes: (0..FOUNDERS).map(start_node).chain([None]).collect(),
            clients: (0..CLIENTS).map(client).collect(),
            outboxes: (0..NODES + CLIENTS).map(|_| Outbox::default()).collect(),
            rpcs: Vec::new(),
            config_store: Configuration::for_founding(),
            last_read: vec![Configuration::default(); NODES],
            random: fastrand::Rng::with_seed(0),
            last_commit: Time::ZERO,
            paused: None,
            held: Vec::new(),
            has_trailed: false,
        }
    }

    /// The sequencer dies early on, and a new node takes its place. Later another member pauses.
    pub fn live(&mut self) {
        for step in 0..STEPS {
            self.now += STEP;
            self.vandal.step();
            if let (100, Some(map)) = (step, self.config_store.map()) {
                let sequencer = map.members[map.sequencer().index()].address;
                (0..NODES)
                    .filter(|&node| address(node) == sequencer)
                    .for_each(|node| self.nodes[node] = None);
                self.nodes[FOUNDERS] = start_node(FOUNDERS);
            }
            if let Some(map) = self.config_store.map() {
                let witness =
                    map.witnesses().last().map(|witness| map.members[witness.index()].address.port());
                self.paused = self.paused.or(witness.map(usize::from)).filter(|_| PAUSE.contains(&step));
                self.has_trailed |= self.paused.is_some()
                    && map.indexes().any(|member| map.cause(member) == Some(Cause::Late));
            }
            for (sender, receiver, header, body) in std::mem::take(&mut self.held) {
                self.deliver(sender, receiver, header, &body);
            }
            (0..CLIENTS).for_each(|client| self.drive_client(client, step));
            (0..NODES).for_each(|node| self.drive_node(node));
            (0..NODES + CLIENTS).for_each(|sender| self.carry(sender));
        }
    }

    pub fn has_recovered(&self) -> bool {
        let map = self.config_store.map().expect("it was bootstrapped");
        let has_newcomer = map.members.iter().any(|member| member.address == address(FOUNDERS));
        let has_come_back = self.has_trailed && map.active().count() == FOUNDERS;
        has_newcomer && has_come_back && map.short_shards() == 0 && self.last_commit > self.now - 50 * STEP
    }

    fn drive_client(&mut self, client: usize, step: u32) {
        let (engine, random) = (&mut self.clients[client], &mut self.random);
        let (token, deadline) = (Token { serial: step.into(), tag: 0 }, self.now + 150 * STEP);
        let tables = engine.description().map_or(Vec::new(), |description| description.tables.clone());
        let find = |name: &str| tables.iter().find(|entry| entry.spec.name == name).map(|entry| entry.shape);
        if step % 40 == 10 {
            let name = if client == 0 { "graph" } else { "scratch" };
            let schema = Schema::new().plain("label", Type::U64).plain("rest", Type::Bytes(80));
            let (schema, name) = (schema.counter("total", Type::I64), name.to_owned());
            let command = match (client, find(&name)) {
                (0, Some(_)) => Command::Pin(Pin::ALL),
                (1, Some(shape)) => Command::Drop(shape.table),
                _ => Command::Create(TableSpec { name, schema, record_count: RECORDS, nonce: 0 }),
            };
            engine.ask(token, deadline, None, &Request::Command(command));
        } else if let Some(shape) = find("graph").filter(|_| step.is_multiple_of(2)) {
            // Half of the conditions are on one record, which sends them to the combiner.
            let places =
                [random.u64(..2) * random.u64(..RECORDS), random.u64(..RECORDS)].map(|id| shape.place(id));
            let step = |place, offset, action| Step { place, operand: 1, span: Span::new(offset, 8), action };
            let steps = [
                step(places[0], 0, update::Action::Test(Comparison::Unequal, update::Collation::Float)),
                step(places[0], 8, update::Action::Plain(Change::AddInteger)),
                step(places[1], 88, update::Action::Counter(Change::AddInteger)),
            ];
            // The client library checks these, against what it has been told.
            if places.iter().all(|place| place.record_words() == 12) {
                engine.update(token, self.now..deadline, &steps);
                engine.read(token, deadline, &places, None);
            }
        }
        engine.drive(self.now, &mut self.outboxes[NODES + client]);
        engine.steps_begun().for_each(drop);
        while let Some(done) = engine.next_done() {
            if matches!(done, Done::Update(_, Ok(Outcome::Committed))) {
                self.last_commit = self.now;
            }
        }
    }

    fn drive_node(&mut self, index: usize) {
        let Some((node, _)) = self.nodes[index].as_mut().filter(|_| self.paused != Some(index)) else {
            return;
        };
        node.drive(self.now, &mut self.outboxes[index]).expect("the node goes on");
        for effect in Vec::from_iter(std::iter::from_fn(|| node.next_effect())) {
            match effect {
                Effect::Response(RpcId(rpc), mut words) => {
                    let (caller, tag) = self.rpcs[rpc as usize];
                    let channel = match message::decode(&words) {
                        Ok(Response::Status(_) | Response::Sealed(_)) => Channel::Status,
                        Ok(Response::Log(_)) => Channel::Log,
                        _ => responses_to(caller),
                    };
                    self.vandal.damage_message(channel, &mut words);
                    self.on_response(caller, tag, Ok(&words));
                }
                Effect::SwapConfiguration(value) if self.last_read[index] == self.config_store => {
                    self.config_store = *value;
                    self.read_configuration(index);
                }
                Effect::SwapConfiguration(_) | Effect::ReadConfiguration => self.read_configuration(index),
                _ => {}
            }
        }
    }

    fn read_configuration(&mut self, index: usize) {
        self.last_read[index] = self.config_store.clone();
        let mut json = serde_json::to_vec(&self.config_store).expect("it is plain data");
        self.vandal.damage_json(&mut json);
        if let Some((node, _)) = &mut self.nodes[index] {
            if node.wants_store_check() {
                node.config_store_checked(farline_protocol::node::StoreCheck::Unbroken);
            }
            node.config_store_holds(serde_json::from_slice(&json).ok());
        }
    }

    fn on_response(&mut self, asker: usize, tag: Tag, result: Result<&[u64], Fault>) {
        match self.nodes.get_mut(asker) {
            Some(Some((node, _))) => node.on_response(self.now, tag, result),
            Some(None) => {}
            None => self.clients[asker - NODES].on_response(tag, result),
        }
    }

    fn carry(&mut self, sender: usize) {
        let mut outbox = std::mem::take(&mut self.outboxes[sender]);
        for (header, body) in outbox.frames() {
            self.deliver(sender, outbox.address(Peer(header.peer)).port().into(), header, body);
        }
        outbox.clear();
        self.outboxes[sender] = outbox;
    }

    fn deliver(&mut self, sender: usize, receiver: usize, header: Header, body: &[u64]) {
        let tag = Tag(header.tag);
        match self.nodes.get_mut(receiver).and_then(Option::as_mut) {
            None => self.on_response(sender, tag, Err(Fault::Broken(Fault::REFUSED.into()))),
            Some(_) if self.paused == Some(receiver) => {
                self.held.push((sender, receiver, header, body.to_vec()))
            }
            Some((node, _)) if header.kind == Header::RPC => {
                let mut words = body.to_vec();
                let channel = match message::decode(body) {
                    Ok(Request::Store(_) | Request::Apply(_)) => {
                        // Cuts with events are longer, and rare.
                        self.vandal.damage(Channel::Cut, 256 + body.len().min(10) as u64, &mut words);
                        Channel::Cut
                    }
                    Ok(Request::Probe(_)) => Channel::Probe,
                    Ok(Request::Seal { .. } | Request::Settle { .. }) => Channel::Proposal,
                    Ok(Request::Open(_)) => Channel::Open,
                    Ok(Request::Log(_)) => Channel::LogRequest,
                    _ => Channel::Rpc,
                };
                self.vandal.damage_message(channel, &mut words);
                node.rpc(RpcId(self.rpcs.len() as u64), &words);
                self.rpcs.push((sender, tag));
            }
            Some((_, memory)) => {
                let mut result = serve(memory, Key(header.key), body, &mut self.vandal);
                // The kinds below 256 are those of calls' answers. These go by their length.
                result.iter_mut().for_each(|words| {
                    self.vandal.damage(responses_to(sender), 256 + words.len().min(20) as u64, words)
                });
                self.on_response(sender, tag, result.as_deref().map_err(Fault::clone));
            }
        }
    }
}

fn responses_to(asker: usize) -> Channel {
    if asker < NODES { Channel::ResponseToNode } else { Channel::ResponseToClient }
}

/// Gives a post the checksum of what it has become, or its garbage would reach no parser.
fn sign(inboxes: &Region, cell: u64, content: u64) {
    let [writer, batch, first, second, ..] = inboxes.read_line(cell);
    let words = u64::from(first as u32).div_ceil(8) + (second & FIELD) + (second >> 24 & FIELD);
    let (start, unsigned) = (content + 8 * (second >> 48), first & u64::from(u32::MAX));
    if 8 * words <= PLACE_BYTES {
        let content = Vec::from_iter(inboxes.settled(start, words as usize));
        let sum = XxHash3_64::oneshot([writer, batch, unsigned, second].as_bytes())
            ^ XxHash3_64::oneshot(content.as_bytes());
        inboxes.store(cell + 16, unsigned | sum << 32);
    }
}

/// Does an agent's work, in order.
fn serve(memory: &Memory, key: Key, body: &[u64], vandal: &mut Vandal) -> Result<Vec<u64>, Fault> {
    let (registry, mut response) = (memory.registry(), Vec::new());
    // A post ends with its heading.
    let forwarding_words = match outbox::parse(body).flatten().filter(|verb| verb.region == INBOXES).last() {
        Some(outbox::Verb { action: Action::Write { items, .. }, .. }) => (items[4] & FIELD) as usize,
        _ => 0,
    };
    let mut posted = Vec::new();
    for verb in outbox::parse(body) {
        let verb = verb?;
        let region =
            registry.region(verb.region).filter(|_| registry.admits(key)).ok_or(Fault::KeyRejected)?;
        let check = |offset: u64, words: usize| {
            let fits = offset.is_multiple_of(8) && offset.saturating_add(8 * words as u64) <= region.bytes();
            fits.then_some(offset).ok_or(Fault::Invalid("outside the region".into()))
        };
        match verb.action {
            Action::Read { words, offsets } => {
                for &offset in offsets {
                    let start = response.len();
                    response.resize(start + words, 0);
                    region.read(check(offset, words)?, &mut response[start..]);
                }
            }
            Action::Gather(gather) => {
                gather.offsets().try_for_each(|offset| check(offset, gather.block_words()).map(drop))?;
                response.extend(gather.in_order(region, registry.region(verb.onward_region()).unwrap()));
            }
            Action::CompareAndSwap { expected, new, offsets } => {
                for &offset in offsets {
                    response.push(region.compare_and_swap(check(offset, 1)?, expected, new));
                }
            }
            Action::Write { words, items } => {
                for item in items.chunks(1 + words) {
                    let mut data = item[1..].to_vec();
                    match verb.region {
                        INBOXES => {
                            let (entries, forwarding) =
                                data.split_at_mut(words.saturating_sub(forwarding_words));
                            vandal.damage(Channel::Entries, 0, entries);
                            vandal.damage(Channel::ForwardedUpdates, 0, forwarding);
                            vandal.damage(Channel::Post, 0, &mut data);
                            posted.push(item[0]);
                        }
                        CONTROL => vandal.damage(Channel::Control, words as u64, &mut data),
                        _ => {}
                    }
                    region.write(check(item[0], words)?, &data);
                }
            }
        }
    }
    if let Some((&cell, rest)) = posted.split_last().filter(|_| !vandal.aims_at(Channel::Post)) {
        sign(registry.region(INBOXES).unwrap(), cell, rest.first().copied().unwrap_or(cell + 32));
    }
    Ok(response)
}
