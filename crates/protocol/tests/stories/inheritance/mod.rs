//! A node as a relic and as an heir, where the simulator seldom goes. The test plays all other nodes, and the configuration store.

mod heirs;
mod relics;
mod rescue;

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Holder, Lineage, Map, Member, Parting};
use farline_protocol::model::ids::{CutNumber, Epoch, ShardId};
use farline_protocol::model::metadata::{Cut, Event, Metadata};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::excerpt::{Deferred, Excerpt, Passage};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{self, Applicant, Condition, Request, Response, Sealed, Standing};
use farline_protocol::wire::rescue::{Holding, Step};
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Memory, Outbox, Peer, Tag};
use std::sync::Arc;

const ME: u16 = 9;
const PRIMARY: u16 = 1;
/// Whole until epoch 2 left it out.
const DROPPED: u16 = 3;
/// The last cut of epoch 1.
const BEGAN: u64 = 5;
const RECORD: Passage = Passage { shape: SHAPE, shard: ShardId(0), offset: 0, slots: 1 };
/// The call of the test's own.
const OUTSIDER: RpcId = RpcId(u64::MAX);

fn slot(stamp: u64, value: u64) -> Vec<u64> {
    vec![stamp, 0, value, 0, 0, 0, 0, 0]
}

fn holder(number: u16, since: u32) -> Holder {
    let Member { id, address, .. } = member(number);
    Holder { node: id, address, shards: vec![(ShardId(0), Epoch(since))] }
}

fn parting(epoch: u32, cut: u64, holder: Holder) -> Parting {
    let (epoch, until) = (Epoch(epoch), Epoch(epoch - 1));
    Parting { epoch, until, cut: CutNumber(cut), batches: Vec::new(), holders: vec![holder] }
}

/// A map whose last member is an heir since the epoch before.
fn map_with(epoch: u32, members: &[u16], partings: Vec<Parting>) -> Arc<Map> {
    let heirs = vec![holder(members[members.len() - 1], epoch - 1)];
    let lineage = Lineage { updated: Epoch(epoch - 1), heirs, partings };
    Arc::new(Map { lineage, ..Map::clone(&map(epoch, members, members.len() as u8 - 1)) })
}

/// A node that has taken the place of [`DROPPED`] in epoch 2.
struct Heir {
    node: Node,
    memory: Memory,
    outbox: Outbox,
    now: Time,
    configuration: Configuration,
    last_cut: u64,
    last_response: Option<Response>,
    released_regions: usize,
    /// The calls that it has made to others.
    rpcs: Vec<Vec<u64>>,
    /// What the next READ of its stream finds. All others fail.
    streamed: Option<Vec<u64>>,
}

impl Heir {
    fn start(memory_bytes: u64) -> Heir {
        let memory = Memory::default();
        Heir {
            node: Node::new(Member { memory_bytes, ..member(ME) }, Settings::default(), memory.clone()),
            memory,
            outbox: Outbox::default(),
            now: Time::ZERO,
            configuration: Configuration::default(),
            last_cut: BEGAN,
            last_response: None,
            released_regions: 0,
            rpcs: Vec::new(),
            streamed: None,
        }
    }

    fn join(memory_bytes: u64) -> Heir {
        let (mut heir, first) = (Heir::start(memory_bytes), map(1, &[PRIMARY, 2, DROPPED], 3));
        heir.open(&first);
        heir.be_taken(&first, &map_with(2, &[PRIMARY, 2, ME], vec![parting(2, BEGAN, holder(DROPPED, 0))]));
        heir
    }

    fn be_taken(&mut self, base: &Arc<Map>, new: &Arc<Map>) {
        let (mut metadata, epoch) = (Metadata::new(CLUSTER), new.epoch);
        metadata.record(&Event::Create(table()));
        metadata.cut = CutNumber(self.last_cut);
        self.ask(Request::Seal { node: member(ME).id, epoch, base: Arc::clone(base) });
        let last = Cut { number: metadata.cut, ..Cut::default() };
        self.ask(Request::Settle { epoch, last, metadata: Some(metadata) });
        self.open(new);
    }

    fn open(&mut self, map: &Arc<Map>) {
        self.configuration =
            Configuration { proposed: map.epoch, opened: Some(Map::clone(map)), ..Configuration::default() };
        self.ask(Request::Open(Arc::clone(map)));
    }

    fn ask(&mut self, request: Request) -> Option<Response> {
        self.node.rpc(OUTSIDER, &message::encode(&request));
        self.run(1, |_, _| None);
        self.last_response.take()
    }

    fn apply_cut(&mut self, events: Vec<Event>) {
        self.last_cut += 1;
        let cut = Cut { number: CutNumber(self.last_cut), events, ..Cut::default() };
        self.ask(Request::Apply { cut, epoch: self.configuration.proposed, cluster: CLUSTER });
    }

    fn take_image(&mut self, stamp: u64, value: u64) {
        let heading =
            [u64::MAX, self.configuration.proposed.0.into(), stamp, u64::from(SHAPE.table.0) << 32, 0, 8];
        self.node.rpc(OUTSIDER, &[&heading[..], &slot(stamp, value)].concat());
        self.run(1, |_, _| None);
    }

    /// Epoch 3 leaves it out, after the cut `last`.
    fn be_left_out(&mut self, last: u64) -> Arc<Map> {
        let map = map_with(3, &[PRIMARY, 2, 4], vec![parting(3, last, holder(ME, 1))]);
        self.open(&map);
        self.last_cut = last;
        map
    }

    fn excerpt(&mut self, passage: Passage) -> Option<Vec<u64>> {
        match self.ask(Request::Excerpt { node: member(ME).id, epoch: Epoch(3), parting: Epoch(3), passage })
        {
            Some(Response::Excerpt(excerpt)) => Some(excerpt.slots),
            _ => None,
        }
    }

    /// `others` answers its calls to other nodes, or has them refused.
    fn run(&mut self, milliseconds: u32, others: impl Fn(u16, Request) -> Option<Response>) {
        for _ in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.node.drive(self.now, &mut self.outbox).expect("the node goes on");
            for (header, body) in self.outbox.frames() {
                let number = self.outbox.address(Peer(header.peer)).port();
                if number == ME {
                    self.node.rpc(RpcId(header.tag), body);
                    continue;
                }
                self.rpcs.push(body.to_vec());
                let request = message::decode(body).ok().filter(|_| header.kind == Header::RPC);
                let response = request
                    .and_then(|request| others(number, request))
                    .map(|response| message::encode(&response));
                let response = response.or_else(|| self.streamed.take_if(|_| header.kind != Header::RPC));
                self.node
                    .on_response(Tag(header.tag), response.as_deref().ok_or(Fault::Broken("refused".into())));
            }
            self.outbox.clear();
            while let Some(effect) = self.node.next_effect() {
                match effect {
                    Effect::Response(OUTSIDER, words) => self.last_response = message::decode(&words).ok(),
                    Effect::Response(rpc, words) => self.node.on_response(Tag(rpc.0), Ok(&words)),
                    Effect::Release(_) => self.released_regions += 1,
                    Effect::SwapConfiguration(swapped) => {
                        self.configuration = *swapped;
                        self.node.config_store_holds(Some(self.configuration.clone()));
                    }
                    Effect::ReadConfiguration => {
                        self.node.config_store_holds(Some(self.configuration.clone()))
                    }
                    _ => {}
                }
            }
        }
    }

    /// Both complete replicas die, and the dropped node has the record from the last cut of epoch 1.
    fn inherit(&mut self) {
        let excerpt = Excerpt { slots: slot(BEGAN, 50), unconfirmed: vec![(0, Deferred::default())] };
        self.run(5000, |number, request| {
            (number == DROPPED && matches!(request, Request::Excerpt { .. }))
                .then(|| Response::Excerpt(excerpt.clone()))
        });
        assert_eq!(self.opened().members, [member(ME)]);
    }

    fn opened(&self) -> Arc<Map> {
        Arc::new(self.configuration.opened.clone().expect("it was founded"))
    }

    fn value(&self) -> u64 {
        self.memory.registry().region(layout::table_region(SHAPE.table)).expect("it has the table").load(16)
    }
}
