//! The locks that the combiner holds or is after, with its copy of the slots behind them.
//!
//! E13: each word of a lock has its own `pursuit`. The combiner keeps what it wins, and has the lock with most of the words.
//! It frees words only in a batch, and all that it has of a record at once.

use super::directory::Directory;
use super::pace::{Allowance, SLICE};
use super::pursuit::{HoldingIndex, Pursuit, Reached, Word, Writers};
use crate::Time;
use crate::map::Map;
use crate::model::ids::{BatchNumber, Incarnation, MemberIndex, TableId};
use crate::model::slot::{self, Lock, Words};
use crate::model::table::Place;
use crate::node::context::{Role, Shared, purpose};
use crate::wire::inbox::Changes;
use crate::wire::tags::{self, Label};
use farline_verbs::{Outbox, prefetch_all};
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A lock that is being shared is kept for this long after its last commit.
const LINGER: Duration = Duration::from_millis(50);
/// The most locks that one batch frees, beside its updates.
pub const FREED_PER_BATCH: usize = 1 << 14;
/// The most of their slots that the requests to all members fetch at a time. Probes and cuts wait behind that, on the links and
/// on the node's thread.
const ASKED_WORDS_MAX: usize = 1 << 16;
/// But each member may be asked for so much.
const REQUEST_WORDS_MIN: usize = 1 << 12;
/// A vacant holding keeps the room for a slot of up to this size.
const KEPT_SLOT_WORDS_MAX: usize = 16;

#[derive(Debug)]
struct Holding {
    place: Place,
    /// The words that it has, and those that are in a pursuit: sought, or being freed. With neither it is vacant.
    won: Words,
    pursued: Words,
    /// Whether those that it has make a lock.
    is_held: bool,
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

impl Holding {
    /// Whether the words that it lacks are worth having. The third word of a lock that is held tells writers where to go.
    fn is_needed(&self) -> bool {
        self.waiters > 0 || self.is_held
    }
}

/// The holdings, which the pursuits name by their indexes.
#[derive(Debug, Default)]
struct List {
    directory: Directory,
    all: Vec<Holding>,
    vacant: Vec<HoldingIndex>,
    /// With some word, and with no waiter when they were listed; by what `keep_until` was then.
    idle: BinaryHeap<Reverse<(Time, HoldingIndex)>>,
}

impl List {
    /// The holdings of a large update are scattered, and only misses of the cache that are close together overlap.
    #[inline]
    fn prefetch(&self, indexes: impl Iterator<Item = HoldingIndex>) {
        indexes.for_each(|index| prefetch_all(&self.all[index.0 as usize..][..1]));
    }

    #[inline]
    fn prefetch_with_slots(&self, indexes: impl Iterator<Item = HoldingIndex> + Clone) {
        self.prefetch(indexes.clone());
        let slots = indexes.map(|index| &self.all[index.0 as usize].slot);
        slots.for_each(|slot| prefetch_all(&slot[..slot.len().min(KEPT_SLOT_WORDS_MAX)]));
    }

    #[inline]
    fn find(&self, place: Place) -> Option<HoldingIndex> {
        self.directory.find(place, |index| self.all[index.0 as usize].place)
    }

    #[inline]
    fn find_or_add(&mut self, place: Place) -> HoldingIndex {
        self.find(place).unwrap_or_else(|| {
            let holding = Holding {
                place,
                won: Words::NONE,
                pursued: Words::NONE,
                is_held: false,
                slot: Vec::new(),
                waiters: 0,
                commits: 0,
                changed_in: (BatchNumber(0), 0),
                keep_until: Time::ZERO,
                listed_idle: false,
                claims: (0, 0),
            };
            let index = self.vacant.pop().unwrap_or(HoldingIndex(self.all.len() as u32));
            match self.all.get_mut(index.0 as usize) {
                Some(vacant) => {
                    assert_eq!(
                        vacant.won | vacant.pursued,
                        Words::NONE,
                        "two records would share one holding"
                    );
                    *vacant = Holding { slot: std::mem::take(&mut vacant.slot), ..holding };
                }
                None => self.all.push(holding),
            }
            self.directory.add(place, index);
            index
        })
    }

    #[inline]
    fn list_if_idle(&mut self, index: HoldingIndex) {
        let holding = &mut self.all[index.0 as usize];
        if holding.waiters == 0
            && holding.won != Words::NONE
            && !std::mem::replace(&mut holding.listed_idle, true)
        {
            self.idle.push(Reverse((holding.keep_until, index)));
        }
    }

    /// For a word that is being pursued, and bears no mark of the combiner's. Unless it is needed, that ends here.
    #[inline]
    fn goes_on_after(&mut self, Word { holding: index, rank, .. }: Word) -> bool {
        let holding = &mut self.all[index.0 as usize];
        if holding.is_needed() {
            return true;
        }
        holding.pursued = holding.pursued.without(Words::at(rank.into()));
        if holding.won | holding.pursued == Words::NONE {
            self.vacate(index);
        }
        false
    }

    fn vacate(&mut self, index: HoldingIndex) {
        let holding = &mut self.all[index.0 as usize];
        (holding.won, holding.pursued) = Default::default();
        if holding.slot.capacity() > KEPT_SLOT_WORDS_MAX {
            holding.slot = Vec::new();
        }
        self.directory.remove(holding.place, index);
        self.vacant.push(index);
    }

    /// Takes a word with the copy behind it, and returns whether that has made the lock.
    #[inline]
    fn win(&mut self, Word { holding: index, rank, .. }: Word, copy: &[u64], lockers: usize) -> bool {
        let (holding, word) = (&mut self.all[index.0 as usize], Words::at(rank.into()));
        // Once it has the lock, its own copy has changes that no replica has.
        if holding.won == Words::NONE || !holding.is_held && slot::supersedes(copy, &holding.slot) {
            copy.clone_into(&mut holding.slot);
        }
        (holding.won, holding.pursued) = (holding.won | word, holding.pursued.without(word));
        let was_held = std::mem::replace(&mut holding.is_held, holding.won.make_a_lock(lockers));
        let is_new = holding.is_held && !was_held;
        self.list_if_idle(index);
        is_new
    }
}

#[derive(Debug)]
pub struct Holdings {
    mine: Lock,
    map: Arc<Map>,
    list: List,
    /// By member, each with whether it is in `busy`.
    pursuits: Vec<(Pursuit, bool)>,
    /// The members whose pursuits may have something to do. The one that has waited longest for a request comes first.
    busy: VecDeque<MemberIndex>,
    allowance: Allowance,
    request_words_max: usize,
}

impl Holdings {
    pub fn new(combiner: Incarnation, role: &Role) -> Holdings {
        Holdings {
            mine: Lock::combiner(combiner),
            map: Arc::clone(&role.map),
            list: List::default(),
            pursuits: role.map.indexes().map(|_| Default::default()).collect(),
            busy: VecDeque::new(),
            allowance: Allowance::new(role),
            request_words_max: (ASKED_WORDS_MAX / role.map.active().count()).max(REQUEST_WORDS_MIN),
        }
    }

    /// Has something done about each of a record's `words`, in the pursuit of its member.
    #[inline]
    fn pursue_each(&mut self, index: HoldingIndex, words: Words, act: impl Fn(&mut Pursuit, Word)) {
        let Holding { place, ref mut pursued, .. } = self.list.all[index.0 as usize];
        for rank in words.ranks() {
            let member = self.map.lockers(place.shard)[rank];
            let (pursuit, is_busy) = &mut self.pursuits[member.index()];
            *pursued |= Words::at(rank);
            act(pursuit, Word { holding: index, rank: rank as u8, place });
            self.busy.extend((!std::mem::replace(is_busy, true)).then_some(member));
        }
    }

    /// Ahead of many calls that name these.
    #[inline]
    pub fn prefetch(&self, indexes: impl Iterator<Item = HoldingIndex>) {
        self.list.prefetch(indexes);
    }

    /// The same, with their slots.
    #[inline]
    pub fn prefetch_with_slots(&self, indexes: impl Iterator<Item = HoldingIndex> + Clone) {
        self.list.prefetch_with_slots(indexes);
    }

    /// Ahead of a call of [`want`](Self::want) for each of these.
    pub fn prefetch_to_want(&self, places: impl ExactSizeIterator<Item = Place>) {
        self.list.prefetch(self.list.vacant.iter().rev().take(places.len()).copied());
        places.for_each(|place| self.list.directory.prefetch(place));
    }

    /// Adds a waiter for a record's lock.
    #[inline]
    pub fn want(&mut self, place: Place) -> HoldingIndex {
        let index = self.list.find_or_add(place);
        let holding = &mut self.list.all[index.0 as usize];
        holding.waiters += 1;
        if holding.waiters == 1 {
            let lacking =
                Words::first(self.map.lockers(place.shard).len()).without(holding.won | holding.pursued);
            self.pursue_each(index, lacking, Pursuit::seek);
        }
        index
    }

    /// Takes a waiter away.
    #[inline]
    pub fn leave(&mut self, index: HoldingIndex) {
        let waiters = &mut self.list.all[index.0 as usize].waiters;
        *waiters = waiters.checked_sub(1).expect("only an update that waits for a lock stops waiting");
        self.list.list_if_idle(index);
    }

    #[inline]
    pub fn is_held(&self, index: HoldingIndex) -> bool {
        self.list.all[index.0 as usize].is_held
    }

    #[inline]
    pub fn find_held(&self, place: Place) -> Option<HoldingIndex> {
        self.list.find(place).filter(|&index| self.is_held(index))
    }

    /// The copy of a slot whose lock is held.
    #[inline]
    pub fn slot(&self, index: HoldingIndex) -> &[u64] {
        &self.list.all[index.0 as usize].slot
    }

    /// A held record's number in `changes`, which are those of `batch`, and the copy of its slot.
    #[inline]
    pub fn change(
        &mut self,
        index: HoldingIndex,
        batch: BatchNumber,
        changes: &mut Changes,
    ) -> (u32, &mut [u64]) {
        let holding = &mut self.list.all[index.0 as usize];
        if holding.changed_in.0 != batch {
            holding.changed_in = (batch, changes.record(holding.place));
        }
        (holding.changed_in.1, &mut holding.slot)
    }

    /// Notes an update that committed under this lock. A lock is worth keeping if it is shared: by
    /// several commits, or with other records, which writers would otherwise lock piecemeal.
    #[inline]
    pub fn committed(&mut self, index: HoldingIndex, with_others: bool, now: Time) {
        let holding = &mut self.list.all[index.0 as usize];
        assert!(holding.is_held, "an update committed under a lock that the combiner does not hold");
        holding.commits = holding.commits.saturating_add(1);
        if with_others || holding.commits > 2 {
            holding.keep_until = now + LINGER;
        }
    }

    /// Adds a claim to a lock in the `count` with this number, and returns how many it had.
    #[inline]
    pub fn claim(&mut self, index: HoldingIndex, count: u64) -> u32 {
        let claims = &mut self.list.all[index.0 as usize].claims;
        let earlier = if claims.0 == count { claims.1 } else { 0 };
        *claims = (count, earlier + 1);
        earlier
    }

    /// Turns do not share a hold, so they are no reason to linger. The last writer of a crowd would never get the lock back.
    pub fn leave_after_turn(&mut self, index: HoldingIndex) {
        let holding = &mut self.list.all[index.0 as usize];
        (holding.commits, holding.keep_until) = (0, Time::ZERO);
        self.leave(index);
    }

    /// Takes a waiter away from a lock that is held. If that was the last, `batch` frees it without lingering.
    #[inline]
    pub fn leave_for_good(&mut self, index: HoldingIndex, batch: BatchNumber, changes: &mut Changes) {
        let holding = &mut self.list.all[index.0 as usize];
        if holding.waiters == 1 && !holding.listed_idle {
            holding.waiters = 0;
            self.free(index, batch, changes);
        } else {
            self.leave(index);
        }
    }

    #[inline]
    fn free(&mut self, index: HoldingIndex, batch: BatchNumber, changes: &mut Changes) {
        let (record, _) = self.change(index, batch, changes);
        let holding = &mut self.list.all[index.0 as usize];
        let words = std::mem::take(&mut holding.won);
        assert_ne!(words, Words::NONE, "the combiner frees only words that it has");
        (holding.is_held, holding.commits) = (false, 0);
        changes.free_lock(record, words);
        self.pursue_each(index, words, |pursuit, word| pursuit.leave(word, batch));
    }

    /// Has `batch` free the words that nobody needs any more.
    pub fn let_go(&mut self, shared: &mut Shared, batch: BatchNumber, changes: &mut Changes) {
        let mut freed = 0;
        while freed < FREED_PER_BATCH
            && let Some(&Reverse((moment, index))) = self.list.idle.peek()
            && shared.is_due(moment)
        {
            self.list.idle.pop();
            let holding = &mut self.list.all[index.0 as usize];
            holding.listed_idle = false;
            if holding.waiters == 0 && holding.keep_until <= shared.now {
                self.free(index, batch, changes);
                freed += 1;
            }
            self.list.list_if_idle(index);
        }
    }

    pub fn forget_table(&mut self, table: TableId) {
        let List { all, idle, .. } = &mut self.list;
        idle.retain(|Reverse((_, index))| all[index.0 as usize].place.table != table);
        let is_gone = |it: &Holding| it.place.table == table && it.won | it.pursued != Words::NONE;
        let gone = Vec::from_iter((0..).zip(&*all).filter(|it| is_gone(it.1)).map(|it| HoldingIndex(it.0)));
        gone.into_iter().for_each(|index| self.list.vacate(index));
        self.pursuits.iter_mut().for_each(|(pursuit, _)| pursuit.forget_table(table));
    }

    /// The writers that are known to have kept a word for so `long`, of a lock for which an update waits.
    pub fn holders_waited_for(&self, long: Duration) -> Vec<Incarnation> {
        let kept = self.busy.iter().flat_map(|member| self.pursuits[member.index()].0.kept_for(long));
        let is_awaited = |holding: &Holding| holding.waiters > 0 && !holding.is_held;
        let holders = kept.filter(|(index, _)| is_awaited(&self.list.all[index.0 as usize])).map(|it| it.1);
        holders.collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// Sends CASes for the words that are sought, to each member that has none under way. `reached` says how far one has come.
    pub fn pursue(
        &mut self,
        shared: &mut Shared,
        role: &Role,
        outbox: &mut Outbox,
        writers: Writers,
        reached: impl Fn(MemberIndex) -> Reached,
    ) {
        let (mut asked, mut forgotten) = (Vec::new(), 0);
        self.busy.retain(|&member| {
            let (pursuit, is_busy) = &mut self.pursuits[member.index()];
            pursuit.note(reached(member));
            for word in pursuit.freed().take(SLICE - forgotten) {
                self.list.prefetch([word.holding].into_iter());
                self.list.directory.prefetch(word.place);
            }
            while forgotten < SLICE
                && let Some(word) = pursuit.next_freed()
            {
                forgotten += 1;
                if self.list.goes_on_after(word) {
                    pursuit.seek(word);
                }
            }
            if pursuit.is_due(shared)
                && self.allowance.has_some(shared)
                && pursuit.choose(self.request_words_max, |word| self.list.goes_on_after(word))
            {
                self.allowance.take(shared.now);
                let serial = shared.serials.take(purpose::LOCK);
                let tag = tags::tag(purpose::LOCK, serial, member.index());
                let request = &mut outbox.request(role.peer(member), role.map.member_key(), tag);
                pursuit.ask(request, serial, self.mine, writers);
                asked.push(member);
                return false;
            }
            *is_busy = !pursuit.is_idle();
            *is_busy
        });
        self.busy.extend(asked);
        shared.wake = if forgotten == SLICE { shared.now } else { shared.wake };
    }

    /// Returns whether a lock was won.
    pub fn on_response(&mut self, now: Time, label: Label, words: Option<&[u64]>) -> bool {
        let mut has_won = false;
        // It may be of an earlier epoch, which had more members.
        let Some((pursuit, _)) = self.pursuits.get_mut(label.part) else { return false };
        self.list.prefetch_with_slots(pursuit.asked());
        pursuit.on_response((now, self.mine), label.serial, words, |word, copy| {
            has_won |= self.list.win(word, copy, self.map.lockers(word.place.shard).len());
        });
        has_won
    }
}
