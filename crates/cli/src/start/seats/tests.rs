//! Runs the supervisors' decisions against a model of etcd, in many orders, and checks every change that they make.

use std::time::Duration;

use farline_config::{Finding, Ledger};

use super::*;

const SEEDS: std::ops::Range<u64> = 0..100;

struct Supervisor {
    peer: SocketAddr,
    machine: String,
    /// The id of the member whose data it has.
    member: Option<u64>,
    is_up: bool,
    is_leaving: bool,
    /// Its member runs, but does not serve.
    hangs: bool,
    /// What it has decided and has yet to do, with the ledger's revision at that time.
    decided: Option<(Step, u64)>,
}

struct World {
    roll: Roll,
    supervisors: Vec<Supervisor>,
    last_id: u64,
    /// How long any silence has lasted.
    silence: Duration,
    fewest_voters: usize,
    random: fastrand::Rng,
}

impl World {
    /// Each letter is the machine of a supervisor. They start one after the other.
    fn of(machines: &str, seed: u64) -> World {
        let roll = Roll { members: Vec::new(), ledger: Ledger::default(), revision: 0, cluster_id: 0 };
        let (silence, random) = (Duration::ZERO, fastrand::Rng::with_seed(seed));
        let mut world =
            World { roll, supervisors: Vec::new(), last_id: 0, silence, fewest_voters: 0, random };
        for machine in machines.chars() {
            world.add(machine);
            world.settle();
        }
        World { fewest_voters: world.roll.voters().count(), ..world }
    }

    fn add(&mut self, machine: char) {
        self.supervisors.push(Supervisor {
            peer: ([10, 0, 0, self.supervisors.len() as u8], 7402).into(),
            machine: machine.into(),
            member: None,
            is_up: true,
            is_leaving: false,
            hangs: false,
            decided: None,
        });
        if self.roll.members.is_empty() {
            self.carry_out(0, Step::Join, 0);
            self.roll.members[0].is_learner = false;
        }
    }

    fn serves(&self, member: &EtcdMember) -> bool {
        self.supervisors.iter().any(|it| it.member == Some(member.id) && it.is_up && !it.hangs)
    }

    fn has_quorum(&self) -> bool {
        self.roll.voters().filter(|it| self.serves(it)).count() > self.roll.voters().count() / 2
    }

    fn decide(&mut self, index: usize) -> Step {
        let it = &self.supervisors[index];
        let own = Own {
            peer: it.peer,
            machine: &it.machine,
            has_member: it.member.is_some(),
            is_broken: false,
            is_leaving: it.is_leaving,
            may_join: !it.hangs,
        };
        let finding = |it| if self.serves(it) { Finding::Serves } else { Finding::Silent };
        let findings = Vec::from_iter(self.roll.members.iter().map(finding));
        let ledger = notes::noted(&self.roll, &own, &findings, |_| self.silence);
        self.roll.revision += u64::from(ledger != self.roll.ledger);
        self.roll.ledger = ledger;
        let may_come = |it: &&Supervisor| {
            it.is_up && !it.is_leaving && !it.hangs && self.roll.voters().all(|voter| voter.peer != it.peer)
        };
        let expected = Vec::from_iter(self.supervisors.iter().filter(may_come).map(|it| it.machine.clone()));
        let serving = self.roll.members.iter().filter(|it| self.serves(it)).map(|it| it.id).collect();
        Scene { roll: &self.roll, serving, expected: &expected, draining: &[] }.next_step(&own)
    }

    fn carry_out(&mut self, index: usize, step: Step, revision: u64) {
        let (it, roll) = (&mut self.supervisors[index], &mut self.roll);
        match step {
            Step::Join if roll.members.iter().all(|it| !it.is_learner) => {
                self.last_id += 1;
                it.member = Some(self.last_id);
                roll.members.push(EtcdMember { id: self.last_id, peer: it.peer, is_learner: true });
                roll.ledger.seats.entry(self.last_id).or_default().machine = Some(it.machine.clone());
                roll.revision += 1;
            }
            Step::Promote(member) => {
                roll.members.iter_mut().filter(|it| it.id == member.id).for_each(|it| it.is_learner = false)
            }
            Step::Remove(member) if roll.seat(&member).is_dismissed => {
                roll.members.retain(|it| it.id != member.id)
            }
            Step::Remove(member) if revision == roll.revision => {
                roll.ledger.seats.entry(member.id).or_default().is_dismissed = true;
                roll.revision += 1;
                it.decided = Some((Step::Remove(member), revision));
            }
            Step::Forget => it.member = None,
            _ => {}
        }
    }

    /// One supervisor decides, or does what it has decided some time ago.
    fn turn(&mut self) {
        let index = self.random.usize(..self.supervisors.len());
        if !self.supervisors[index].is_up {
            return;
        }
        match self.supervisors[index].decided.take() {
            Some((step, revision)) => self.carry_out(index, step, revision),
            None => {
                let step = Some(self.decide(index)).filter(|it| !matches!(it, Step::Rest | Step::Wait));
                self.supervisors[index].decided = step.map(|it| (it, self.roll.revision));
            }
        }
        self.fewest_voters = self.fewest_voters.min(self.roll.voters().count());
        assert!(self.has_quorum(), "{:?}", self.roll);
    }

    /// Returns the machines of the voters, once nobody has anything to do. A capital does not serve.
    fn settle(&mut self) -> String {
        let count = self.supervisors.len();
        for _ in 0..1000 {
            (0..20).for_each(|_| self.turn());
            let is_idle = |index: usize| {
                let it = &self.supervisors[index];
                !it.is_up || (it.decided.is_none() && matches!(self.decide(index), Step::Rest | Step::Wait))
            };
            if (0..count).all(is_idle) {
                return self.voters();
            }
        }
        panic!("the members keep changing: {:?}", self.roll);
    }

    fn voters(&self) -> String {
        let letter =
            |it| if self.serves(it) { self.roll.machine(it) } else { self.roll.machine(it).to_uppercase() };
        let mut letters = Vec::from_iter(self.roll.voters().map(letter));
        letters.sort();
        letters.concat()
    }

    fn on(&mut self, machines: &str, change: impl Fn(&mut Supervisor)) {
        self.supervisors.iter_mut().filter(|it| machines.contains(&it.machine)).for_each(change);
    }

    fn power_off(&mut self, machines: &str) {
        self.on(machines, |it| (it.is_up, it.decided) = (false, None));
    }

    fn a_minute_later(&mut self) -> String {
        self.silence = 2 * notes::ABSENCE_MAX;
        self.settle();
        self.settle()
    }
}

/// How many votes each machine has, the most first.
fn shares(voters: &str) -> Vec<usize> {
    let mut shares = Vec::from_iter(voters.as_bytes().chunk_by(PartialEq::eq).map(<[u8]>::len));
    shares.sort_by(|one, other| other.cmp(one));
    shares
}

#[test]
fn machines_that_are_drained_together_hand_over_one_by_one() {
    for seed in SEEDS {
        let mut world = World::of("abcdefghij", seed);
        world.on("abcde", |it| it.is_leaving = true);
        assert_eq!((world.settle().as_str(), world.fewest_voters), ("fghij", 5));
    }
}

#[test]
fn without_successors_etcd_shrinks_but_not_below_three_machines() {
    for seed in SEEDS {
        let mut world = World::of("abcde", seed);
        world.on("ab", |it| it.is_leaving = true);
        assert_eq!(world.settle(), "cde");
        world.on("c", |it| it.is_leaving = true);
        assert_eq!(world.settle(), "cde");
    }
}

#[test]
fn a_drained_machine_keeps_its_member_while_others_are_silent() {
    for seed in SEEDS {
        let mut world = World::of("abcdefgh", seed);
        world.power_off("ab");
        world.on("c", |it| it.is_leaving = true);
        assert!(world.settle().starts_with("ABcde"));
        assert_eq!(world.a_minute_later(), "defgh");
    }
}

#[test]
fn votes_are_spread_over_the_machines_in_whatever_order_they_start() {
    for (machines, expected) in [
        ("aabbccddee", &[1, 1, 1, 1, 1][..]),
        ("aaabcde", &[1, 1, 1, 1, 1]),
        ("aaaaabcd", &[2, 1, 1, 1]),
        ("aaabbbccc", &[2, 2, 1]),
        ("abcab", &[2, 2, 1]),
        ("aaaaabc", &[1, 1, 1]),
        ("abca", &[1, 1, 1]),
        ("abcad", &[2, 1, 1, 1]),
    ] {
        for seed in SEEDS {
            assert_eq!(shares(&World::of(machines, seed).settle()), expected, "{machines}");
            let mut together = World::of(&machines[..1], seed);
            machines[1..].chars().for_each(|machine| together.add(machine));
            assert_eq!(shares(&together.settle()), expected, "{machines} at once");
        }
    }
}

#[test]
fn a_member_that_does_not_serve_is_replaced_though_its_machine_runs() {
    for seed in SEEDS {
        let mut world = World::of("abcdef", seed);
        world.on("c", |it| it.hangs = true);
        assert_eq!([world.settle(), world.a_minute_later()], ["Cabde", "abdef"]);
    }
}

#[test]
fn with_no_successor_those_that_have_gone_are_removed_only_if_etcd_gains_by_it() {
    for seed in SEEDS {
        let mut world = World::of("abcde", seed);
        world.power_off("a");
        assert_eq!(world.a_minute_later(), "Abcde");
        world.power_off("b");
        assert_eq!(world.a_minute_later(), "cde");
        world.on("ab", |it| it.is_up = true);
        assert_eq!(world.settle(), "abcde");
    }
}

#[test]
fn no_change_costs_the_quorum_while_machines_come_and_go_at_random() {
    for seed in 0..2000 {
        let mut world = World::of("abcde", seed);
        for _ in 0..30 {
            let (index, machine) =
                (world.random.usize(..world.supervisors.len()), world.random.char('a'..='h'));
            match world.random.u8(..5) {
                0 => world.add(machine),
                1 => world.supervisors[index].is_leaving = true,
                2 => world.silence = 2 * notes::ABSENCE_MAX - world.silence,
                3 => world.supervisors[index].is_up = true,
                // A crash between a decision and its effect is a fault beside the change, and not its cost.
                _ if world.supervisors.iter().any(|it| it.decided.is_some()) => {}
                _ => {
                    world.supervisors[index].is_up = false;
                    world.supervisors[index].is_up = !world.has_quorum();
                }
            }
            (0..world.random.u8(..60)).for_each(|_| world.turn());
        }
        "vwxyz".chars().for_each(|machine| world.add(machine));
        let voters = world.a_minute_later();
        assert!(shares(&voters) == [1; 5] && voters == voters.to_lowercase(), "seed {seed}: {voters}");
    }
}
