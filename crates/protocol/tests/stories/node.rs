//! A node, with the test in the place of claimants, primaries and the register.

use crate::{CLUSTER, SHAPE, map, member, table};
use farline_fabric::verbs::Header;
use farline_fabric::{Memory, Outbox, Peer};
use farline_protocol::Time;
use farline_protocol::ids::{CutNumber, Epoch};
use farline_protocol::layout::{BOARD, CUT, board};
use farline_protocol::ledger::{Cut, Event, Ledger};
use farline_protocol::map::{Map, Registered};
use farline_protocol::message::{self, Question};
use farline_protocol::node::{CallId, Node, Settings};
use std::sync::Arc;

const ME: u16 = 9;
/// The last cut before the node came.
const LAST: CutNumber = CutNumber(5);
const IMAGES_MARKER: u64 = u64::MAX;

struct Newcomer {
    node: Node,
    memory: Memory,
    outbox: Outbox,
}

impl Newcomer {
    fn start() -> Newcomer {
        let memory = Memory::default();
        Newcomer {
            node: Node::new(member(ME), Settings::default(), memory.clone()),
            memory,
            outbox: Outbox::default(),
        }
    }

    fn drive(&mut self) {
        self.node.drive(Time::ZERO, &mut self.outbox).expect("the node goes on");
    }

    fn call(&mut self, words: &[u64]) {
        self.node.call(CallId(0), words);
        self.drive();
    }

    fn seal(&mut self, epoch: Epoch, base: &Arc<Map>) {
        self.call(&message::encode(&Question::Seal { node: member(ME).id, epoch, base: Arc::clone(base) }));
    }

    fn settle(&mut self, epoch: Epoch) {
        let mut ledger = Ledger::new(CLUSTER);
        ledger.record(&Event::Create(table()));
        ledger.cut = LAST;
        let last = Cut { number: LAST, ..Cut::default() };
        self.call(&message::encode(&Question::Settle { epoch, last, ledger: Some(ledger) }));
    }

    fn open(&mut self, map: &Arc<Map>) {
        self.call(&message::encode(&Question::Open(Arc::clone(map))));
    }

    fn change_map(&mut self, old: &Arc<Map>, new: &Arc<Map>) {
        self.seal(new.epoch, old);
        self.settle(new.epoch);
        self.open(new);
    }

    fn apply_empty_cut(&mut self, number: CutNumber) {
        let (body, registry) = (message::encode(&Cut { number, ..Cut::default() }), self.memory.registry());
        registry.region(CUT).expect("it has settled").write(0, &body);
        let heading = [number.0, body.len() as u64];
        registry.region(BOARD).expect("it has settled").write_words(board::CUT_HEADING, &heading);
        drop(registry);
        self.drive();
    }

    /// The last cut that it has applied, if it lets the readers of `map` in.
    fn serves(&self, map: &Map) -> Option<CutNumber> {
        let registry = self.memory.registry();
        let board = registry.region(BOARD).filter(|_| registry.admits(map.reader_key()))?;
        Some(CutNumber(board.load(board::APPLIED)))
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
fn a_node_emptied_for_a_new_cluster_ignores_late_news_of_the_old_one() {
    let (mut newcomer, old, new) = (Newcomer::start(), map(1, &[1, 2, 3], 3), map(2, &[1, 2, ME], 2));
    newcomer.change_map(&old, &new);
    newcomer.node.register_holds(Some(Registered { claimed: new.epoch, ..Registered::default() }));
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
    newcomer.call(&[&[IMAGES_MARKER, 2, LAST.0], &image[..]].concat());

    // Once the next cut closes, the writer is told that its update is on three machines.
    newcomer.change_map(&maps[1], &maps[2]);
    newcomer.apply_empty_cut(LAST.next());
    let outbox = &newcomer.outbox;
    assert!(outbox.frames().any(|(header, body)| {
        header.kind == Header::CALL && outbox.address(Peer(header.peer)).port() == 4 && body.ends_with(&image)
    }));
}
