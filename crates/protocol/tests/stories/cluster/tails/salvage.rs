//! Three witnesses and more are lost while members lag. A salvage keeps exactly the shards that reach the last cut (E14).

use super::*;
use farline_protocol::map::Position;
use farline_protocol::model::ids::ShardId;
use farline_protocol::model::update::Change;
use farline_protocol::wire::message::{MORE_IS_AT_STAKE, Rejection, SURVIVORS_MAY_LAG};

stories! {
    E14: survivors_that_may_all_have_lagged_are_not_salvaged,
    E14: a_cut_that_nobody_has_applied_costs_no_shard,
    E14: a_shard_whose_replica_falls_short_is_lost_but_not_before_the_operator_knows,
}

impl Story {
    /// The record's other holders crash, and so many witnesses that three are gone. Returns a witness that is left.
    fn lose_three_witnesses(&mut self) -> u16 {
        let mut witnesses = self.rig.witnesses();
        witnesses.sort_by_key(|it| !self.others.contains(it));
        let dead = std::collections::BTreeSet::from_iter(witnesses[..3].iter().chain(&self.others).copied());
        dead.into_iter().for_each(|node| self.rig.crash(node));
        self.rig.release();
        self.rig.run(2500);
        witnesses[4]
    }

    fn shard(&self) -> ShardId {
        self.table.place(self.id).shard()
    }

    fn read(&mut self) -> Result<Vec<u64>, Failure> {
        self.rig.describe();
        self.rig.read_at(self.table, [self.id], None)
    }
}

/// The shards that `coordinator` says are stranded.
fn stranded(rig: &mut Rig, coordinator: u16) -> Vec<ShardId> {
    let (node, epoch) = (rig.host(coordinator).id, rig.map().epoch);
    match rig.ask(Some(coordinator), &Request::Salvage { node, epoch, given_up: None, spared: Vec::new() }) {
        Response::Missing { stranded, .. } => stranded,
        other => panic!("the response is {other:?}"),
    }
}

/// Repeats the order as `farline salvage` does, until a map opens or it is turned down.
fn salvage(rig: &mut Rig, coordinator: u16) -> Result<(), String> {
    let (node, map, stranded) = (rig.host(coordinator).id, rig.map().clone(), stranded(rig, coordinator));
    let dead = map.members.iter().filter(|it| !rig.hosts.contains_key(&it.address.port()));
    let (given_up, spared) =
        (Some(dead.map(|it| it.id).collect()), map.shard_ids().filter(|it| !stranded.contains(it)));
    let order = Request::Salvage { node, epoch: map.epoch, given_up, spared: spared.collect() };
    for _ in 0..100 {
        if let Response::Rejected(Rejection::TooLarge(reason)) = rig.ask(Some(coordinator), &order) {
            return Err(reason);
        }
        rig.run(100);
        if rig.map().epoch > map.epoch {
            return Ok(());
        }
    }
    panic!("no map has opened");
}

#[test]
fn a_replica_that_lagged_is_exact_once_it_has_applied_the_tail() {
    let mut story = calm(12, RECORDS).lag();
    let coordinator = story.lose_three_witnesses();
    assert_eq!(story.count_on(story.laggard), 1);
    assert_eq!(salvage(&mut story.rig, coordinator), Ok(()));
    assert_eq!(story.read(), Ok(vec![3]));
}

fn survivors_that_may_all_have_lagged_are_not_salvaged() {
    let Story { mut rig, table, .. } = calm(9, RECORDS);
    let others = Vec::from_iter((1..=9).filter(|node| !rig.witnesses().contains(node)));
    let survivors = others[..2].to_vec();
    let laggards = survivors.clone();
    rig.hold(move |message| laggards.contains(&message.to) && is_cut(message));
    rig.add(table);
    (1..=9).filter(|node| !survivors.contains(node)).for_each(|node| rig.crash(node));
    rig.run(3000);
    assert_eq!(salvage(&mut rig, survivors[0]), Err(SURVIVORS_MAY_LAG.into()));
    // So all that they have is written to files.
    assert_eq!(stranded(&mut rig, survivors[0]).len(), rig.map().shards.len());
    let id = (0..RECORDS).find(|&id| holders(&rig, table, id).contains(&survivors[0])).unwrap();
    let from = Position::start_of(table.place(id).shard());
    let Response::Remnants(remnants) = rig.ask(Some(survivors[0]), &Request::Remnants(from)) else {
        panic!()
    };
    assert!(remnants.found.iter().any(|it| it.id == id && it.record[0] == 1));
}

/// Only witnesses have the cut, and the laggard could not apply it.
fn a_cut_that_nobody_has_applied_costs_no_shard() {
    let mut story = calm(12, RECORDS);
    story.rig.add(story.table);
    story.rig.run(10);
    let sequencer = story.rig.witnesses()[0];
    story.rig.begin_adding(story.table, 0..RECORDS);
    let has_batch =
        |it: &Message| matches!(it.request(), Some(Request::Store(it)) if !it.cut.advances.is_empty());
    story.rig.run_until(100, |rig| rig.wire.iter().any(has_batch));
    story.rig.freeze(sequencer);
    story.rig.run(5);
    story.lose_post(3);
    let coordinator = story.lose_three_witnesses();
    assert!(!story.rig.hosts.contains_key(&sequencer));
    story.rig.client = farline_protocol::client::ClientEngine::new(1);
    story.rig.client.introduce(story.rig.configuration.addresses());
    assert_eq!(salvage(&mut story.rig, coordinator), Ok(()));
    assert_eq!(story.read(), Ok(vec![2]));
}

fn a_shard_whose_replica_falls_short_is_lost_but_not_before_the_operator_knows() {
    let mut story = calm(12, RECORDS).lag();
    story.lose_post(2);
    let (coordinator, laggard, shard) = (story.lose_three_witnesses(), story.laggard, story.shard());
    assert!(!stranded(&mut story.rig, coordinator).contains(&shard));
    assert_eq!(salvage(&mut story.rig, coordinator), Err(MORE_IS_AT_STAKE.into()));
    assert!(stranded(&mut story.rig, coordinator).contains(&shard) && story.rig.maps.len() == 1);

    // It has the record as the first update left it, and the third update's changes.
    assert_eq!(story.count_on(laggard), 1);
    let Response::Changes(kept) = story.rig.ask(Some(laggard), &Request::Changes(vec![shard], None)) else {
        panic!()
    };
    let of_record = kept.found.iter().flat_map(|it| &it.changes).filter(|it| it.id == story.id);
    let changes = Vec::from_iter(of_record.map(|it| (it.span.range().start, it.change, it.operand)));
    assert_eq!(changes, [(0, Change::AddInteger, 1), (88, Change::AddInteger, 1)]);

    assert_eq!(salvage(&mut story.rig, coordinator), Ok(()));
    assert!(matches!(story.read(), Err(Failure::Lost(..))));
}
