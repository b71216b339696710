//! A worker's end of its pipe to one steward, and how much it may entrust to that.

use crate::wire::steward::Mail;

/// Which of its operations a worker may entrust.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Leave {
    /// None. It also stops waiting for those that it has entrusted.
    #[default]
    None,
    /// Those that would otherwise go to many members, in small pieces.
    WhereItGains,
    /// All that a steward can take.
    All,
}

/// What an engine and the owner of the socket tell each other.
#[derive(Debug, Default)]
pub struct Pipe {
    /// The owner sets this.
    pub leave: Leave,
    /// The engine sets this when it would have used a pipe that is not open.
    pub is_wanted: bool,
    /// The owner takes this after each turn.
    pub mail: Mail,
    pub(super) is_open: bool,
}

impl Pipe {
    /// Whether something that is worth entrusting can be.
    pub(super) fn takes(&mut self) -> bool {
        self.is_wanted |= !self.is_open && self.leave != Leave::None;
        self.is_open && self.leave != Leave::None
    }
}
