//! What node 5 makes of its knocks and controls, round by round.

use std::collections::BTreeSet;

use super::*;
use farline_protocol::Time;
use farline_protocol::node::Knocks;
use farline_protocol::timing::KNOCK_INTERVAL;
use farline_protocol::wire::message::{Probe, Status};

struct Knocking {
    rig: Rig,
    knocks: Knocks,
    now: Time,
}

impl Knocking {
    fn new() -> Knocking {
        let mut rig = Rig::new(5);
        rig.create(4);
        // So that no finding changes the map.
        rig.cut_off_from_store = (1..=5).collect();
        Knocking { rig, knocks: Knocks::default(), now: Time::ZERO }
    }

    /// What the node says after so many rounds, in which only these answer.
    fn after(&mut self, rounds: usize, answering: &[u16]) -> Status {
        for _ in 0..rounds {
            self.now += KNOCK_INTERVAL;
            let mut called = self.rig.host(5).node.knock(self.now, &mut self.knocks);
            called.retain(|&address| answering.iter().any(|&it| member(it).address == address));
            called.into_iter().for_each(|address| self.knocks.on_answer(address));
        }
        let Response::Status(status) = self.rig.ask(Some(5), &Request::Probe(Probe::default())) else {
            panic!()
        };
        Status::clone(&status)
    }
}

#[test]
fn a_member_is_blamed_only_while_the_knockers_side_is_not_the_smaller() {
    let mut it = Knocking::new();
    let sought = vec![it.rig.host(1).id];
    it.knocks.begin(member(1).address);
    for (answering, is_shut) in [(&[][..], false), (&[4], false), (&[3, 4], true), (&[], false)] {
        let status = it.after(12, answering);
        let shut = if is_shut { sought.clone() } else { Vec::new() };
        assert_eq!((&status.unanswering, &status.shut), (&sought, &shut), "with {answering:?}");
    }
    let status = it.after(2, &[1]);
    assert!(status.unanswering.is_empty() && status.shut.is_empty());
}

#[test]
fn a_complaint_waits_for_the_controls_and_names_all_while_they_fail() {
    let mut it = Knocking::new();
    let accused = vec![it.rig.host(1).id];
    for _ in 0..2 {
        it.rig.send_stray(5, Request::Unreachable(accused.clone()));
        it.after(1, &[]);
        for (rounds, answering, named) in [(1, &[][..], 0), (12, &[3, 4], 1), (12, &[], 4), (12, &[3, 4], 1)]
        {
            let expected = BTreeSet::from_iter((1..=named).map(|number| it.rig.host(number).id));
            assert_eq!(
                BTreeSet::from_iter(it.after(rounds, answering).unreachable),
                expected,
                "with {answering:?}"
            );
        }
        it.rig.run(1000);
        assert_eq!(it.after(1, &[]).unreachable, []);
    }
}
