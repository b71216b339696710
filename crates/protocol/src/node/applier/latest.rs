//! The latest cut of its epoch that a member holds. By R5, every active member has applied all the earlier ones.

use crate::model::ids::CutNumber;
use crate::model::metadata::Cut;

/// It has at most one of the two.
#[derive(Debug, Default)]
pub struct Latest {
    /// It is kept until the next one comes, since the epoch may end with it.
    pub applied: Option<Cut>,
    pub unapplied: Option<Cut>,
    /// C2: this cut can no longer be lost, and so is to be applied.
    committed: CutNumber,
}

impl Latest {
    pub fn cut(&self) -> Option<&Cut> {
        self.unapplied.as_ref().or(self.applied.as_ref())
    }

    /// Has this cut applied, if it holds that.
    pub fn commit(&mut self, number: CutNumber) {
        if self.cut().is_some_and(|cut| cut.number == number) {
            self.committed = number;
        }
    }

    pub fn is_to_be_applied(&self) -> bool {
        self.unapplied.as_ref().is_some_and(|cut| cut.number == self.committed)
    }
}
