//! Keeps a child that a callback has forked from going on with its parent's call, on its parent's sockets.

use crate::{Error, Result};

/// The process in which a call began.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Process(u32);

impl Process {
    pub fn this() -> Process {
        Process(std::process::id())
    }

    pub fn refuse_child(self) -> Result<()> {
        if std::process::id() == self.0 {
            return Ok(());
        }
        Err(Error::Invalid(format!(
            "this call belongs to process {}, which has forked in the middle of it",
            self.0
        )))
    }
}
