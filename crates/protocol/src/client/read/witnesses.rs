//! Which witnesses a round of the latest state has yet to hear.
//!
//! C3, E9: it needs the sequencer and any two others. A newer epoch has sealed one of any three, so a minority that is cut
//! off cannot serve an old state.

use crate::map::{COPIES, Map};
use crate::model::ids::MemberIndex;
use farline_verbs::rules::Rule;
use smallvec::SmallVec;

/// The default needs nobody.
#[derive(Debug, Default)]
pub struct Witnesses {
    /// The sequencer, until it has answered.
    sequencer: Option<MemberIndex>,
    /// The others that have neither answered nor failed, and how many of them must answer.
    others: SmallVec<[MemberIndex; 4]>,
    needed: usize,
}

impl Witnesses {
    pub fn of(map: &Map) -> Witnesses {
        let is_other = |member: &MemberIndex| *member != map.sequencer() && Rule::C3.holds();
        let others = SmallVec::from_iter(map.witnesses().iter().copied().filter(is_other));
        let spare = others.len().saturating_sub(COPIES - 1);
        let needed = others.len() - spare - usize::from(spare > 0 && !Rule::E9.holds());
        Witnesses { sequencer: Some(map.sequencer()), others, needed }
    }

    /// Those that are to be asked.
    pub fn unheard(&self) -> impl Iterator<Item = MemberIndex> {
        self.sequencer.into_iter().chain(self.others.iter().copied())
    }

    pub fn are_awaited(&self) -> bool {
        self.sequencer.is_some() || self.needed > 0
    }

    pub fn cannot_spare(&self, member: MemberIndex) -> bool {
        self.sequencer == Some(member) || (self.others.contains(&member) && self.others.len() <= self.needed)
    }

    /// Takes an answer to a request that the round has made under the epoch's key.
    pub fn hear(&mut self, member: MemberIndex) {
        self.sequencer.take_if(|sequencer| *sequencer == member);
        if self.others.contains(&member) {
            self.needed = self.needed.saturating_sub(1);
            self.go_without(member);
        }
    }

    pub fn go_without(&mut self, member: MemberIndex) {
        self.others.retain(|other| *other != member);
    }
}
