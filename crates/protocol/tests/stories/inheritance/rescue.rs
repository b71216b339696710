//! A node refuses the steps of a rescue that would make a wrong checkpoint, or harm its records.

use super::*;
use farline_protocol::model::ids::JobId;
use farline_protocol::model::job::{ScanCommand, StateId};
use farline_protocol::wire::rescue::Saving;

impl Heir {
    /// The values that it would write to disk, or why it would not.
    fn save(&mut self, holding: Holding) -> Result<Vec<u64>, String> {
        let (node, epoch) = (member(ME).id, self.configuration.proposed);
        let state = StateId { unix_milliseconds: 1, cluster: CLUSTER, epoch, cut: CutNumber(self.last_cut) };
        let command = ScanCommand { job: JobId(1), save: true, unix_milliseconds: 1 };
        let step =
            Step::Save(Box::new(Saving { state, command, tables: vec![table()], shards: vec![ShardId(0)] }));
        self.node.rpc(OUTSIDER, &message::encode(&Request::Rescue { node, epoch, holding, step }));
        self.node.drive(self.now, &mut self.outbox).expect("the node goes on");
        let scan = std::iter::from_fn(|| self.node.next_effect()).find_map(|effect| match effect {
            Effect::Scan(_, scan) => Some(scan),
            _ => None,
        });
        let mut saved = Vec::new();
        scan.expect("it starts a job")?.step(|visited| saved.push(visited.record[0]))?;
        Ok(saved)
    }

    fn merge(&mut self, epoch: u32, holding: Holding, slots: Vec<u64>) -> bool {
        let step = Step::Merge(RECORD, Excerpt { slots, unconfirmed: Vec::new() });
        self.ask(Request::Rescue { node: member(ME).id, epoch: Epoch(epoch), holding, step })
            == Some(Response::Done)
    }
}

/// It has a relic with the value 40, and is a member with no shard of a map that takes no updates.
fn taken_back_without_updates() -> Heir {
    let mut heir = Heir::join(1 << 30);
    heir.take_image(BEGAN - 1, 40);
    let without = heir.be_left_out(BEGAN);
    let mut back = Map::clone(&map_with(4, &[PRIMARY, 2, ME], without.lineage.partings.clone()));
    back.shards[0].members.truncate(2);
    back.lineage.heirs.clear();
    heir.be_taken(&without, &Arc::new(back));
    heir
}

#[test]
fn a_member_saves_what_it_was_sent_and_no_table_that_it_has_begun_to_drop() {
    for drops in [false, true] {
        let mut heir = taken_back_without_updates();
        heir.apply_cut(Vec::from_iter(drops.then_some(Event::Drop(SHAPE.table))));
        assert!(heir.merge(4, Holding::Member, slot(BEGAN, 50)));
        assert_eq!(heir.save(Holding::Member).ok(), (!drops).then(|| vec![50]));
    }
}

#[test]
fn a_relic_that_has_let_a_table_go_does_not_save_it_as_zeros() {
    for drops in [false, true] {
        let mut heir = taken_back_without_updates();
        heir.apply_cut(Vec::from_iter(drops.then_some(Event::Drop(SHAPE.table))));
        heir.apply_cut(Vec::new());
        heir.open(&Arc::new(Map {
            lineage: heir.opened().lineage.clone(),
            ..Map::clone(&map(5, &[PRIMARY, 2], 2))
        }));
        assert_eq!(heir.save(Holding::Relic(Epoch(3))).ok(), (!drops).then(|| vec![40]));
    }
}

#[test]
fn a_relic_takes_nothing_under_an_old_map_or_stamped_above_its_cut() {
    let (mut heir, relic) = (Heir::join(1 << 30), Holding::Relic(Epoch(3)));
    heir.be_left_out(BEGAN);
    assert!(!heir.merge(2, relic, slot(BEGAN, 666)) && !heir.merge(3, relic, slot(BEGAN + 1, 666)));
    assert!(heir.merge(3, relic, slot(BEGAN, 50)));
    assert_eq!(heir.excerpt(RECORD), Some(slot(BEGAN, 50)));
}

#[test]
fn garbage_in_merges_and_passages_panics_nothing() {
    let (mut heir, mut random) = (taken_back_without_updates(), fastrand::Rng::with_seed(1));
    let mut odd =
        || [0, 0, 0, 1, 5, 6, 8, 16, 63, 64, 65, 255, 1 << 32, u64::MAX - 63, u64::MAX][random.usize(..15)];
    for _ in 0..20_000 {
        let mut shape = SHAPE;
        if odd() > 60 {
            (shape.record_bytes, shape.shard_bits, shape.record_count) = (odd() as u16, odd() as u8, odd());
        }
        let passage = Passage { shape, shard: ShardId(odd() as u16), offset: odd(), slots: odd() as u32 };
        // A cut's number, and 20 bytes of edits.
        let deferred = message::decode(&[odd() & 7 | 20 << 8, odd(), odd()]).expect("any such bytes will do");
        let excerpt =
            Excerpt { slots: (0..odd() % 40).map(|_| odd()).collect(), unconfirmed: vec![(odd(), deferred)] };
        let (node, epoch, parting) = (member(ME).id, Epoch(4), Epoch(3));
        let holding = if odd() == 0 { Holding::Relic(parting) } else { Holding::Member };
        heir.ask(Request::Rescue { node, epoch, holding, step: Step::Merge(passage, excerpt) });
        heir.ask(Request::Excerpt { node, epoch, parting, passage });
    }
}
