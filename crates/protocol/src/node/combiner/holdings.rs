//! The locks that the combiner holds or is after, with its copy of the slots behind them.
//!
//! It takes a free or stale lock by CAS. One that a writer holds it marks as wanted, also by CAS, and
//! the applier then hands it over instead of freeing it. So it waits for each lock at most one commit.

use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, TableId};
use crate::model::slot::{LOCK_OFFSET, Lock, Words};
use crate::model::table::Place;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::fanout::Fanout;
use crate::wire::inbox::Changes;
use crate::wire::layout;
use crate::wire::tags::{self, Label};
use crate::{HashMap, Time};
use farline_verbs::{Outbox, Tag};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::time::Duration;

/// A lock that is being shared is kept for this long after its last commit.
const LINGER: Duration = Duration::from_millis(50);
/// Locks nearly always change hands in cuts, so a poll without one is mostly a precaution against a failed request.
/// Unless one has failed, such polls thin out. Each fetches the slots, which takes time from a cut that is slow already.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const DOUBLINGS_MAX: u32 = 6;
/// The most locks that one batch frees, beside its updates.
pub const FREED_PER_BATCH: usize = 1 << 14;
/// The most of their slots that one round of CASes fetches. Probes and cuts wait behind that, on the links and
/// on the node's thread.
const ROUND_WORDS_MAX: usize = 1 << 18;
/// A mark succeeds only if the lock has the holder that was last seen. A hot one changes hands before the slowest member has
/// answered a round, so each member is asked again as soon as it has answered itself, so often in all. The slowest
/// is not, since the next round can ask it the same, and for all the other locks too.
const TRIES_PER_ROUND: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HoldingIndex(u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The lock word held `found` when last seen, and has had that holder from `since` to `until` at least.
    Sought {
        found: Lock,
        since: Option<Duration>,
        until: Duration,
    },
    Held,
    /// A batch will free it, and it must not be taken for held until that batch's cut has settled.
    Leaving,
    /// This place in the list is free.
    Vacant,
}

#[derive(Debug)]
struct Holding {
    place: Place,
    state: State,
    /// Its plain fields are the latest, for as long as the lock is held.
    slot: Vec<u64>,
    /// The steps of waiting updates that need it.
    waiters: u32,
    /// The updates that have been committed during this hold.
    commits: u32,
    /// The last batch that changed it, and the number by which that knows it.
    changed_in: (BatchNumber, u32),
    /// When to let go, once nobody waits.
    keep_until: Time,
    /// Whether it is in `Holdings::idle`.
    listed_idle: bool,
    /// The last count in which it was claimed, and how often.
    claims: (u64, u32),
}

#[derive(Debug)]
pub struct Holdings {
    mine: Lock,
    index: HashMap<Place, HoldingIndex>,
    all: Vec<Holding>,
    vacant: Vec<HoldingIndex>,
    sought: Vec<HoldingIndex>,
    /// Held, and with no waiter when they were listed; by what `keep_until` was then.
    idle: BinaryHeap<Reverse<(Time, HoldingIndex)>>,
    leaving: VecDeque<(BatchNumber, HoldingIndex)>,
    /// When to poll every lock that is sought. A cut that closes makes that now.
    next_poll: Time,
    /// No round leaves before this.
    next_round: Time,
    /// How often it has polled since a cut closed.
    polls: u32,
    /// A request has failed, so nothing is sent before the next poll.
    failed: bool,
    /// The round of CASes that is under way.
    serial: Option<u32>,
    unanswered: usize,
    /// When it began, by the clock that times the writers.
    began: Duration,
    /// The members that have yet to answer any of it.
    awaited: Vec<MemberIndex>,
    fanout: Fanout,
    /// For each holding that is still in the round, the CAS that was sent.
    swaps: HashMap<u32, (Lock, Lock)>,
    /// How often each of its parts has been sent, and those that are to be sent again.
    tries: Vec<u8>,
    follow_ups: Vec<usize>,
}

/// The writers whose locks are not stale, and the clock that times them.
type Writers<'a> = (&'a BTreeSet<Incarnation>, Duration);

/// The CAS that takes or marks a lock which was `found` so. It notes `since` when a holder has been waited for.
fn swap_for(
    found: Lock,
    since: &mut Option<Duration>,
    mine: Lock,
    (standing, running): Writers,
) -> (Lock, Lock) {
    if found == Lock::FREE || !standing.contains(&found.holder()) {
        return (found, mine);
    }
    since.get_or_insert(running);
    if found.is_wanted() { (Lock::FREE, mine) } else { (found, found.wanted()) }
}

const UNSEEN: State = State::Sought { found: Lock::FREE, since: None, until: Duration::ZERO };

impl Holdings {
    pub fn new(combiner: Incarnation) -> Holdings {
        Holdings {
            mine: Lock::combiner(combiner),
            index: HashMap::default(),
            all: Vec::new(),
            vacant: Vec::new(),
            sought: Vec::new(),
            idle: BinaryHeap::new(),
            leaving: VecDeque::new(),
            next_poll: Time::ZERO,
            next_round: Time::ZERO,
            polls: 0,
            failed: false,
            serial: None,
            unanswered: 0,
            began: Duration::ZERO,
            awaited: Vec::new(),
            fanout: Fanout::default(),
            swaps: HashMap::default(),
            tries: Vec::new(),
            follow_ups: Vec::new(),
        }
    }

    /// Adds a waiter for a record's lock.
    #[inline]
    pub fn want(&mut self, place: Place) -> HoldingIndex {
        let index = *self.index.entry(place).or_insert_with(|| {
            let holding = Holding {
                place,
                state: UNSEEN,
                slot: Vec::new(),
                waiters: 0,
                commits: 0,
                changed_in: (BatchNumber(0), 0),
                keep_until: Time::ZERO,
                listed_idle: false,
                claims: (0, 0),
            };
            let index = self.vacant.pop().unwrap_or(HoldingIndex(self.all.len() as u32));
            let is_free = self.all.get(index.0 as usize).is_none_or(|old| old.state == State::Vacant);
            assert!(is_free, "two records would share one holding");
            match self.all.get_mut(index.0 as usize) {
                Some(vacant) => *vacant = holding,
                None => self.all.push(holding),
            }
            self.sought.push(index);
            index
        });
        self.all[index.0 as usize].waiters += 1;
        index
    }

    /// Takes a waiter away.
    #[inline]
    pub fn leave(&mut self, index: HoldingIndex) {
        let waiters = &mut self.all[index.0 as usize].waiters;
        *waiters = waiters.checked_sub(1).expect("only an update that waits for a lock stops waiting");
        self.list_if_idle(index);
    }

    #[inline]
    fn list_if_idle(&mut self, index: HoldingIndex) {
        let holding = &mut self.all[index.0 as usize];
        if holding.waiters == 0
            && holding.state == State::Held
            && !std::mem::replace(&mut holding.listed_idle, true)
        {
            self.idle.push(Reverse((holding.keep_until, index)));
        }
    }

    #[inline]
    pub fn is_held(&self, index: HoldingIndex) -> bool {
        matches!(self.all[index.0 as usize].state, State::Held)
    }

    #[inline]
    pub fn find_held(&self, place: Place) -> Option<HoldingIndex> {
        self.index.get(&place).copied().filter(|&index| self.is_held(index))
    }

    /// The copy of a slot whose lock is held.
    #[inline]
    pub fn slot(&self, index: HoldingIndex) -> &[u64] {
        &self.all[index.0 as usize].slot
    }

    /// A held record's number in `changes`, which are those of `batch`, and the copy of its slot.
    #[inline]
    pub fn change(
        &mut self,
        index: HoldingIndex,
        batch: BatchNumber,
        changes: &mut Changes,
    ) -> (u32, &mut [u64]) {
        let holding = &mut self.all[index.0 as usize];
        if holding.changed_in.0 != batch {
            holding.changed_in = (batch, changes.record(holding.place));
        }
        (holding.changed_in.1, &mut holding.slot)
    }

    /// Notes an update that committed under this lock. A lock is worth keeping if it is shared: by
    /// several commits, or with other records, which writers would otherwise lock piecemeal.
    #[inline]
    pub fn committed(&mut self, index: HoldingIndex, with_others: bool, now: Time) {
        let holding = &mut self.all[index.0 as usize];
        assert!(
            matches!(holding.state, State::Held),
            "an update committed under a lock that the combiner does not hold"
        );
        holding.commits = holding.commits.saturating_add(1);
        if with_others || holding.commits > 2 {
            holding.keep_until = now + LINGER;
        }
    }

    /// Adds a claim to a lock in the `count` with this number, and returns how many it had.
    #[inline]
    pub fn claim(&mut self, index: HoldingIndex, count: u64) -> u32 {
        let claims = &mut self.all[index.0 as usize].claims;
        let earlier = if claims.0 == count { claims.1 } else { 0 };
        *claims = (count, earlier + 1);
        earlier
    }

    /// Turns do not share a hold, so they are no reason to linger. The last writer of a crowd would never get the lock back.
    pub fn leave_after_turn(&mut self, index: HoldingIndex) {
        let holding = &mut self.all[index.0 as usize];
        (holding.commits, holding.keep_until) = (0, Time::ZERO);
        self.leave(index);
    }

    /// Takes a waiter away from a lock that is held. If that was the last, `batch` frees it without lingering.
    #[inline]
    pub fn leave_for_good(&mut self, index: HoldingIndex, batch: BatchNumber, changes: &mut Changes) {
        let holding = &mut self.all[index.0 as usize];
        if holding.waiters == 1 && !holding.listed_idle {
            holding.waiters = 0;
            self.free(index, batch, changes);
        } else {
            self.leave(index);
        }
    }

    #[inline]
    fn free(&mut self, index: HoldingIndex, batch: BatchNumber, changes: &mut Changes) {
        assert!(self.is_held(index), "the combiner frees only a lock that it holds");
        let (record, _) = self.change(index, batch, changes);
        changes.free_lock(record, Words::PRIMARY);
        self.all[index.0 as usize].state = State::Leaving;
        self.leaving.push_back((batch, index));
    }

    /// Has `batch` free the locks that nobody needs any more.
    pub fn let_go(&mut self, shared: &mut Shared, batch: BatchNumber, changes: &mut Changes) {
        let mut freed = 0;
        while freed < FREED_PER_BATCH
            && let Some(&Reverse((moment, index))) = self.idle.peek()
            && shared.is_due(moment)
        {
            self.idle.pop();
            let holding = &mut self.all[index.0 as usize];
            holding.listed_idle = false;
            if holding.waiters == 0 && holding.keep_until <= shared.now {
                self.free(index, batch, changes);
                freed += 1;
            }
            self.list_if_idle(index);
        }
    }

    pub fn poll_now(&mut self) {
        (self.next_poll, self.polls) = (Time::ZERO, 0);
    }

    /// The batches up to this one have freed their locks everywhere.
    pub fn forget_freed(&mut self, last_batch: BatchNumber) {
        while let Some((_, index)) = self.leaving.pop_front_if(|(batch, _)| *batch <= last_batch) {
            let holding = &mut self.all[index.0 as usize];
            assert_eq!(holding.state, State::Leaving, "a lock that is being freed is not used meanwhile");
            if holding.waiters == 0 {
                self.vacate(index);
            } else {
                holding.state = UNSEEN;
                holding.commits = 0;
                self.sought.push(index);
            }
        }
    }

    fn vacate(&mut self, index: HoldingIndex) {
        let holding = &mut self.all[index.0 as usize];
        holding.state = State::Vacant;
        holding.slot = Vec::new();
        self.index.remove(&holding.place);
        self.vacant.push(index);
    }

    pub fn forget_table(&mut self, table: TableId) {
        let gone: Vec<_> =
            self.index.iter().filter(|(place, _)| place.table == table).map(|(_, &index)| index).collect();
        gone.into_iter().for_each(|index| self.vacate(index));
        let remains = |index: &HoldingIndex| self.all[index.0 as usize].state != State::Vacant;
        self.sought.retain(remains);
        self.idle.retain(|Reverse((_, index))| remains(index));
        self.leaving.retain(|(_, index)| remains(index));
        // The round under way may name them, so its responses are not used.
        self.serial = None;
        self.follow_ups.clear();
        self.unanswered = 0;
    }

    /// The writers that are known to have kept a lock from it for so `long`. Where trips are slow, they may well have
    /// handed it over since it was last seen, so that time does not count.
    pub fn holders_waited_for(&self, long: Duration) -> Vec<Incarnation> {
        let stuck = |index: &HoldingIndex| match self.all[index.0 as usize].state {
            State::Sought { found, since: Some(since), until } if until.saturating_sub(since) >= long => {
                Some(found.holder())
            }
            _ => None,
        };
        self.sought.iter().filter_map(stuck).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Sends a round of CASes for the locks that are sought, unless one is under way.
    pub fn pursue(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        standing: &BTreeSet<Incarnation>,
        running: Duration,
    ) {
        while let Some((serial, position)) = self.serial.zip(self.follow_ups.pop()) {
            self.request(
                role,
                outbox,
                tags::tag(purpose::LOCK, serial, position),
                position,
                (standing, running),
            );
        }
        if self.unanswered > 0 {
            return;
        }
        self.sought.retain(|index| matches!(self.all[index.0 as usize].state, State::Sought { .. }));
        if self.sought.is_empty() || !shared.is_due(self.next_round) {
            return;
        }
        let look_again = shared.is_due(self.next_poll);
        self.fanout.clear();
        self.swaps.clear();
        let (mut words, mut looked_at) = (0, 0);
        while words < ROUND_WORDS_MAX
            && let Some(&HoldingIndex(index)) = self.sought.get(looked_at)
        {
            looked_at += 1;
            let Holding { place, state: State::Sought { found, since, .. }, .. } =
                &mut self.all[index as usize]
            else {
                continue;
            };
            let swap = swap_for(*found, since, self.mine, (standing, running));
            // One that is marked already is only watched, and cannot have been handed over without a cut.
            let is_due = look_again || (swap.0 == *found && !self.failed);
            // One that was won, freed and sought again during the last round is listed twice, and a
            // second response would replace the copy of its slot with an older one.
            if is_due && self.swaps.insert(index, swap).is_none() {
                self.fanout.push(role.map.primary(place.shard), *place, place.offset, index);
                words += place.slot_words();
            }
        }
        // The next round begins with those that this one had no room for.
        self.sought.rotate_left(looked_at);
        if look_again {
            self.failed = false;
            self.next_poll = shared.now + POLL_INTERVAL * (1 << self.polls.min(DOUBLINGS_MAX));
            self.polls += 1;
        }
        let serial = *self.serial.insert(shared.serials.take(purpose::LOCK));
        self.unanswered = self.fanout.parts().len();
        self.next_round = super::pace::next_round(shared.now, role, self.unanswered);
        self.began = running;
        self.awaited.clear();
        self.awaited.extend(self.fanout.parts().iter().map(|part| part.member));
        self.tries.clear();
        self.tries.resize(self.unanswered, 0);
        for position in 0..self.unanswered {
            self.request(
                role,
                outbox,
                tags::tag(purpose::LOCK, serial, position),
                position,
                (standing, running),
            );
        }
    }

    /// Sends the CASes of one part of the round, for those of its locks that are still in it.
    fn request(&mut self, role: &Role, outbox: &mut Outbox, tag: Tag, position: usize, writers: Writers) {
        let part = &self.fanout.parts()[position];
        let (region, mut request) = (
            layout::table_region(part.place.table),
            outbox.request(role.peer(part.member), role.map.member_key(), tag),
        );
        for (index, offset) in part.items.iter().zip(&part.offsets) {
            if let (Some(swap), State::Sought { found, since, .. }) =
                (self.swaps.get_mut(index), &mut self.all[*index as usize].state)
            {
                *swap = swap_for(*found, since, self.mine, writers);
                request.compare_and_swap(region, swap.0.0, swap.1.0, [offset + LOCK_OFFSET]);
            }
        }
        let asked = part.items.iter().zip(&part.offsets).filter(|(index, _)| self.swaps.contains_key(index));
        request.read(region, part.slot_words, asked.map(|(_, &offset)| offset));
        self.tries[position] += 1;
    }

    /// Returns whether a lock was won.
    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) -> bool {
        if Some(label.serial) != self.serial {
            return false;
        }
        assert!(self.unanswered > 0, "a round of CASes got more responses than it made requests");
        self.unanswered -= 1;
        let member = self.fanout.parts()[label.part].member;
        self.awaited.retain(|&other| other != member);
        let Some(words) = words else {
            (self.failed, self.polls) = (true, 0);
            self.next_poll = self.next_poll.min(now + POLL_INTERVAL);
            return false;
        };
        let fanout = std::mem::take(&mut self.fanout);
        let part = &fanout.parts()[label.part];
        let asked = Vec::from_iter(part.items.iter().filter(|index| self.swaps.contains_key(index)));
        let (found, slots) = words.split_at(asked.len());
        let (mut won, mut has_unmarked) = (false, false);
        for ((&index, &found), slot) in asked.into_iter().zip(found).zip(slots.chunks_exact(part.slot_words))
        {
            let ((expected, new), holding) = (self.swaps[&index], &mut self.all[index as usize]);
            let now_holds = if Lock(found) == expected { new } else { Lock(found) };
            if now_holds == self.mine {
                holding.state = State::Held;
                holding.slot = slot.to_vec();
                won = true;
                self.list_if_idle(HoldingIndex(index));
            } else if let State::Sought { found, since, until } = &mut holding.state {
                *since = since.filter(|_| found.wanted() == now_holds.wanted());
                (*found, *until) = (now_holds, self.began);
            }
            if now_holds == self.mine || now_holds.is_wanted() {
                self.swaps.remove(&index);
            } else {
                has_unmarked = true;
            }
        }
        if has_unmarked && self.tries[label.part] < TRIES_PER_ROUND && !self.awaited.is_empty() {
            self.follow_ups.push(label.part);
            self.unanswered += 1;
        }
        self.fanout = fanout;
        won
    }
}
