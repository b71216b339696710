//! A node, with the test in the place of coordinators, primaries and the configuration store.

use crate::{CLUSTER, SHAPE, map, member, table, well};
use farline_protocol::Time;
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::ids::{BatchNumber, CutNumber, Epoch, Incarnation, JobId, WriterId};
use farline_protocol::model::job::ScanCommand;
use farline_protocol::model::limits::BATCHES_IN_FLIGHT;
use farline_protocol::model::metadata::{Advance, Cut, Event, Metadata};
use farline_protocol::node::{Effect, Node, RpcId, Settings};
use farline_protocol::wire::layout::{self, BATCH_BYTES, CONTROL, INBOXES, control};
use farline_protocol::wire::message::{self, Command, Condition, Request, Response};
use farline_verbs::outbox::Header;
use farline_verbs::{Fault, Memory, Outbox, Peer, Tag};
use std::sync::Arc;

const ME: u16 = 9;
/// The last cut before the node came.
const LAST: CutNumber = CutNumber(5);
/// The first word of an RPC that carries images, as in `node/rebuild.rs`.
const IMAGES_MARKER: u64 = u64::MAX;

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

    fn drive(&mut self) {
        self.node.drive(Time::ZERO, &mut self.outbox).expect("the node goes on");
    }

    fn rpc(&mut self, words: &[u64]) {
        self.node.rpc(RpcId(0), words);
        self.drive();
    }

    fn seal(&mut self, epoch: Epoch, base: &Arc<Map>) {
        self.rpc(&message::encode(&Request::Seal { node: member(ME).id, epoch, base: Arc::clone(base) }));
    }

    /// Answers the probes of a serving cluster, in which `dead` refuses them.
    fn respond_to_probes(&mut self, epoch: Epoch, dead: u16) {
        for (header, body) in self.outbox.frames().filter(|(header, _)| header.kind == Header::RPC) {
            let Ok(Request::Probe { .. }) = message::decode(body) else { continue };
            let number = self.outbox.address(Peer(header.peer)).port();
            let alive =
                message::encode(&Response::Alive(Condition { rebuilt: false, ..well(number, epoch) }));
            let refused = Fault::Broken("refused".into());
            self.node.on_response(Tag(header.tag), if number == dead { Err(refused) } else { Ok(&alive) });
        }
        self.outbox.clear();
    }

    fn settle(&mut self, epoch: Epoch) {
        let mut metadata = Metadata::new(CLUSTER);
        metadata.record(&Event::Create(table()));
        metadata.cut = LAST;
        let last = Cut { number: LAST, ..Cut::default() };
        self.rpc(&message::encode(&Request::Settle { epoch, last, metadata: Some(metadata) }));
    }

    fn open(&mut self, map: &Arc<Map>) {
        self.epoch = map.epoch;
        self.rpc(&message::encode(&Request::Open(Arc::clone(map))));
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
        self.rpc(&message::encode(&Request::Apply { cut, epoch, cluster }));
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
    assert_eq!(newcomer.serves(&new), Some(LAST));
}

#[test]
fn a_sequencer_leaves_out_only_the_very_description_that_the_asker_holds() {
    let mut sequencer = Newcomer::start();
    sequencer.change_map(&map(1, &[1, 2, 3], 3), &map(2, &[ME], 1));
    let mut tables_sent = |command, held| {
        while sequencer.node.next_effect().is_some() {}
        sequencer.rpc(&message::encode(&Request::CommandHolding(command, held)));
        (0..10).for_each(|_| sequencer.drive());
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
    let current = (CLUSTER, (Epoch(2), 1));
    assert_eq!(tables_sent(Command::Describe, current), None);
    for other in [(CLUSTER + 1, (Epoch(2), 1)), (CLUSTER, (Epoch(1), 1)), (CLUSTER, (Epoch(2), 2))] {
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
    while newcomer.node.next_effect().is_some() {}

    newcomer.change_map(&maps[1], &maps[2]);
    let refusals = std::iter::from_fn(|| newcomer.node.next_effect()).filter(|effect| {
        matches!(effect, Effect::Response(_, words) if matches!(message::decode(words), Ok(Response::NotNow(_))))
    });
    assert_eq!(refusals.count(), 2, "of Seal and Settle");
    assert_eq!([newcomer.serves(&maps[1]), newcomer.serves(&maps[2])], [None; 2]);
}

#[test]
fn a_node_applies_only_the_next_cut_of_the_epoch_that_it_serves() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    newcomer.responses();
    let cut = |number| Cut { number, ..Cut::default() };
    let (next, later) = (LAST.next(), LAST.next().next());
    newcomer.offer_cut(cut(next), old.epoch, CLUSTER);
    newcomer.offer_cut(cut(next), new.epoch, CLUSTER + 1);
    newcomer.offer_cut(cut(later), new.epoch, CLUSTER);
    assert!(matches!(
        newcomer.responses()[..],
        [Response::NotNow(_), Response::NotNow(_), Response::NotNow(_)]
    ));
    assert_eq!(newcomer.serves(&new), Some(LAST));

    // The first response may have been lost with its link.
    (0..2).for_each(|_| newcomer.offer_cut(cut(next), new.epoch, CLUSTER));
    assert_eq!((newcomer.responses(), newcomer.serves(&new)), (vec![Response::Done; 2], Some(next)));

    newcomer.seal(new.epoch.next(), &new);
    newcomer.offer_cut(cut(later), new.epoch, CLUSTER);
    newcomer.seal(new.epoch.next(), &new);
    let [Response::Sealed(first), Response::NotNow(_), Response::Sealed(again)] = &newcomer.responses()[..]
    else {
        panic!("a sealed node took a cut");
    };
    assert_eq!([&first.last, &again.last], [&Some(cut(next)); 2]);
}

#[test]
fn a_node_gives_an_acknowledgement_only_when_the_next_cut_comes_and_never_to_the_writer_ids_next_holder() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    let (writer_id, mut number) = (WriterId(1), LAST);
    let control = Arc::clone(newcomer.memory.registry().region(CONTROL).expect("it has settled"));
    let mut acknowledgement_after = |batch: Option<u64>, events| {
        number = number.next();
        let advance = batch.map(|batch| Advance { writer_id, batch: BatchNumber(batch), outcomes_taken: 0 });
        newcomer.offer_cut(Cut { number, advances: Vec::from_iter(advance), events }, new.epoch, CLUSTER);
        assert_eq!(newcomer.serves(&new), Some(number));
        control.load(control::acknowledgement(writer_id))
    };
    assert_eq!(acknowledgement_after(None, vec![Event::Join(writer_id, Incarnation(1))]), 0);
    assert_eq!(acknowledgement_after(Some(1), Vec::new()), 0);
    assert_eq!(acknowledgement_after(Some(3), Vec::new()), 1);
    assert_eq!(
        acknowledgement_after(Some(4), vec![Event::Evict(writer_id), Event::Join(writer_id, Incarnation(2))]),
        0
    );
    assert_eq!(acknowledgement_after(None, Vec::new()), 0);
}

#[test]
fn a_node_emptied_for_a_new_cluster_ignores_late_news_of_the_old_one() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    newcomer.node.config_store_holds(Some(Configuration { proposed: new.epoch, ..Configuration::default() }));
    newcomer.drive();
    newcomer.open(&new);
    assert_eq!(newcomer.serves(&new), None);
}

#[test]
fn a_replica_rebuilt_on_two_machines_passes_the_settled_cut_on_to_the_third() {
    let maps = [map(1, &[1, 2, 3], 3), map(2, &[1, ME], 1), map(3, &[ME, 1, 4], 2)];
    let mut newcomer = Newcomer::start();
    newcomer.change_map(&maps[0], &maps[1]);
    let image = [u64::from(SHAPE.table.0) << 32, 0, 8, LAST.0, 0, 42, 0, 0, 0, 0, 0];
    newcomer.rpc(&[&[IMAGES_MARKER, 2, LAST.0], &image[..]].concat());

    // Once the next cut closes, the writer is told that its update is on three machines.
    newcomer.change_map(&maps[1], &maps[2]);
    newcomer.apply_cut(LAST.next(), Vec::new());
    let outbox = &newcomer.outbox;
    assert!(outbox.frames().any(|(header, body)| {
        header.kind == Header::RPC && outbox.address(Peer(header.peer)).port() == 4 && body.ends_with(&image)
    }));
}

#[test]
fn a_writers_inbox_is_given_back_when_it_is_evicted_or_its_epoch_ends() {
    let maps = [map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2), map(3, &[1, 2, ME], 2)];
    let mut newcomer = Newcomer::start();
    newcomer.change_map(&maps[0], &maps[1]);
    let sessions = [1, 2, 3].map(WriterId);
    newcomer.apply_cut(
        LAST.next(),
        sessions.map(|writer_id| Event::Join(writer_id, Incarnation(writer_id.0.into()))).into(),
    );
    let inboxes = Arc::clone(newcomer.memory.registry().region(INBOXES).expect("it has settled"));
    let ends = |writer_id| {
        let places = (0..BATCHES_IN_FLIGHT as u64)
            .map(move |batch| layout::batch_offset(writer_id, BatchNumber(batch)));
        places.flat_map(|start| [start, start + BATCH_BYTES - 8])
    };
    sessions.into_iter().flat_map(ends).for_each(|offset| inboxes.store(offset, 1));
    let words_kept =
        || sessions.map(|writer_id| ends(writer_id).filter(|&offset| inboxes.load(offset) == 1).count());

    newcomer.apply_cut(LAST.next().next(), vec![Event::Evict(sessions[1])]);
    assert_eq!(words_kept(), [2 * BATCHES_IN_FLIGHT, 0, 2 * BATCHES_IN_FLIGHT]);
    newcomer.seal(maps[2].epoch, &maps[1]);
    newcomer.open(&maps[2]);
    assert_eq!(words_kept(), [0; 3]);
}

/// Node 1 is dead. Returns how long this node leaves a proposal of `coordinator` alone, after it was sealed for it.
fn wait_for_proposal_of(coordinator: u16) -> Time {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    let (proposed, coordinator, opened) = (new.epoch.next(), member(coordinator).id, Some(Map::clone(&new)));
    let configuration = Configuration { proposed, coordinator, opened, ..Configuration::default() };
    newcomer.seal(proposed, &new);
    time_of_proposal(newcomer, &configuration)
}

/// Node 1 refuses this node's probes, and no other member complains of it.
fn time_of_proposal(mut newcomer: Newcomer, configuration: &Configuration) -> Time {
    let epoch = configuration.opened.as_ref().expect("a map has opened").epoch;
    for now in (0..5000).map(Time::from_millis) {
        newcomer.node.drive(now, &mut newcomer.outbox).expect("the node goes on");
        newcomer.respond_to_probes(epoch, 1);
        while let Some(effect) = newcomer.node.next_effect() {
            match effect {
                Effect::ReadConfiguration => newcomer.node.config_store_holds(Some(configuration.clone())),
                Effect::SwapConfiguration(_) => return now,
                _ => {}
            }
        }
    }
    panic!("it never proposes");
}

#[test]
fn the_proposal_of_a_suspected_node_is_not_waited_for_like_that_of_a_live_one() {
    let waits = [1, 2].map(wait_for_proposal_of);
    assert!(waits[0] < Time::from_millis(800) && waits[1] > Time::from_millis(1200), "{waits:?}");
}

#[test]
fn one_bad_link_is_waited_out_for_longer_in_a_large_cluster_but_within_the_promise() {
    let waits = [3, 24].map(|size| {
        let members: Vec<u16> = [ME, 1].into_iter().chain(20..).take(size).collect();
        let (mut newcomer, old, new) = (Newcomer::start(), map(1, &members[1..], 2), map(2, &members, 3));
        newcomer.change_map(&old, &new);
        let opened = Some(Map::clone(&new));
        time_of_proposal(newcomer, &Configuration { proposed: new.epoch, opened, ..Configuration::default() })
    });
    assert!(waits[0] < Time::from_millis(800) && (1800..2500).contains(&waits[1].as_millis()), "{waits:?}");
}

#[test]
fn a_change_of_map_that_only_evens_things_out_waits_for_a_checkpoint() {
    let mut newcomer = Newcomer::start();
    newcomer.change_map(&map(1, &[1, 2, 3], 3), &map(2, &[1, 2, ME], 3));
    newcomer.apply_cut(LAST.next(), Vec::new());
    let command = ScanCommand { job: JobId(1), save: true, unix_milliseconds: 0 };
    newcomer.apply_cut(LAST.next().next(), vec![Event::Scan(command)]);
    // The scan lasts until its effect is dropped.
    let scans: Vec<_> = std::iter::from_fn(|| newcomer.node.next_effect()).collect();
    let mut says_it_is_ready = || {
        newcomer.rpc(&message::encode(&Request::Probe { applicant: None }));
        std::iter::from_fn(|| newcomer.node.next_effect()).any(|effect| {
            let Effect::Response(_, words) = effect else { return false };
            matches!(message::decode(&words), Ok(Response::Alive(Condition { rebuilt: true, .. })))
        })
    };
    assert!(!says_it_is_ready());
    drop(scans);
    assert!(says_it_is_ready());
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
    let open = message::encode(&Request::Open(map(5, &[1, 2, 3], 3)));
    newcomer.node.rpc(RpcId(0), &open);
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
        assert_eq!(newcomer.serves(&new), Some(LAST), "in epoch {epoch}");
        old = new;
    }
    let lap_ago = map(1, &[1, 2, ME], 2);
    assert_eq!(newcomer.serves(&lap_ago), None);
    assert!(!newcomer.memory.registry().admits(lap_ago.member_key()));
}
