//! A node as a relic and as an heir, where the simulator seldom goes. The test plays all other nodes, and the register.

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_fabric::verbs::Header;
use farline_fabric::{Fault, Memory, Outbox, Peer, Tag};
use farline_protocol::Time;
use farline_protocol::ids::{CutNumber, Epoch, ShardId};
use farline_protocol::layout;
use farline_protocol::ledger::{Cut, Event, Ledger};
use farline_protocol::map::{Holder, Lineage, Map, Member, Parting, Registered};
use farline_protocol::message::{self, Answer, Condition, Excerpt, Passage, Question, Sealed};
use farline_protocol::node::{CallId, Deferred, Effect, Node, Settings};
use farline_protocol::rescue::{Holding, Step};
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

#[test]
fn a_relic_has_the_newest_image_up_to_the_settled_cut_in_whatever_order_they_came() {
    for (order, is_waiting_for_memory) in [([6, 7], false), ([7, 6], false), ([6, 7], true)] {
        for (settled, expected) in [(6, slot(6, 60)), (7, slot(7, 70))] {
            let mut heir = Heir::join(1 << 30);
            heir.node.set_touching(is_waiting_for_memory);
            (0..2).for_each(|_| heir.apply_cut(Vec::new()));
            order.into_iter().for_each(|stamp| heir.take_image(stamp, 10 * stamp));
            heir.be_left_out(settled);
            assert_eq!(heir.excerpt(RECORD), Some(expected), "of {order:?}");
        }
    }
}

#[test]
fn a_table_outlasts_the_cut_that_drops_it_in_case_that_is_undone() {
    let with_table_dropped = || {
        let mut heir = Heir::join(1 << 30);
        heir.apply_cut(Vec::new());
        heir.take_image(6, 60);
        heir.apply_cut(vec![Event::Drop(SHAPE.table)]);
        heir
    };
    let mut heir = with_table_dropped();
    heir.be_left_out(6);
    assert_eq!((heir.excerpt(RECORD), heir.released_regions), (Some(slot(6, 60)), 0));
    let (node, holding) = (member(ME).id, Holding::Relic(Epoch(3)));
    let found = heir.ask(Question::Rescue { node, epoch: Epoch(3), holding, step: Step::Survey });
    assert!(matches!(found, Some(Answer::Inventory(inventory)) if inventory.tables == [table()]));

    let mut heir = with_table_dropped();
    heir.apply_cut(Vec::new());
    assert_eq!(heir.released_regions, 1);
}

#[test]
fn a_relic_is_kept_while_a_map_lists_it_and_costs_room_only_if_the_node_has_other_shards() {
    for (memory_bytes, is_replica, is_kept) in [(64, true, true), (64, false, true), (63, false, false)] {
        let mut heir = Heir::join(memory_bytes);
        heir.take_image(BEGAN, 50);
        let without = heir.be_left_out(BEGAN);
        let mut back = Map::clone(&map_with(4, &[PRIMARY, 2, ME], without.lineage.partings.clone()));
        back.shards[0].members.truncate(2 + usize::from(is_replica));
        heir.be_taken(&without, &Arc::new(back.clone()));
        assert_eq!((heir.excerpt(RECORD), heir.value() == 50), (is_kept.then(|| slot(BEGAN, 50)), is_kept));

        heir.open(&Arc::new(Map { epoch: Epoch(5), lineage: Lineage::default(), ..back }));
        assert_eq!((heir.excerpt(RECORD), heir.value() == 50), (None, is_replica));
    }
}

#[test]
fn a_node_that_has_been_taken_back_shows_other_heirs_no_version_that_may_yet_be_undone() {
    let mut heir = Heir::join(1 << 30);
    heir.take_image(BEGAN, 50);
    let without = heir.be_left_out(BEGAN);
    heir.be_taken(&without, &map_with(4, &[PRIMARY, 2, ME], without.lineage.partings.clone()));
    heir.take_image(BEGAN - 1, 40);
    assert_eq!(heir.excerpt(RECORD), Some(slot(BEGAN, 50)));
    heir.apply_cut(Vec::new());
    heir.take_image(6, 60);
    assert_eq!(heir.excerpt(RECORD), Some(slot(BEGAN, 50)));
    heir.apply_cut(Vec::new());
    assert_eq!(heir.excerpt(RECORD), Some(slot(6, 60)));

    let of_a_later_map =
        Question::Excerpt { node: member(ME).id, epoch: Epoch(5), parting: Epoch(3), passage: RECORD };
    assert_eq!(heir.ask(of_a_later_map), Some(Answer::NoNews));
}

#[test]
fn a_founder_that_never_heard_of_the_first_map_has_an_empty_relic() {
    let mut founder = Heir::start(1 << 30);
    founder.be_left_out(1);
    assert_eq!(founder.excerpt(RECORD), Some(Vec::new()));
}

#[test]
fn a_relic_refuses_what_is_no_part_of_a_shard() {
    let mut heir = Heir::join(1 << 30);
    heir.be_left_out(BEGAN);
    assert!(heir.excerpt(RECORD).is_some());
    for passage in [
        Passage { slots: 2, ..RECORD },
        Passage { slots: u32::MAX, ..RECORD },
        Passage { offset: 8, ..RECORD },
        Passage { offset: u64::MAX, ..RECORD },
        Passage { shard: ShardId(u16::MAX), ..RECORD },
    ] {
        assert_eq!(heir.excerpt(passage), None, "{passage:?}");
    }
}

#[test]
fn an_heir_that_becomes_whole_has_installed_the_images_that_waited_for_memory() {
    let mut heir = Heir::join(1 << 30);
    heir.node.set_touching(true);
    heir.apply_cut(Vec::new());
    heir.take_image(6, 60);
    heir.inherit();
    assert_eq!(heir.value(), 60);
}

#[test]
fn an_heir_passes_on_a_cut_that_only_the_relic_had_before_its_writer_is_told() {
    let mut heir = Heir::join(1 << 30);
    heir.inherit();
    let (alone, epoch) = (heir.opened(), heir.registered.claimed.0 + 1);
    heir.ask(Question::Seal { node: member(ME).id, epoch: Epoch(epoch), base: alone });
    heir.open(&map(epoch, &[ME, 4, 5], 1));
    heir.run(200, |_, _| None);
    assert!(heir.calls.iter().any(|call| call[0] == u64::MAX && call.ends_with(&slot(BEGAN, 50))));
}

#[test]
fn no_map_opens_on_the_word_of_an_heir_that_takes_it_back_when_it_seals() {
    for is_true in [false, true] {
        let mut heir = Heir::join(1 << 30);
        heir.open(&map(3, &[PRIMARY, ME, 4], 1));
        heir.run(5000, |number, question| {
            let completed = vec![ShardId(0)];
            let last = Some(Cut { number: CutNumber(BEGAN), ..Cut::default() });
            (number == 4).then(|| match question {
                Question::Probe { .. } => {
                    Answer::Alive(Condition { completed, rebuilt: false, ..well(4, Epoch(3)) })
                }
                Question::Seal { .. } => {
                    let completed = if is_true { completed } else { Vec::new() };
                    Answer::Sealed(Sealed { last, closed: None, rebuilt: false, completed, streamed: None })
                }
                _ => Answer::Done,
            })
        });
        assert!(heir.registered.claimed > Epoch(3));
        assert_eq!(heir.opened().epoch > Epoch(3), is_true);
    }
}

#[test]
fn a_shard_that_has_been_streamed_needs_no_relic_once_the_cut_that_was_open_then_has_closed() {
    for (later_cuts, goes_on) in [(1, false), (2, true)] {
        let mut heir = Heir::join(1 << 30);
        heir.streamed = Some(slot(BEGAN, 50));
        heir.run(20, |_, _| None);
        (0..later_cuts).for_each(|_| heir.apply_cut(Vec::new()));
        heir.run(5000, |_, _| None);
        assert_eq!((heir.opened().members == [member(ME)], heir.value()), (goes_on, 50));
    }
}
