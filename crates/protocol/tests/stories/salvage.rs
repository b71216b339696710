//! What a partial replica keeps when its primary dies. The test plays that primary, the operator and the register.

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_protocol::Time;
use farline_protocol::map::{Loss, Map, Position, Registered};
use farline_protocol::model::ids::{BatchNumber, CutNumber, Epoch, ShardId, TableId};
use farline_protocol::model::ledger::{Advance, Cut, Event, Ledger};
use farline_protocol::model::limits::COMBINER_SEAT;
use farline_protocol::model::table::{Shape, TableEntry, TableSpec};
use farline_protocol::node::{CallId, Effect, Node, Settings};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{self, Answer, Question};
use farline_verbs::outbox::{self, Action, Header};
use farline_verbs::{Fault, Memory, Outbox, Peer, Tag};
use std::collections::VecDeque;
use std::sync::Arc;

const ME: u16 = 9;
const PRIMARY: u16 = 1;
const EPOCH: Epoch = Epoch(2);
/// The last cut before the rebuild.
const BEGAN: u64 = 5;
const OLD: Shape = Shape { record_count: 6, ..SHAPE };
const NEW: Shape = Shape { table: TableId(OLD.table.0 + 1), ..OLD };
const ALL: [u64; 6] = [0, 1, 2, 3, 4, 5];
/// The call of the test's own, whose answer goes nowhere.
const OUTSIDER: CallId = CallId(u64::MAX);

fn create(shape: Shape) -> Event {
    let spec =
        TableSpec { name: shape.table.to_string(), record_count: shape.record_count, ..table().spec.clone() };
    Event::Create(Arc::new(TableEntry { spec, shape }))
}

/// A node that is being sent the one shard, two records at a time.
struct Partial {
    node: Node,
    outbox: Outbox,
    now: Time,
    registered: Registered,
    last_cut: CutNumber,
    /// The stamps of the slots with which the next READs are answered. Later ones get no answer.
    stamps: VecDeque<[u64; 2]>,
    is_primary_alive: bool,
    is_register_away: bool,
    /// What the node has asked of the register, and has had no answer to.
    asked: Option<Effect>,
}

impl Partial {
    fn join() -> Partial {
        let new = map(EPOCH.0, &[PRIMARY, ME], 1);
        let settings = Settings { apply_step_records: 2, ..Settings::default() };
        let mut partial = Partial {
            node: Node::new(member(ME), settings, Memory::default()),
            outbox: Outbox::default(),
            now: Time::ZERO,
            registered: Registered {
                claimed: EPOCH,
                opened: Some(Map::clone(&new)),
                ..Registered::default()
            },
            last_cut: CutNumber(BEGAN),
            stamps: VecDeque::new(),
            is_primary_alive: true,
            is_register_away: false,
            asked: None,
        };
        let mut ledger = Ledger::new(CLUSTER);
        ledger.record(&create(OLD));
        ledger.cut = partial.last_cut;
        let last = Cut { number: partial.last_cut, advances: vec![batch()], events: Vec::new() };
        partial.ask(Question::Seal { node: member(ME).id, epoch: EPOCH, base: map(1, &[PRIMARY, 2, 3], 3) });
        partial.ask(Question::Settle { epoch: EPOCH, last, ledger: Some(ledger) });
        partial.ask(Question::Open(new));
        partial
    }

    fn ask(&mut self, question: Question) {
        self.node.call(OUTSIDER, &message::encode(&question));
    }

    fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.node.drive(self.now, &mut self.outbox).expect("the node goes on");
            let mut outbox = std::mem::take(&mut self.outbox);
            for (header, body) in outbox.frames() {
                if header.kind == Header::CALL && outbox.address(Peer(header.peer)).port() == ME {
                    self.node.call(CallId(header.tag), body);
                } else {
                    let answer = self.primarys_answer(header.kind == Header::CALL, body);
                    self.node
                        .answer(Tag(header.tag), answer.as_deref().ok_or(Fault::Broken("refused".into())));
                }
            }
            outbox.clear();
            self.outbox = outbox;
            while let Some(effect) = self.node.next_effect() {
                match effect {
                    Effect::Answer(call, words) if call != OUTSIDER => {
                        self.node.answer(Tag(call.0), Ok(&words))
                    }
                    Effect::ReadRegister | Effect::SwapRegister(_) => self.asked = Some(effect),
                    _ => {}
                }
            }
            if let Some(effect) = self.asked.take_if(|_| !self.is_register_away) {
                if let Effect::SwapRegister(swapped) = effect {
                    self.registered = *swapped;
                }
                self.node.register_holds(Some(self.registered.clone()));
            }
        }
    }

    fn primarys_answer(&mut self, is_call: bool, body: &[u64]) -> Option<Vec<u64>> {
        if is_call {
            let condition = well(PRIMARY, EPOCH);
            let is_probe = matches!(message::decode(body), Ok(Question::Probe { .. }));
            return (is_probe && self.is_primary_alive).then(|| message::encode(&Answer::Alive(condition)));
        }
        let verb = outbox::parse(body).flatten().next()?;
        let is_stream =
            matches!(verb.action, Action::Read { .. }) && verb.region == layout::table_region(OLD.table);
        let stamps = self.stamps.pop_front_if(|_| is_stream)?;
        Some(stamps.map(|stamp| [stamp, 0, 42, 0, 0, 0, 0, 0]).concat())
    }

    fn stream(&mut self, stamps: [u64; 2]) {
        self.stamps.push_back(stamps);
        self.run(30);
        assert!(self.stamps.is_empty());
    }

    fn apply_cut(&mut self, advances: Vec<Advance>, events: Vec<Event>) {
        self.last_cut = self.last_cut.next();
        let cut = Cut { number: self.last_cut, advances, events };
        self.ask(Question::Apply { cut, epoch: EPOCH, cluster: CLUSTER });
        self.run(5);
    }

    fn lose_primary(&mut self) {
        self.is_primary_alive = false;
        self.run(5000);
        assert_eq!(self.registered.claimed, EPOCH, "it went on by itself");
    }

    fn give_up(&mut self, number: u16) {
        let given_up = Some(vec![member(number).id]);
        self.ask(Question::Salvage { node: member(ME).id, epoch: EPOCH, given_up });
        self.run(100);
    }

    fn opened(&self) -> &Map {
        self.registered.opened.as_ref().expect("it was founded")
    }

    /// The lost ids of the old table, once the primary has died and been given up.
    fn salvage(&mut self) -> Vec<u64> {
        self.lose_primary();
        self.give_up(PRIMARY);
        assert_eq!(self.opened().members, [member(ME)]);
        self.opened().lost_ids(OLD).collect()
    }
}

fn batch() -> Advance {
    Advance { seat: COMBINER_SEAT, batch: BatchNumber(1), verdicts_taken: 0 }
}

#[test]
fn what_the_stream_has_reached_is_kept_and_the_rest_is_lost() {
    for chunks in 0..=3 {
        let mut partial = Partial::join();
        (0..chunks).for_each(|_| partial.stream([0, BEGAN]));
        assert_eq!(partial.salvage(), ALL[2 * chunks..]);
    }
}

#[test]
fn lost_records_are_counted_as_they_are_listed_though_the_last_row_is_not_full() {
    for (record_count, shard, rows_kept) in
        (0..13 * 4 * 4).map(|case| (1 + case % 13, case / 13 % 4, case / 52))
    {
        let (shape, shard) = (Shape { record_count, shard_bits: 2, ..OLD }, ShardId(shard as u16));
        let offset = shape.shard_range(shard).start + rows_kept * shape.slot_bytes();
        let loss = Loss { from: Position { shard, table: OLD.table, offset }, until: NEW.table };
        let map = Map { losses: vec![loss], ..Map::clone(&map(1, &[ME], 1)) };
        assert_eq!(map.lost_count(shape), map.lost_ids(shape).count() as u64, "{shape:?}, {loss:?}");
    }
}

#[test]
fn nothing_is_kept_if_the_last_cut_has_batches_whose_images_may_not_have_come() {
    for (is_followed, lost) in [(false, &ALL[..]), (true, &ALL[2..])] {
        let mut partial = Partial::join();
        partial.stream([1, 1]);
        partial.apply_cut(Vec::new(), vec![create(NEW)]);
        partial.apply_cut(vec![batch()], Vec::new());
        if is_followed {
            partial.apply_cut(Vec::new(), Vec::new());
        }
        assert_eq!(partial.salvage(), lost);
        // Images are all that a new table needs.
        assert_eq!(partial.opened().lost_ids(NEW).count(), if is_followed { 0 } else { ALL.len() });
    }
}

#[test]
fn a_slot_that_was_passed_over_for_a_cut_that_nobody_else_holds_is_lost() {
    // The primary is one cut ahead, at two READs and again at the third.
    let lost_after = |later_cuts: [u64; 2]| {
        let mut partial = Partial::join();
        partial.stream([1, BEGAN + 1]);
        partial.stream([BEGAN + 1, 1]);
        (0..later_cuts[0]).for_each(|_| partial.apply_cut(Vec::new(), Vec::new()));
        partial.stream([1, BEGAN + later_cuts[0] + 1]);
        (0..later_cuts[1]).for_each(|_| partial.apply_cut(Vec::new(), Vec::new()));
        partial.salvage()
    };
    assert_eq!([[0, 0], [1, 0], [1, 1]].map(lost_after), [&ALL[1..], &ALL[5..], &[]]);
}

#[test]
fn nothing_is_kept_while_images_wait_for_their_memory() {
    let mut partial = Partial::join();
    partial.stream([1, 1]);
    partial.node.set_touching(true);
    partial.apply_cut(vec![batch()], Vec::new());
    let image = [u64::from(OLD.table.0) << 32, 0, 8, BEGAN + 1, 0, 43, 0, 0, 0, 0, 0];
    partial.node.call(OUTSIDER, &[&[u64::MAX, EPOCH.0.into(), BEGAN + 1], &image[..]].concat());
    partial.apply_cut(Vec::new(), Vec::new());
    assert_eq!(partial.salvage(), ALL);
}

#[test]
fn an_order_is_void_if_it_comes_too_soon_or_names_others_or_the_member_returns() {
    let mut partial = Partial::join();
    partial.run(200);
    partial.give_up(PRIMARY);
    partial.lose_primary();
    partial.give_up(2);
    assert_eq!(partial.registered.claimed, EPOCH);

    partial.ask(Question::Salvage {
        node: member(ME).id,
        epoch: EPOCH,
        given_up: Some(vec![member(PRIMARY).id]),
    });
    (partial.is_register_away, partial.is_primary_alive) = (true, true);
    partial.run(500);
    partial.is_register_away = false;
    partial.run(100);
    assert!(partial.registered.claimed > EPOCH && partial.opened().epoch == EPOCH);
}
