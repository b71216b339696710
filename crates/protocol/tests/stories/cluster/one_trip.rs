//! Where the state is known before the records are asked for, the agents follow the version chains.

use super::*;
use farline_protocol::Time;
use farline_protocol::client::{Done, Failure, Fetched, Token};
use farline_protocol::model::metadata::Pin;
use farline_protocol::model::slot::Ring;
use farline_protocol::wire::layout::{self, CONTROL, control};
use farline_protocol::wire::snapshot::Snapshot;
use farline_verbs::gather::HOPS_MAX;
use farline_verbs::{Region, RegionId};
use std::sync::Arc;

const TOKEN: Token = Token { serial: 1, tag: 0 };

/// A record that has had one update, and its primary, which is no witness.
struct Story {
    rig: Rig,
    table: Shape,
    id: u64,
    primary: u16,
}

impl Story {
    /// Of four nodes, none may lag.
    fn new() -> Story {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(256);
        rig.add(table);
        rig.run(10);
        rig.cut_off_from_store = (1..=4).collect();
        let primary =
            |id| rig.map().members[rig.map().primary(table.place(id).shard()).index()].address.port();
        let id = (0..).find(|&id| !rig.witnesses().contains(&primary(id))).unwrap();
        Story { primary: primary(id), rig, table, id }
    }

    fn change(&mut self, times: u8) {
        for _ in 0..times {
            self.rig.begin_adding(self.table, [self.id]);
            self.rig.await_commit();
        }
    }

    /// Reads the record, while something happens `meanwhile`. Gives the trips that it took, too.
    fn read(
        &mut self,
        at: Option<Snapshot>,
        meanwhile: impl FnOnce(&mut Story),
    ) -> Result<(Fetched, u64), Failure> {
        let before = self.rig.client.counters().extra_trips;
        self.rig.client.read(TOKEN, Time::MAX, &[self.table.place(self.id)], at);
        meanwhile(self);
        self.rig.run_until(FAILOVER_MS, |rig| rig.client.has_done());
        let Some(Done::Read(_, read)) = self.rig.client.next_done() else {
            panic!("something else has ended")
        };
        Ok((read?, 1 + self.rig.client.counters().extra_trips - before))
    }

    fn count(
        &mut self,
        at: Option<Snapshot>,
        meanwhile: impl FnOnce(&mut Story),
    ) -> Result<(u64, u64), Failure> {
        let (read, trips) = self.read(at, meanwhile)?;
        assert_eq!(read.words(0)[0], read.words(0)[11], "the record is torn");
        Ok((read.words(0)[0], trips))
    }

    fn latest(&mut self) -> Option<Snapshot> {
        Some(self.read(None, |_| {}).unwrap().0.snapshot())
    }

    /// Changes the record after the witnesses have answered, and before the primary is reached.
    fn overtake(&mut self, times: u8) {
        let (key, primary) = (self.rig.map().reader_key(), self.primary);
        self.rig.hold(move |it| it.to == primary && matches!(it.body, Body::Verbs(used, _) if used == key));
        self.rig.run(4);
        self.change(times);
        self.rig.release();
    }

    fn region(&mut self, region: RegionId) -> Arc<Region> {
        Arc::clone(self.rig.host(self.primary).memory.registry().region(region).unwrap())
    }
}

#[test]
fn a_reader_that_keeps_being_overtaken_asks_for_the_state_first_until_that_stops() {
    let mut story = Story::new();
    let found = Vec::from_iter((0..40).map(|_| story.count(None, |it| it.overtake(3)).unwrap()));
    assert!(found.iter().zip((1..).step_by(3)).all(|(found, count)| found.0 == count), "{found:?}");
    let second_trips = |found: &[(u64, u64)]| found.iter().filter(|it| it.1 > 1).count();
    assert_eq!([second_trips(&found[..8]), second_trips(&found[32..])], [8, 1]);

    // The agent stops short, and has sent no links.
    assert_eq!(story.count(None, |it| it.overtake(HOPS_MAX + 2)).map(|it| it.0), Ok(121));

    let took_ms = Vec::from_iter((0..48).map(|_| {
        let began_ms = story.rig.now_ms;
        story.latest();
        story.rig.now_ms - began_ms
    }));
    assert!(took_ms[..8].iter().max() > took_ms[40..].iter().max(), "{took_ms:?}");
}

#[test]
fn a_snapshot_takes_no_trip_for_each_later_version() {
    // The first link into the lasting ring is not in the slot.
    for (pin, trips) in [(None, 1), (Some(Pin::ALL), 1), (Some(Pin::ALL.lasting()), 2)] {
        let mut story = Story::new();
        let at = pin.map(|pin| story.rig.pin(pin)).or_else(|| story.latest());
        for _ in 0..5 {
            story.change(1);
            pin.map(|pin| story.rig.pin(pin));
        }
        assert_eq!(story.count(at, |_| {}), Ok((1, trips)), "with {pin:?}");
    }
}

#[test]
fn the_horizon_counts_if_the_agent_has_followed_a_link_and_only_then() {
    for (changes, expected) in [(0, Ok((1, 1))), (1, Err(Failure::SnapshotTooOld))] {
        let mut story = Story::new();
        let at = story.latest();
        story.change(changes);
        story.region(CONTROL).store(control::horizon(Ring::Recent), u64::MAX);
        assert_eq!(story.count(at, |_| {}), expected);
    }
}

#[test]
fn the_agent_does_not_follow_the_old_link_of_a_slot_whose_other_line_is_new() {
    let mut story = Story::new();
    let at = story.latest();
    let (table, offset) =
        (story.region(layout::table_region(story.table.table)), story.table.place(story.id).offset());
    let stamp = table.load(offset);
    table.store(offset, u64::MAX);
    let found = story.count(at, |story| {
        story.rig.run(10);
        table.store(offset, stamp);
    });
    assert_eq!(found.map(|it| it.0), Ok(1));
}
