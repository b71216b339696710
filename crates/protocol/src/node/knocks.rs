//! Finds out whose fault it is that a new link cannot be opened, though old ones may work.
//!
//! The monitors' probes go by old links. So a node whose relay is asked for a bridge *knocks*: it calls that member for
//! itself, until a handshake succeeds. What it finds is then its own word, whatever may be wrong with the one who asked.
//!
//! A knock also fails if the fault is on this machine's side, and so do the calls of its clients. So while a knock goes
//! unanswered, or its clients complain, it knocks at the other machines in turn, as *controls*. Those that answer are on its
//! side. It blames others only while that side is not the smaller one.
//!
//! Rounds of knocks are counted and not timed, so that a pause of its own is nobody's failure.

use crate::Time;
use crate::map::{Map, Member};
use crate::timing::{KNOCK_INTERVAL, SILENCE_LIMIT};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

/// A member is *unanswering* after so many rounds in vain. A control counts for as many.
const ROUNDS_TO_TELL: u32 = 4;
/// It is *shut* if this machine was in the clear for so many of them. A fault of its own may have ended just before.
const CLEAR_ROUNDS_TO_BLAME: u32 = 3;
/// What is said of a member that has come back is new by then: every way to it has been tried again, for enough rounds.
pub const KNOCKS_RENEWED_AFTER: Time =
    SILENCE_LIMIT.saturating_add(KNOCK_INTERVAL.saturating_mul(ROUNDS_TO_TELL + 1));
/// The first round's controls are enough to outnumber two faulty machines.
const FIRST_CONTROLS: usize = 4;
const FURTHER_CONTROLS: usize = 2;

/// One node's knocks. Its host makes the calls.
#[derive(Debug, Default)]
pub struct Knocks {
    /// The members that have yet to answer.
    doors: BTreeMap<SocketAddr, Door>,
    controls: Option<Controls>,
    next_round: Time,
}

#[derive(Debug, Default)]
struct Door {
    knocks: u32,
    clear_rounds: u32,
}

#[derive(Debug, Default)]
struct Controls {
    round: u32,
    /// The last round in which each member was knocked at, and in which it answered.
    sent: BTreeMap<SocketAddr, u32>,
    answered: BTreeMap<SocketAddr, u32>,
    /// Whose turn it is among the machines.
    turn: usize,
    /// The last round in which its clients' complaints were found fit to pass on.
    clear_in: Option<u32>,
}

impl Knocks {
    /// The node's relay has been asked for a bridge to `address`.
    pub fn begin(&mut self, address: SocketAddr) {
        self.doors.entry(address).or_default();
    }

    /// A handshake with `address` has succeeded.
    pub fn on_answer(&mut self, address: SocketAddr) {
        self.doors.remove(&address);
        if let Some(controls) = &mut self.controls {
            controls.answered.insert(address, controls.round);
        }
    }

    /// Returns the members to call now.
    pub(super) fn turn(
        &mut self,
        now: Time,
        map: &Map,
        me: &Member,
        has_complaints: bool,
    ) -> Vec<SocketAddr> {
        self.doors.retain(|&address, _| map.members.iter().any(|it| it.address == address));
        let is_due = now >= self.next_round && (has_complaints || !self.doors.is_empty());
        if !has_complaints && self.doors.values().all(|door| door.knocks == 0) {
            self.controls = None;
        } else if is_due {
            // Each begins elsewhere, or all would call the same few.
            self.controls
                .get_or_insert(Controls { turn: me.id.index() % map.members.len(), ..Controls::default() });
        }
        let is_clear = self.controls.as_mut().is_some_and(|it| it.find_clear(map, self.doors.keys()));
        let mut due = Vec::new();
        if is_due {
            self.next_round = now + KNOCK_INTERVAL;
            for (&address, door) in &mut self.doors {
                door.knocks += 1;
                door.clear_rounds = if is_clear { door.clear_rounds + 1 } else { 0 };
                due.push(address);
            }
            let controls = self.controls.as_mut().map(|it| it.next_round(map, me, &due));
            due.extend(controls.into_iter().flatten());
        }
        due
    }

    /// The members that are unanswering, and those of them that are shut.
    pub(super) fn unanswering(&self) -> (Vec<SocketAddr>, Vec<SocketAddr>) {
        let unanswering = self.doors.iter().filter(|(_, door)| door.knocks > ROUNDS_TO_TELL);
        let shut = unanswering.clone().filter(|(_, door)| door.clear_rounds >= CLEAR_ROUNDS_TO_BLAME);
        (unanswering.map(|it| *it.0).collect(), shut.map(|it| *it.0).collect())
    }

    pub(super) fn opens_links(&self) -> Option<bool> {
        self.controls.as_ref().and_then(Controls::opens_links)
    }
}

impl Controls {
    /// Whether some other machine is on this one's side, and the active ones that are not are no more.
    fn find_clear<'a>(&mut self, map: &Map, doors: impl Iterator<Item = &'a SocketAddr>) -> bool {
        let called = BTreeSet::from_iter(doors.copied().chain(self.sent.keys().copied()));
        let answering = map.members.iter().filter(|it| self.answered.contains_key(&it.address));
        let near = BTreeSet::from_iter(answering.map(|it| &it.machine));
        let active = map.active().map(|it| &map.members[it.index()]);
        let asked =
            BTreeSet::from_iter(active.filter(|it| called.contains(&it.address)).map(|it| &it.machine));
        let far = asked.difference(&near).count();
        let is_clear = !near.is_empty() && far <= near.len() + 1;
        // A complaint of several machines has this one set aside. So the others first have time to find that those are shut.
        if is_clear && (far <= 1 || self.round >= ROUNDS_TO_TELL) {
            self.clear_in = Some(self.round);
        }
        is_clear
    }

    fn opens_links(&self) -> Option<bool> {
        if self.round > self.clear_in.unwrap_or(0) + ROUNDS_TO_TELL {
            return Some(false);
        }
        self.clear_in.map(|_| true)
    }

    /// One member each of the next machines that have none of the `doors`.
    fn next_round(&mut self, map: &Map, me: &Member, doors: &[SocketAddr]) -> Vec<SocketAddr> {
        let mut machines = BTreeMap::<&str, Vec<SocketAddr>>::new();
        map.members.iter().for_each(|it| machines.entry(&it.machine).or_default().push(it.address));
        machines.retain(|&name, members| name != me.machine && !members.iter().any(|it| doors.contains(it)));
        let count = machines.len().min(if self.round == 0 { FIRST_CONTROLS } else { FURTHER_CONTROLS });
        self.round += 1;
        let next = machines.values().cycle().skip(self.turn % machines.len().max(1)).take(count);
        // Any one of a machine's members may have crashed.
        let due = Vec::from_iter(next.map(|members| members[self.round as usize % members.len()]));
        self.turn += count;
        for rounds in [&mut self.sent, &mut self.answered] {
            rounds.retain(|_, round| self.round < *round + ROUNDS_TO_TELL);
        }
        self.sent.extend(due.iter().map(|&address| (address, self.round)));
        due
    }
}
