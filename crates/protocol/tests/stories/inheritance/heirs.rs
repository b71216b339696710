//! A rebuilding replica takes the place of whole ones that have died.

use super::*;

#[test]
fn an_heir_that_becomes_whole_has_installed_the_images_that_waited_for_memory() {
    let mut heir = Heir::join(1 << 30);
    heir.node.set_prefaulting(true);
    heir.apply_cut(Vec::new());
    heir.take_image(6, 60);
    heir.inherit();
    assert_eq!(heir.value(), 60);
}

#[test]
fn an_heir_passes_on_a_cut_that_only_the_relic_had_before_its_writer_is_told() {
    let mut heir = Heir::join(1 << 30);
    heir.inherit();
    let (alone, epoch) = (heir.opened(), heir.configuration.proposed.0 + 1);
    heir.ask(Request::Seal { node: member(ME).id, epoch: Epoch(epoch), base: alone });
    heir.open(&map(epoch, &[ME, 4, 5], 1));
    heir.run(200, |_, _| None);
    assert!(heir.rpcs.iter().any(|rpc| rpc[0] == u64::MAX && rpc.ends_with(&slot(BEGAN, 50))));
}

#[test]
fn no_map_opens_on_the_word_of_an_heir_that_takes_it_back_when_it_seals() {
    for is_true in [false, true] {
        let mut heir = Heir::join(1 << 30);
        heir.open(&map(3, &[PRIMARY, ME, 4], 1));
        heir.run(5000, |number, request| {
            let completed = vec![ShardId(0)];
            let last = Some(Cut { number: CutNumber(BEGAN), ..Cut::default() });
            (number == 4).then(|| match request {
                Request::Probe { .. } => {
                    Response::Alive(Condition { completed, rebuilt: false, ..well(4, Epoch(3)) })
                }
                Request::Seal { .. } => {
                    let completed = if is_true { completed } else { Vec::new() };
                    Response::Sealed(Sealed { last, closed: None, rebuilt: false, completed, streamed: None })
                }
                _ => Response::Done,
            })
        });
        assert!(heir.configuration.proposed > Epoch(3));
        assert_eq!(heir.opened().epoch > Epoch(3), is_true);
    }
}

#[test]
fn a_shard_that_has_been_streamed_needs_no_relic_once_the_cut_that_was_open_then_has_closed() {
    for (later_cuts, goes_on) in [(1, false), (2, true)] {
        let mut heir = Heir::join(1 << 30);
        heir.streamed = Some(slot(BEGAN, 50));
        heir.run(20, |_, _| None);
        (0..later_cuts).for_each(|_| heir.apply_cut(Vec::new()));
        heir.run(5000, |_, _| None);
        assert_eq!((heir.opened().members == [member(ME)], heir.value()), (goes_on, 50));
    }
}

#[test]
fn an_applicant_that_is_maps_behind_is_told_of_the_map_and_not_taken() {
    let mut sequencer = Heir::join(1 << 30);
    let lineage = Lineage { updated: Epoch(4), ..Lineage::default() };
    sequencer.open(&Arc::new(Map { lineage, ..Map::clone(&map(5, &[ME, 1, 2], 3)) }));
    let is_told = std::cell::Cell::new(false);
    for (epoch, is_taken) in [(3, false), (4, true)] {
        let applicant = Applicant { member: member(7), standing: Standing::ReachesAll, epoch: Epoch(epoch) };
        sequencer.ask(Request::Probe { applicant: Some(applicant) });
        sequencer.run(400, |number, request| {
            is_told.set(is_told.get() || (number == 7 && matches!(request, Request::Open(_))));
            Some(Response::Alive(well(number, Epoch(5))))
        });
        assert!(is_told.get() && (sequencer.configuration.proposed > Epoch(5)) == is_taken);
    }
}
