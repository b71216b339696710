//! A node, with the test in the place of coordinators, the sequencer and the configuration store.

use crate::{BEGAN, CLUSTER, SHAPE, map, member, table};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Map, Opened};
use farline_protocol::model::history::History;
use farline_protocol::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation, WriterId};
use farline_protocol::model::metadata::{Advance, Cut, Event, Metadata};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::layout::{
    self, CONTROL, FURTHER_PLACES, INBOXES, LARGE_PLACE_BYTES, LARGE_PLACES, PLACE_BYTES, PLACES, Row,
    control,
};
use farline_protocol::wire::listening::Listener;
use farline_protocol::wire::message::{self, Command, CutMessage, Request, Response};
use farline_verbs::{Memory, Outbox, Tag};
use std::sync::Arc;

const ME: u16 = 9;

fn opening(map: &Arc<Map>) -> Vec<u64> {
    message::encode(&Request::Open(Arc::new(Opened::first(Arc::clone(map)))))
}

/// What a restore leaves in the configuration store.
fn cleared_of(map: &Arc<Map>) -> Configuration {
    let opened = Some(Arc::new(Opened::first(Arc::clone(map))));
    Configuration { proposed: map.epoch, opened, ..Configuration::default() }.cleared()
}

struct Newcomer {
    node: Node,
    memory: Memory,
    outbox: Outbox,
    /// That of the last map that it was told of.
    epoch: Epoch,
}

impl Newcomer {
    fn start() -> Newcomer {
        let memory = Memory::default();
        Newcomer {
            node: Node::new(member(ME), Settings::default(), memory.clone()),
            memory,
            outbox: Outbox::default(),
            epoch: Epoch(0),
        }
    }

    /// Of a cluster with no tables, which the configuration store records as in use.
    fn start_as_sequencer() -> Newcomer {
        let map = Arc::new(Map { began: CutNumber(0), ..Map::clone(&map(2, &[ME, 1, 2], 3)) });
        let opened = Some(Arc::new(Opened::first(Arc::clone(&map))));
        let mut sequencer = Newcomer::start();
        sequencer.node.config_store_holds(Some(Configuration {
            proposed: map.epoch,
            opened,
            ..Default::default()
        }));
        sequencer.open(&map);
        sequencer
    }

    fn drive(&mut self) {
        self.node.drive(Time::ZERO, &mut self.outbox).expect("the node goes on");
    }

    fn rpc(&mut self, words: &[u64]) {
        self.node.rpc(RpcId(0), words);
        self.drive();
    }

    fn seal(&mut self, epoch: Epoch, base: &Arc<Map>) {
        self.open(base);
        let seal = Request::Seal {
            node: member(ME).id,
            cluster: CLUSTER,
            base: base.epoch,
            epoch,
            known: base.began,
        };
        self.rpc(&message::encode(&seal));
    }

    /// Every member stores and applies the cuts that this node has sent.
    fn accept_cuts(&mut self) {
        for (header, body) in self.outbox.frames() {
            if let Ok(Request::Store(_) | Request::Apply(_)) = message::decode(body) {
                self.node.on_response(Time::ZERO, Tag(header.tag), Ok(&message::encode(&Response::Done)));
            }
        }
        self.outbox.clear();
        self.drive();
    }

    fn settle(&mut self, epoch: Epoch) {
        let mut metadata = Metadata::new(CLUSTER);
        metadata.record(&Event::Create(table()));
        metadata.cut = BEGAN;
        self.rpc(&message::encode(&Request::Settle { epoch, cut: None, metadata: Some(metadata.into()) }));
    }

    fn open(&mut self, map: &Arc<Map>) {
        // A first map that does not name it can come only from its own configuration store.
        if self.node.epoch().is_none() && map.index_of(member(ME).id).is_none() {
            let opened = Some(Arc::new(Opened::first(Arc::clone(map))));
            self.node.config_store_holds(Some(Configuration {
                proposed: map.epoch,
                opened,
                ..Default::default()
            }));
            self.drive();
        }
        self.epoch = map.epoch;
        self.rpc(&opening(map));
    }

    fn change_map(&mut self, old: &Arc<Map>, new: &Arc<Map>) {
        self.seal(new.epoch, old);
        self.settle(new.epoch);
        self.open(new);
    }

    fn apply_cut(&mut self, number: CutNumber, events: Vec<Event>) {
        self.offer_cut(Cut { number, events, ..Cut::default() }, self.epoch, CLUSTER);
    }

    fn offer_cut(&mut self, cut: Cut, epoch: Epoch, cluster: u64) {
        self.rpc(&message::encode(&Request::Apply(CutMessage {
            cluster,
            epoch,
            closed: CutNumber(cut.number.0 - 1),
            cut,
        })));
    }

    /// What it has answered since the last look.
    fn responses(&mut self) -> Vec<Response> {
        let response = |effect| match effect {
            Effect::Response(_, words) => message::decode(&words).ok(),
            _ => None,
        };
        std::iter::from_fn(|| self.node.next_effect()).filter_map(response).collect()
    }

    /// The last cut that it has applied, if it lets the readers of `map` in.
    fn serves(&self, map: &Map) -> Option<CutNumber> {
        let registry = self.memory.registry();
        let control = registry.region(CONTROL).filter(|_| registry.admits(map.reader_key()))?;
        Some(CutNumber(control.load(control::APPLIED)))
    }
}

#[test]
fn a_seal_that_arrives_again_after_settle_does_not_empty_a_newcomer() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.seal(new.epoch, &old);
    newcomer.settle(new.epoch);
    newcomer.seal(new.epoch, &old);
    newcomer.open(&new);
    assert_eq!(newcomer.serves(&new), Some(BEGAN));
}

#[test]
fn a_sequencer_leaves_out_only_the_very_description_that_the_asker_holds() {
    let mut sequencer = Newcomer::start_as_sequencer();
    let mut tables_sent = |command, held| {
        while sequencer.node.next_effect().is_some() {}
        sequencer.rpc(&message::encode(&Request::CommandHolding(command, held)));
        (0..10).for_each(|_| sequencer.accept_cuts());
        let response = std::iter::from_fn(|| sequencer.node.next_effect()).find_map(|effect| match effect {
            Effect::Response(_, words) => message::decode(&words).ok(),
            _ => None,
        });
        match response {
            Some(Response::NoNews) => None,
            Some(Response::Described(description)) => Some(description.tables.len()),
            other => panic!("it answers {other:?}"),
        }
    };
    assert_eq!(
        tables_sent(Command::Create(table().spec.clone()), (CLUSTER, ((History::FIRST, Epoch(2)), 0))),
        Some(1)
    );
    let current = (CLUSTER, ((History::FIRST, Epoch(2)), 1));
    assert_eq!(tables_sent(Command::Describe, current), None);
    for other in [
        (CLUSTER + 1, ((History::FIRST, Epoch(2)), 1)),
        (CLUSTER, ((History::FIRST, Epoch(1)), 1)),
        (CLUSTER, ((History::FIRST, Epoch(2)), 2)),
    ] {
        assert_eq!(tables_sent(Command::Describe, other), Some(1), "to one that holds {other:?}");
    }
    // It is current when the command arrives, but not when the cut closes.
    assert_eq!(tables_sent(Command::Drop(SHAPE.table), current), Some(0));
}

#[test]
fn a_node_sealed_for_a_later_epoch_takes_no_step_of_an_earlier_one() {
    let maps = [map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2), map(3, &[1, 2, ME], 2)];
    let mut newcomer = Newcomer::start();
    newcomer.change_map(&maps[0], &maps[1]);
    newcomer.seal(maps[2].epoch.next(), &maps[1]);
    newcomer.responses();

    newcomer.change_map(&maps[1], &maps[2]);
    let [_, Response::Sealed(sealed), Response::NotNow(_), _] = &newcomer.responses()[..] else {
        panic!("it has settled for an earlier epoch");
    };
    assert_eq!(sealed.status.sealed, maps[2].epoch.next(), "the coordinator must see that it came too late");
    assert_eq!([newcomer.serves(&maps[1]), newcomer.serves(&maps[2])], [None; 2]);
}

#[test]
fn a_node_applies_only_the_next_cut_of_the_epoch_that_it_serves() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    newcomer.responses();
    let cut = |number| Cut { number, ..Cut::default() };
    let (next, later) = (BEGAN.next(), BEGAN.next().next());
    newcomer.offer_cut(cut(next), old.epoch, CLUSTER);
    newcomer.offer_cut(cut(next), new.epoch, CLUSTER + 1);
    newcomer.offer_cut(cut(later), new.epoch, CLUSTER);
    assert!(matches!(
        newcomer.responses()[..],
        [Response::NotNow(_), Response::NotNow(_), Response::NotNow(_)]
    ));
    assert_eq!(newcomer.serves(&new), Some(BEGAN));

    // The first response may have been lost with its link.
    (0..2).for_each(|_| newcomer.offer_cut(cut(next), new.epoch, CLUSTER));
    assert_eq!((newcomer.responses(), newcomer.serves(&new)), (vec![Response::Done; 2], Some(next)));

    newcomer.seal(new.epoch.next(), &new);
    newcomer.offer_cut(cut(later), new.epoch, CLUSTER);
    newcomer.seal(new.epoch.next(), &new);
    let [_, Response::Sealed(first), Response::NotNow(_), _, Response::Sealed(again)] =
        &newcomer.responses()[..]
    else {
        panic!("a sealed node took a cut");
    };
    assert_eq!([&first.cuts, &again.cuts], [&[cut(next)]; 2]);
}

fn acknowledge_only_closed_cuts_and_never_to_the_writer_ids_next_holder() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    let (writer_id, mut number) = (WriterId(1), BEGAN);
    // What the node then tells these two writers at once, if they know of no batch.
    let mut acknowledged_after = |batch: Option<u64>, events| {
        number = number.next();
        let advance = batch.map(|batch| Advance { writer_id, batch: BatchNumber(batch), outcomes_taken: 0 });
        let cut = Cut { number, advances: Vec::from_iter(advance), events, ..Cut::default() };
        newcomer.offer_cut(cut, new.epoch, CLUSTER);
        newcomer.drive();
        assert_eq!(newcomer.serves(&new), Some(number));
        [1, 2].map(Incarnation).map(|incarnation| {
            let listener = Listener {
                map: (CLUSTER, new.epoch),
                incarnation,
                closed: BatchNumber(0),
                outcomes_taken: 0,
            };
            newcomer.responses();
            newcomer.rpc(&message::encode(&Request::Listen(listener)));
            match newcomer.responses().pop() {
                Some(Response::Acknowledged(news)) => news.closed.0,
                _ => 0,
            }
        })
    };
    assert_eq!(acknowledged_after(None, vec![Event::Join(writer_id, Incarnation(1))]), [0, 0]);
    assert_eq!(acknowledged_after(Some(1), Vec::new()), [0, 0]);
    assert_eq!(acknowledged_after(Some(3), Vec::new()), [1, 0]);
    let events = vec![Event::Evict(writer_id), Event::Join(writer_id, Incarnation(2))];
    assert_eq!(acknowledged_after(Some(4), events), [3, 0]);
    assert_eq!(acknowledged_after(None, Vec::new()), [0, 0]);
}

#[test]
fn a_node_acknowledges_only_the_cuts_that_it_knows_to_have_closed_and_never_to_the_writer_ids_next_holder() {
    let story = acknowledge_only_closed_cuts_and_never_to_the_writer_ids_next_holder;
    story();
    #[cfg(feature = "sabotage")]
    assert!(std::panic::catch_unwind(|| farline_verbs::rules::Rule::R5.without(story)).is_err());
}

#[test]
fn a_node_emptied_for_a_new_cluster_ignores_late_news_of_the_old_one() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    newcomer.node.config_store_holds(Some(cleared_of(&new)));
    newcomer.drive();
    newcomer.open(&new);
    assert_eq!(newcomer.serves(&new), None);
}

/// A first map needs no metadata, so the node would serve it with no tables.
#[test]
fn a_node_emptied_for_a_new_cluster_does_not_open_the_first_map_of_the_old_one_again() {
    let mut founding =
        Configuration { founders: [1, 2, ME].map(member).into(), ..Configuration::for_founding() };
    founding.open_first_map(CLUSTER);
    let (mut founder, first) = (Newcomer::start(), Arc::clone(founding.map().unwrap()));
    founder.open(&first);
    assert!(founder.serves(&first).is_some());
    founder.node.config_store_holds(Some(cleared_of(&first)));
    founder.drive();
    founder.open(&first);
    assert_eq!(founder.serves(&first), None);
}

#[test]
fn a_writers_inbox_is_given_back_when_it_is_evicted_or_its_epoch_ends() {
    let maps = [map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2), map(3, &[1, 2, ME], 2)];
    let mut newcomer = Newcomer::start();
    newcomer.change_map(&maps[0], &maps[1]);
    let sessions = [1, 2, 3].map(WriterId);
    newcomer.apply_cut(
        BEGAN.next(),
        sessions.map(|writer_id| Event::Join(writer_id, Incarnation(writer_id.0.into()))).into(),
    );
    let inboxes = Arc::clone(newcomer.memory.registry().region(INBOXES).expect("it has settled"));
    let ends = |writer_id| {
        let batches = |places| (0..places as u64).map(BatchNumber);
        let places =
            move || Row::ALL.into_iter().flat_map(move |row| batches(row.places()).map(move |it| (row, it)));
        let small = places().map(move |(row, batch)| (row.batch_offset(writer_id, batch), PLACE_BYTES));
        let large = batches(LARGE_PLACES)
            .map(move |it| (layout::large_batch_offset(writer_id, it), LARGE_PLACE_BYTES));
        let cells = places().map(move |(row, it)| (row.cell_offset(writer_id, it), layout::CELL_BYTES));
        cells.chain(small).chain(large).flat_map(|(start, bytes)| [start, start + bytes - 8])
    };
    sessions.into_iter().flat_map(ends).for_each(|offset| inboxes.store(offset, 1));
    let words_kept =
        || sessions.map(|writer_id| ends(writer_id).filter(|&offset| inboxes.load(offset) == 1).count());

    newcomer.apply_cut(BEGAN.next().next(), vec![Event::Evict(sessions[1])]);
    assert_eq!(
        words_kept(),
        [
            2 * (2 * (PLACES + FURTHER_PLACES) + LARGE_PLACES),
            0,
            2 * (2 * (PLACES + FURTHER_PLACES) + LARGE_PLACES)
        ]
    );
    newcomer.seal(maps[2].epoch, &maps[1]);
    assert_eq!(
        words_kept(),
        [
            2 * (2 * (PLACES + FURTHER_PLACES) + LARGE_PLACES),
            0,
            2 * (2 * (PLACES + FURTHER_PLACES) + LARGE_PLACES)
        ],
        "it may yet have to log them"
    );
    newcomer.open(&Arc::new(Map { began: BEGAN.next().next(), ..Map::clone(&maps[2]) }));
    assert_eq!(words_kept(), [0; 3]);
}

#[test]
fn a_drained_node_that_is_taken_back_ends_only_once_it_has_been_let_go_again() {
    let ends_by = |newcomer: &mut Newcomer, now_ms| {
        newcomer.node.drive(Time::from_millis(now_ms), &mut newcomer.outbox).expect("the node goes on");
        std::iter::from_fn(|| newcomer.node.next_effect()).any(|effect| matches!(effect, Effect::Exit))
    };
    let (mut newcomer, without) = (Newcomer::start(), map(3, &[1, 2, 3], 3));
    newcomer.change_map(&map(1, &[1, 2, 3], 3), &map(2, &[1, 2, 3, ME], 3));
    newcomer.rpc(&message::encode(&Request::Drain));
    newcomer.open(&without);
    newcomer.change_map(&without, &map(4, &[1, 2, 3, ME], 3));
    assert!(!ends_by(&mut newcomer, 1000));
    newcomer.node.rpc(RpcId(0), &opening(&map(5, &[1, 2, 3], 3)));
    assert!(!ends_by(&mut newcomer, 1000) && ends_by(&mut newcomer, 1300));
}

#[test]
fn a_node_serves_past_the_epoch_at_which_its_bits_in_a_key_wrap_and_admits_no_key_from_a_lap_ago() {
    const LAP: u32 = 1 << 24;
    let mut newcomer = Newcomer::start();
    let mut old = map(LAP - 2, &[1, 2, 3], 3);
    for epoch in LAP - 1..LAP + 2 {
        let new = map(epoch, &[1, 2, ME], 2);
        newcomer.change_map(&old, &new);
        assert_eq!(newcomer.serves(&new), Some(BEGAN), "in epoch {epoch}");
        old = new;
    }
    let lap_ago = map(1, &[1, 2, ME], 2);
    assert_eq!(newcomer.serves(&lap_ago), None);
    assert!(!newcomer.memory.registry().admits(lap_ago.member_key()));
}

/// What a node that is left over from a cluster with the same addresses might announce.
fn foreign_map() -> Arc<Map> {
    Arc::new(Map { cluster: CLUSTER + 1, ..Map::clone(&map(50, &[1, 2, 3], 3)) })
}

#[test]
fn a_map_of_another_cluster_takes_nothing_from_a_node_and_does_not_keep_it_from_its_first() {
    let mut newcomer = Newcomer::start();
    let (old, new) = (map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.rpc(&opening(&foreign_map()));
    newcomer.change_map(&old, &new);
    assert_eq!(newcomer.serves(&new), Some(BEGAN));
    newcomer.rpc(&opening(&foreign_map()));
    assert_eq!(newcomer.serves(&new), Some(BEGAN));
}

#[test]
fn a_client_of_another_cluster_drops_no_table() {
    let mut sequencer = Newcomer::start_as_sequencer();
    for (command, cluster) in
        [(Command::Create(table().spec.clone()), CLUSTER), (Command::Drop(SHAPE.table), CLUSTER + 1)]
    {
        sequencer.rpc(&message::encode(&Request::CommandHolding(
            command,
            (cluster, ((History::FIRST, Epoch(2)), 0)),
        )));
        (0..10).for_each(|_| sequencer.accept_cuts());
        assert!(sequencer.memory.registry().region(layout::table_region(SHAPE.table)).is_some());
    }
}

#[test]
fn a_node_that_is_left_out_gives_back_the_addresses_that_it_will_need_to_join_again() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    let inboxes = Arc::downgrade(newcomer.memory.registry().region(INBOXES).unwrap());
    newcomer.open(&map(3, &[1, 2, 3], 3));
    assert!(inboxes.upgrade().is_none());
}
