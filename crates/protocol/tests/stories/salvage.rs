//! What a partial replica keeps when its primary dies. The test plays that primary, the operator and the configuration store.

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Loss, Map, Position};
use farline_protocol::model::ids::{BatchNumber, CutNumber, Epoch, ShardId, TableId};
use farline_protocol::model::limits::COMBINER_ID;
use farline_protocol::model::metadata::{Advance, Cut, Event, Metadata};
use farline_protocol::model::table::{Shape, TableEntry, TableSpec};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::layout;
use farline_protocol::wire::message::{self, Request, Response};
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
const OUTSIDER: RpcId = RpcId(u64::MAX);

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
    configuration: Configuration,
    last_cut: CutNumber,
    /// The stamps of the slots with which the next READs are answered. Later ones get no answer.
    stamps: VecDeque<[u64; 2]>,
    is_primary_alive: bool,
    is_register_away: bool,
    /// What the node has asked of the configuration store, and has had no answer to.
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
            configuration: Configuration {
                proposed: EPOCH,
                opened: Some(Map::clone(&new)),
                ..Configuration::default()
            },
            last_cut: CutNumber(BEGAN),
            stamps: VecDeque::new(),
            is_primary_alive: true,
            is_register_away: false,
            asked: None,
        };
        let mut metadata = Metadata::new(CLUSTER);
        metadata.record(&create(OLD));
        metadata.cut = partial.last_cut;
        let last = Cut { number: partial.last_cut, advances: vec![batch()], events: Vec::new() };
        partial.ask(Request::Seal { node: member(ME).id, epoch: EPOCH, base: map(1, &[PRIMARY, 2, 3], 3) });
        partial.ask(Request::Settle { epoch: EPOCH, last, metadata: Some(metadata) });
        partial.ask(Request::Open(new));
        partial
    }

    fn ask(&mut self, request: Request) {
        self.node.rpc(OUTSIDER, &message::encode(&request));
    }

    fn run(&mut self, milliseconds: u32) {
        for _ in 0..milliseconds {
            self.now += Time::from_millis(1);
            self.node.drive(self.now, &mut self.outbox).expect("the node goes on");
            let mut outbox = std::mem::take(&mut self.outbox);
            for (header, body) in outbox.frames() {
                if header.kind == Header::RPC && outbox.address(Peer(header.peer)).port() == ME {
                    self.node.rpc(RpcId(header.tag), body);
                } else {
                    let response = self.primarys_response(header.kind == Header::RPC, body);
                    self.node.on_response(
                        Tag(header.tag),
                        response.as_deref().ok_or(Fault::Broken("refused".into())),
                    );
                }
            }
            outbox.clear();
            self.outbox = outbox;
            while let Some(effect) = self.node.next_effect() {
                match effect {
                    Effect::Response(rpc, words) if rpc != OUTSIDER => {
                        self.node.on_response(Tag(rpc.0), Ok(&words))
                    }
                    Effect::ReadConfiguration | Effect::SwapConfiguration(_) => self.asked = Some(effect),
                    _ => {}
                }
            }
            if let Some(effect) = self.asked.take_if(|_| !self.is_register_away) {
                if let Effect::SwapConfiguration(swapped) = effect {
                    self.configuration = *swapped;
                }
                self.node.config_store_holds(Some(self.configuration.clone()));
            }
        }
    }

    fn primarys_response(&mut self, is_rpc: bool, body: &[u64]) -> Option<Vec<u64>> {
        if is_rpc {
            let condition = well(PRIMARY, EPOCH);
            let is_probe = matches!(message::decode(body), Ok(Request::Probe { .. }));
            return (is_probe && self.is_primary_alive).then(|| message::encode(&Response::Alive(condition)));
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
        self.ask(Request::Apply { cut, epoch: EPOCH, cluster: CLUSTER });
        self.run(5);
    }

    fn lose_primary(&mut self) {
        self.is_primary_alive = false;
        self.run(5000);
        assert_eq!(self.configuration.proposed, EPOCH, "it went on by itself");
    }

    fn give_up(&mut self, number: u16) {
        let given_up = Some(vec![member(number).id]);
        self.ask(Request::Salvage { node: member(ME).id, epoch: EPOCH, given_up });
        self.run(100);
    }

    fn opened(&self) -> &Map {
        self.configuration.opened.as_ref().expect("it was founded")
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
    Advance { writer_id: COMBINER_ID, batch: BatchNumber(1), outcomes_taken: 0 }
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
    partial.node.set_prefaulting(true);
    partial.apply_cut(vec![batch()], Vec::new());
    let image = [u64::from(OLD.table.0) << 32, 0, 8, BEGAN + 1, 0, 43, 0, 0, 0, 0, 0];
    partial.node.rpc(OUTSIDER, &[&[u64::MAX, EPOCH.0.into(), BEGAN + 1], &image[..]].concat());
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
    assert_eq!(partial.configuration.proposed, EPOCH);

    partial.ask(Request::Salvage {
        node: member(ME).id,
        epoch: EPOCH,
        given_up: Some(vec![member(PRIMARY).id]),
    });
    (partial.is_register_away, partial.is_primary_alive) = (true, true);
    partial.run(500);
    partial.is_register_away = false;
    partial.run(100);
    assert!(partial.configuration.proposed > EPOCH && partial.opened().epoch == EPOCH);
}
