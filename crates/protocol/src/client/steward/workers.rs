//! What a steward keeps for each of its workers.

use crate::Time;
use crate::client::operation::Token;
use crate::model::ids::Incarnation;
use crate::wire::steward::{Mail, Row, ToWorker};
use std::collections::BTreeMap;

/// Numbers a steward's workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WorkerId(pub u32);

/// The token of a row in the steward's engine.
#[inline]
pub fn token_of(worker: WorkerId, parcel: u32, index: usize) -> Token {
    Token { serial: u64::from(parcel) << 32 | index as u64, tag: worker.0.into() }
}

/// The reverse.
#[inline]
pub fn row_of(token: Token) -> (WorkerId, Row) {
    (WorkerId(token.tag as u32), Row { parcel: (token.serial >> 32) as u32, index: token.serial as u16 })
}

/// A parcel of which some rows are in the engine.
#[derive(Debug, Default)]
pub struct InHand {
    pub left: usize,
    /// What it counts for against its worker's bound.
    pub words: usize,
    pub handed_over: Time,
    /// Whether its unsent updates have been taken out of the engine.
    pub is_withdrawn: bool,
}

#[derive(Debug, Default)]
pub struct Worker {
    pub mail: Mail,
    /// The heading of the last message there, if more may be added to its tail.
    open: Option<ToWorker>,
    pub parcels: BTreeMap<u32, InHand>,
    /// What those come to.
    pub words: usize,
    /// What has yet to be written to its pipe.
    pub unwritten_words: usize,
    pub is_gone: bool,
    /// S2: whether its mail tells of updates of the session on offer.
    pub has_vital_mail: bool,
    /// S3: it had not stopped before this with any of its updates.
    pub vouched: Time,
    /// The offer in its last status, and when that was sent.
    pub told: Option<(Option<Incarnation>, Time)>,
    /// Whether it has sent anything since. Otherwise statuses would fill the pipe of a worker that is paused.
    pub has_spoken: bool,
}

impl Worker {
    /// The tail of a message with this heading.
    #[inline]
    pub fn tail(&mut self, heading: ToWorker) -> &mut Mail {
        if self.mail.is_empty() || self.open.as_ref() != Some(&heading) {
            self.mail.push(&heading);
            self.open = Some(heading);
        }
        &mut self.mail
    }

    pub fn admit(&mut self, parcel: u32, in_hand: InHand) {
        self.words += in_hand.words;
        self.parcels.insert(parcel, in_hand);
    }

    /// Notes that one row of a parcel is over, and returns whether the parcel was still in hand.
    #[inline]
    pub fn count_off(&mut self, parcel: u32) -> bool {
        let Some(in_hand) = self.parcels.get_mut(&parcel) else { return false };
        in_hand.left -= 1;
        if in_hand.left == 0 {
            self.forget(parcel);
        }
        true
    }

    pub fn forget(&mut self, parcel: u32) -> bool {
        self.parcels.remove(&parcel).inspect(|in_hand| self.words -= in_hand.words).is_some()
    }

    /// S3: the moment from which the 2 s of one of its parcels count.
    pub fn counts_from(&self, in_hand: &InHand) -> Time {
        self.vouched.max(in_hand.handed_over)
    }
}

pub type Workers = BTreeMap<WorkerId, Worker>;
