//! Which two of a record's three lock words a writer asks for first. No promise depends on it.
//!
//! Rivals that ask for the same two meet at once, and leave nothing to give back. So all leave the last one out, unless
//! something speaks against another.

use crate::Time;
use crate::client::commit::policy::LATENESS_MEMORY;
use crate::client::context::View;
use crate::model::ids::MemberIndex;
use crate::model::slot::Words;

#[derive(Clone, Copy, Debug, Default)]
struct Conduct {
    /// Its requests that are late, and still unanswered.
    owed: u32,
    /// Until when it counts against the member that one was.
    remembered_until: Time,
}

#[derive(Debug, Default)]
pub struct Lockers {
    /// Both by member.
    conduct: Vec<Conduct>,
    objections: Vec<u32>,
}

impl Lockers {
    pub fn note_late(&mut self, member: MemberIndex) {
        self.conduct[member.index()].owed += 1;
    }

    /// One of those has been answered.
    pub fn note_return(&mut self, member: MemberIndex, now: Time) {
        let conduct = &mut self.conduct[member.index()];
        (conduct.owed, conduct.remembered_until) = (conduct.owed - 1, now + LATENESS_MEMORY);
    }

    /// To be called for each wave, where a lock may be two words.
    pub fn weigh(&mut self, now: Time, view: &View) {
        let map = view.map();
        self.conduct.resize(map.members.len(), Conduct::default());
        let objection = |it: &Conduct| match it.owed {
            0 => 2 * it.remembered_until.saturating_sub(now).as_millis() as u32,
            _ => u32::MAX,
        };
        self.objections.clear();
        self.objections.extend(self.conduct.iter().map(objection));
        // Every read and every cut of a large cluster waits for its witnesses.
        for witness in map.witnesses().iter().filter(|_| view.is_large) {
            self.objections[witness.index()] |= 1;
        }
    }

    /// The words to ask for first, of those at `lockers`.
    #[inline]
    pub fn choose(&self, lockers: &[MemberIndex]) -> Words {
        let &[first, second, third] = lockers else { return Words::PRIMARY };
        let [first, second, third] = [first, second, third].map(|it| self.objections[it.index()]);
        let left_out = if third >= first.max(second) { 2 } else { usize::from(second >= first) };
        Words::first(3).without(Words::at(left_out))
    }
}
