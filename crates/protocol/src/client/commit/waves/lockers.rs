//! Which two of a record's three lock words a writer asks for first. No promise depends on it.
//!
//! Rivals that ask for the same two meet at once, and leave nothing to give back. So all leave the last one out, unless another's
//! member is late just now. If writers also avoided those that had been, they would seldom agree, and the words that losers had
//! won in vain would keep a hot record from all of them (journal/waits-in-the-client.md).

use crate::client::context::View;
use crate::model::ids::MemberIndex;
use crate::model::slot::Words;

#[derive(Debug, Default)]
pub struct Lockers {
    /// By member: its requests that are late, and still unanswered.
    owed: Vec<u32>,
    objections: Vec<u8>,
}

impl Lockers {
    pub fn note_late(&mut self, member: MemberIndex) {
        self.owed[member.index()] += 1;
    }

    /// One of those has been answered.
    pub fn note_return(&mut self, member: MemberIndex) {
        self.owed[member.index()] -= 1;
    }

    /// To be called for each wave, where a lock may be two words.
    pub fn weigh(&mut self, view: &View) {
        let map = view.map();
        self.owed.resize(map.members.len(), 0);
        self.objections.clear();
        self.objections.extend(self.owed.iter().map(|&owed| if owed > 0 { u8::MAX } else { 0 }));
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
