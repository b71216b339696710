//! A record that may need another trip, and what that has to fetch.

use super::trip::Fetch;
use crate::model::ids::{CutNumber, MemberIndex};
use crate::model::table::Place;
use farline_verbs::rules::Rule;

#[derive(Clone, Copy, Debug)]
pub struct Unsettled {
    pub place: Place,
    /// C7: a version chain stays on one replica.
    pub member: MemberIndex,
    /// Its index in the round's buffer.
    pub index: u32,
    pub seen: Seen,
}

/// What came of a record when it was last fetched.
#[derive(Clone, Copy, Debug)]
pub enum Seen {
    /// Its replica lagged, or was late.
    Nothing,
    Torn,
    /// Its chain ended too soon, and it has been given another replica.
    NoWayBack,
    Version {
        stamp: u64,
        links: Option<u64>,
    },
}

impl Unsettled {
    /// What it needs, if the round's state is at most `state`.
    pub fn need(&self, state: CutNumber) -> Option<Fetch> {
        match self.seen {
            Seen::Nothing => Some(Fetch::Elsewhere),
            Seen::Torn | Seen::NoWayBack => Some(Fetch::Again),
            Seen::Version { stamp, .. } if stamp <= state.0 || !Rule::R6.holds() => None,
            Seen::Version { links: None, .. } => Some(Fetch::Again),
            Seen::Version { links: Some(_), .. } => Some(Fetch::Back),
        }
    }
}
