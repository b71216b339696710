//! What a node keeps when it is left out, and what becomes of that when it is taken back.

use super::*;

#[test]
fn a_relic_has_the_newest_image_up_to_the_settled_cut_in_whatever_order_they_came() {
    for (command, is_waiting_for_memory) in [([6, 7], false), ([7, 6], false), ([6, 7], true)] {
        for (settled, expected) in [(6, slot(6, 60)), (7, slot(7, 70))] {
            let mut heir = Heir::join(1 << 30);
            heir.node.set_prefaulting(is_waiting_for_memory);
            (0..2).for_each(|_| heir.apply_cut(Vec::new()));
            command.into_iter().for_each(|stamp| heir.take_image(stamp, 10 * stamp));
            heir.be_left_out(settled);
            assert_eq!(heir.excerpt(RECORD), Some(expected), "of {command:?}");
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
    let found = heir.ask(Request::Rescue { node, epoch: Epoch(3), holding, step: Step::Survey });
    assert!(matches!(found, Some(Response::Inventory(inventory)) if inventory.tables == [table()]));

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
        Request::Excerpt { node: member(ME).id, epoch: Epoch(5), parting: Epoch(3), passage: RECORD };
    assert_eq!(heir.ask(of_a_later_map), Some(Response::NoNews));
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
fn a_node_that_stays_out_gives_its_memory_back_when_no_map_lists_it() {
    let mut heir = Heir::join(1 << 30);
    heir.be_left_out(BEGAN);
    assert_eq!(heir.released_regions, 0);
    heir.open(&map(4, &[PRIMARY, 2, 4], 3));
    assert_eq!((heir.excerpt(RECORD), heir.released_regions), (None, 1));
}

/// With more shards, that is how it goes when the node misses the map that drops it, and the next has only
/// the shards of its second stay whole again.
#[test]
fn a_lost_cut_does_not_survive_in_the_memory_of_an_older_relic() {
    let mut heir = Heir::join(1 << 30);
    heir.take_image(BEGAN, 50);
    let without = heir.be_left_out(BEGAN);
    let partings = || without.lineage.partings.clone();
    heir.be_taken(&without, &map_with(4, &[PRIMARY, 2, ME], partings()));
    heir.apply_cut(Vec::new());
    heir.take_image(6, 666);
    let without_again = map_with(6, &[PRIMARY, 2, 4], partings());
    heir.open(&without_again);
    heir.last_cut = 100;
    heir.be_taken(&without_again, &map_with(7, &[PRIMARY, 2, ME], partings()));
    assert_eq!(heir.value(), 50);
}
