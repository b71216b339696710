//! P9: waits until the disks have all that has happened so far.

use crate::rpc::Rpc;
use crate::{Client, Error, Result};
use farline_protocol::model::durability::{Durability, TroubledDisk};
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
        self.sync_while(|_, reason| {
            observe(reason);
            true
        })
    }

    /// As [`sync`](Self::sync), but it does not wait for nodes that keep no redo log, whether those are all or some.
    #[doc(hidden)]
    pub fn sync_if_logged(&mut self) -> Result<()> {
        let is_in_vain = |logs: Durability| {
            logs.holdup.is_some()
                && logs.troubled_disks.iter().any(|it| it.reason == TroubledDisk::KEEPS_NO_LOG)
        };
        match self.sync_while(|client, _| !client.durability().is_some_and(is_in_vain)) {
            Err(Error::Invalid(_)) => Ok(()),
            other => other,
        }
    }

    /// What the sequencer says of the logs, if it answers and there are any.
    #[doc(hidden)]
    pub fn durability(&mut self) -> Option<Durability> {
        let map = &self.description().map;
        let sequencer = [(map.members[map.sequencer().index()].address, Request::Report)];
        let Ok(Response::Reported(report)) = self.ask_each(sequencer).remove(0) else { return None };
        report.durability.map(|it| *it)
    }

    fn sync_while(&mut self, mut goes_on: impl FnMut(&mut Client, &str) -> bool) -> Result<()> {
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
                (Ok(Response::NotDurable(reason)), _) => match goes_on(&mut client, &reason) {
                    true => holdup = Some(reason),
                    false => return Ok(()),
                },
                (Ok(other), _) => return Err(Error::unexpected(other)),
                (Err(Error::TimedOut(_)), Some(reason)) => {
                    return Err(Error::TimedOut(format!("the changes are not durable yet: {reason}")));
                }
                (Err(error), _) => return Err(error),
            }
        }
    }
}
