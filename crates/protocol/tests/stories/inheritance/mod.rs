//! A node as a relic and as an heir, where the simulator seldom goes. The test plays all other nodes, and the register.

mod heirs;
mod relics;
mod rescue;

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_protocol::Time;
use farline_protocol::map::{Holder, Lineage, Map, Member, Parting, Registered};
use farline_protocol::model::ids::{CutNumber, Epoch, ShardId};
use farline_protocol::model::ledger::{Cut, Event, Ledger};
use farline_protocol::node::{CallId, Effect, Node, Settings};
use farline_protocol::wire::excerpt::{Deferred, Excerpt, Passage};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{self, Answer, Applicant, Condition, Question, Sealed, Standing};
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
const OUTSIDER: CallId = CallId(u64::MAX);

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
    registered: Registered,
    last_cut: u64,
    last_answer: Option<Answer>,
    released_regions: usize,
    /// The calls that it has made to others.
    calls: Vec<Vec<u64>>,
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
            registered: Registered::default(),
            last_cut: BEGAN,
            last_answer: None,
            released_regions: 0,
            calls: Vec::new(),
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
        let (mut ledger, epoch) = (Ledger::new(CLUSTER), new.epoch);
        ledger.record(&Event::Create(table()));
        ledger.cut = CutNumber(self.last_cut);
        self.ask(Question::Seal { node: member(ME).id, epoch, base: Arc::clone(base) });
        let last = Cut { number: ledger.cut, ..Cut::default() };
        self.ask(Question::Settle { epoch, last, ledger: Some(ledger) });
        self.open(new);
    }

    fn open(&mut self, map: &Arc<Map>) {
        self.registered =
            Registered { claimed: map.epoch, opened: Some(Map::clone(map)), ..Registered::default() };
        self.ask(Question::Open(Arc::clone(map)));
    }

    fn ask(&mut self, question: Question) -> Option<Answer> {
        self.node.call(OUTSIDER, &message::encode(&question));
        self.run(1, |_, _| None);
        self.last_answer.take()
    }

    fn apply_cut(&mut self, events: Vec<Event>) {
        self.last_cut += 1;
        let cut = Cut { number: CutNumber(self.last_cut), events, ..Cut::default() };
        self.ask(Question::Apply { cut, epoch: self.registered.claimed, cluster: CLUSTER });
    }

    fn take_image(&mut self, stamp: u64, value: u64) {
        let heading =
            [u64::MAX, self.registered.claimed.0.into(), stamp, u64::from(SHAPE.table.0) << 32, 0, 8];
        self.node.call(OUTSIDER, &[&heading[..], &slot(stamp, value)].concat());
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
        match self.ask(Question::Excerpt { node: member(ME).id, epoch: Epoch(3), parting: Epoch(3), passage })
        {
            Some(Answer::Excerpt(excerpt)) => Some(excerpt.slots),
            _ => None,
        }
    }

    /// `others` answers its calls to other nodes, or has them refused.
    fn run(&mut self, milliseconds: u32, others: impl Fn(u16, Question) -> Option<Answer>) {
        for _ in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.node.drive(self.now, &mut self.outbox).expect("the node goes on");
            for (header, body) in self.outbox.frames() {
                let number = self.outbox.address(Peer(header.peer)).port();
                if number == ME {
                    self.node.call(CallId(header.tag), body);
                    continue;
                }
                self.calls.push(body.to_vec());
                let question = message::decode(body).ok().filter(|_| header.kind == Header::CALL);
                let answer = question
                    .and_then(|question| others(number, question))
                    .map(|answer| message::encode(&answer));
                let answer = answer.or_else(|| self.streamed.take_if(|_| header.kind != Header::CALL));
                self.node.answer(Tag(header.tag), answer.as_deref().ok_or(Fault::Broken("refused".into())));
            }
            self.outbox.clear();
            while let Some(effect) = self.node.next_effect() {
                match effect {
                    Effect::Answer(OUTSIDER, words) => self.last_answer = message::decode(&words).ok(),
                    Effect::Answer(call, words) => self.node.answer(Tag(call.0), Ok(&words)),
                    Effect::Release(_) => self.released_regions += 1,
                    Effect::SwapRegister(swapped) => {
                        self.registered = *swapped;
                        self.node.register_holds(Some(self.registered.clone()));
                    }
                    Effect::ReadRegister => self.node.register_holds(Some(self.registered.clone())),
                    _ => {}
                }
            }
        }
    }

    /// Both whole replicas die, and the dropped node has the record from the last cut of epoch 1.
    fn inherit(&mut self) {
        let excerpt = Excerpt { slots: slot(BEGAN, 50), unconfirmed: vec![(0, Deferred::default())] };
        self.run(5000, |number, question| {
            (number == DROPPED && matches!(question, Question::Excerpt { .. }))
                .then(|| Answer::Excerpt(excerpt.clone()))
        });
        assert_eq!(self.opened().members, [member(ME)]);
    }

    fn opened(&self) -> Arc<Map> {
        Arc::new(self.registered.opened.clone().expect("it was founded"))
    }

    fn value(&self) -> u64 {
        self.memory.registry().region(layout::table_region(SHAPE.table)).expect("it has the table").load(16)
    }
}
