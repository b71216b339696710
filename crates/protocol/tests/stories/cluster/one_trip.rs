//! Once a round's state is known, the agents follow the version chains.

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

/// Records that have had one update, and their primary, which is no witness.
struct Story {
    rig: Rig,
    table: Shape,
    ids: Vec<u64>,
    primary: u16,
}

impl Story {
    /// Of four nodes, none may lag.
    fn of(records: usize) -> Story {
        let mut rig = Rig::with_many_shards(4);
        let table = rig.create(256);
        rig.add(table);
        rig.run(10);
        rig.cut_off_from_store = (1..=4).collect();
        let primary =
            |id| rig.map().members[rig.map().primary(table.place(id).shard()).index()].address.port();
        let id = (0..).find(|&id| !rig.witnesses().contains(&primary(id))).unwrap();
        let ids = (0..).filter(|&other| primary(other) == primary(id)).take(records).collect();
        Story { primary: primary(id), rig, table, ids }
    }

    fn change(&mut self, times: u8) {
        for _ in 0..times {
            self.rig.begin_adding(self.table, self.ids.clone());
            self.rig.await_commit();
        }
    }

    /// Reads the records, while something happens `meanwhile`. Gives the trips that it took, too.
    fn read(
        &mut self,
        at: Option<Snapshot>,
        meanwhile: impl FnOnce(&mut Story),
    ) -> Result<(Fetched, u64), Failure> {
        let before = self.rig.client.counters().extra_trips;
        self.rig.client.read(
            TOKEN,
            Time::MAX,
            &Vec::from_iter(self.ids.iter().map(|&id| self.table.place(id))),
            at,
        );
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
        assert!((0..read.len()).all(|it| [read.words(it)[0], read.words(it)[11]] == [read.words(0)[0]; 2]));
        Ok((read.words(0)[0], trips))
    }

    fn latest(&mut self) -> Option<Snapshot> {
        Some(self.read(None, |_| {}).unwrap().0.snapshot())
    }

    /// Changes the records after the witnesses have answered, and before the primary is reached.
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
fn a_read_that_is_overtaken_takes_one_more_trip_for_many_versions() {
    // Three records come without their links.
    for records in [1, 3] {
        let mut story = Story::of(records);
        assert_eq!(story.count(None, |_| {}), Ok((1, 1)));
        assert_eq!(story.count(None, |it| it.overtake(5)), Ok((1, 2)));
        assert_eq!(story.count(None, |it| it.overtake(HOPS_MAX + 2)), Ok((6, 3)));
    }
}

#[test]
fn a_snapshot_takes_no_trip_for_each_later_version() {
    // The first link into the lasting ring is not in the slot.
    for (pin, trips) in [(None, 1), (Some(Pin::ALL), 1), (Some(Pin::ALL.lasting()), 2)] {
        let mut story = Story::of(1);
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
        let mut story = Story::of(1);
        let at = story.latest();
        story.change(changes);
        story.region(CONTROL).store(control::horizon(Ring::Recent), u64::MAX);
        assert_eq!(story.count(at, |_| {}), expected);
    }
}

#[test]
fn the_agent_does_not_follow_the_old_link_of_a_slot_whose_other_line_is_new() {
    let mut story = Story::of(1);
    let at = story.latest();
    let (table, offset) =
        (story.region(layout::table_region(story.table.table)), story.table.place(story.ids[0]).offset());
    let stamp = table.load(offset);
    table.store(offset, u64::MAX);
    let found = story.count(at, |story| {
        story.rig.run(10);
        table.store(offset, stamp);
    });
    assert_eq!(found.map(|it| it.0), Ok(1));
}
