//! P9: waits until the disks have all that has happened so far.

use crate::rpc::Rpc;
use crate::{Client, Error, Result};
use farline_protocol::model::reach::Origin;
use farline_protocol::wire::message::{Command, Request, Response};

impl Client {
    /// Waits until every change that any client had read, or had had acknowledged, when this call began is on the disks
    /// of three machines. Those changes then outlast a power cut, and the loss of any two disks.
    ///
    /// It usually takes a third of a second, and holds up no update. After a node is lost it waits for the rebuild, and with
    /// a bad disk until that is mended or drained. [`Error::TimedOut`] then says what it was waiting for.
    /// A cluster that keeps no redo log gives [`Error::Invalid`].
    pub fn sync(&mut self) -> Result<()> {
        self.sync_observing(|_| {})
    }

    /// As [`sync`](Self::sync), and it tells `observe` several times a second what it is waiting for.
    #[doc(hidden)]
    pub fn sync_observing(&mut self, mut observe: impl FnMut(&str)) -> Result<()> {
        let mut client = self.begin_call();
        let map = &client.description().map;
        let origin = Origin { cluster: map.cluster, history: map.history };
        let cut = match client.ask(None, &Request::Command(Command::NameCut)).map_err(Error::harmless)? {
            Response::Closed(cut) => cut,
            other => return Err(Error::unexpected(other)),
        };
        let mut holdup = None;
        loop {
            match (client.ask(None, &Request::AwaitDurable(origin, cut)).map_err(Error::harmless), holdup) {
                (Ok(Response::Done), _) => return Ok(()),
                (Ok(Response::NotDurable(reason)), _) => {
                    observe(&reason);
                    holdup = Some(reason);
                }
                (Ok(other), _) => return Err(Error::unexpected(other)),
                (Err(Error::TimedOut(_)), Some(reason)) => {
                    return Err(Error::TimedOut(format!("the changes are not durable yet: {reason}")));
                }
                (Err(error), _) => return Err(error),
            }
        }
    }
}
