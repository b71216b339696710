//! Asks the register where the nodes are, on a thread of its own, so that a slow register holds nothing up.

use farline_config::{ClusterName, Register};
use farline_protocol::map::Registered;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

/// What the register said.
pub(crate) enum Found {
    /// A map has opened, and these are its members.
    Members(Vec<SocketAddr>),
    /// None has, and so many nodes wait for the first.
    Founders(usize),
    /// It holds something else than a map of this version, as this explains.
    Garbage(String),
    /// It could not be read, for this reason.
    Unreadable(String),
}

/// Its thread ends once it has been dropped.
pub(crate) struct Lookup {
    requests: SyncSender<()>,
    answers: Receiver<Found>,
}

impl Lookup {
    pub fn start(name: &ClusterName) -> std::io::Result<Lookup> {
        let ((requests, asked), (answer, answers)) = (sync_channel(1), sync_channel(1));
        let name = name.clone();
        std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let mut register = name.register();
            while answer.send(find(&name, &mut register)).is_ok() && asked.recv().is_ok() {}
        })?;
        Ok(Lookup { requests, answers })
    }

    /// The answer, if it comes within `wait`.
    pub fn answer(&self, wait: Duration) -> Option<Found> {
        self.answers.recv_timeout(wait).ok()
    }

    /// Asks again, after an answer.
    pub fn repeat(&self) {
        self.requests.send(()).expect("the thread runs as long as the lookup");
    }
}

fn find(name: &ClusterName, register: &mut Register) -> Found {
    match register.read().map(|held| held.map(|(_, bytes)| Registered::from_stored(&bytes))) {
        Ok(Some(Ok(registered))) if registered.opened.is_some() => {
            name.remember_addresses(&registered.addresses());
            Found::Members(registered.addresses())
        }
        Ok(Some(Ok(registered))) => Found::Founders(registered.founders.len()),
        Ok(None) => Found::Founders(0),
        Ok(Some(Err(error))) => Found::Garbage(error.to_string()),
        Err(error) => Found::Unreadable(error.to_string()),
    }
}
