//! Gives addresses the 16-bit numbers by which frames name them.
//!
//! Nodes come and go, so a process can meet more addresses than there are numbers. A new address then takes
//! the number that has gone unused for longest. Whoever holds a number loses it only by leaving it unused while
//! all 65,535 others are used, and each new map has its members' addresses looked up afresh.

use crate::Peer;
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// Where a peer listens, and whether its queue must not go through a relay.
pub type Destination = (SocketAddr, bool);

#[derive(Debug, Default)]
pub(crate) struct Peers {
    /// By number, each with the value of `uses` when it was last used.
    destinations: Vec<(Destination, u64)>,
    numbers: BTreeMap<Destination, Peer>,
    uses: u64,
    newly_numbered: Vec<Peer>,
}

impl Peers {
    pub fn number(&mut self, destination: Destination) -> Peer {
        let peer = self.numbers.get(&destination).copied().unwrap_or_else(|| self.add(destination));
        self.note_use(peer);
        peer
    }

    fn add(&mut self, destination: Destination) -> Peer {
        let peer =
            Peer(u16::try_from(self.destinations.len()).unwrap_or_else(|_| self.least_recently_used()));
        match self.destinations.get_mut(usize::from(peer.0)) {
            Some((former, _)) => _ = self.numbers.remove(&std::mem::replace(former, destination)),
            None => self.destinations.push((destination, 0)),
        }
        self.numbers.insert(destination, peer);
        self.newly_numbered.push(peer);
        peer
    }

    fn least_recently_used(&self) -> u16 {
        let last_use = |&number: &u16| self.destinations[usize::from(number)].1;
        (0..=u16::MAX).min_by_key(last_use).expect("the range is not empty")
    }

    #[inline]
    pub fn note_use(&mut self, peer: Peer) {
        self.uses += 1;
        if let Some((_, last_use)) = self.destinations.get_mut(usize::from(peer.0)) {
            *last_use = self.uses;
        }
    }

    pub fn destination(&self, peer: Peer) -> Destination {
        self.destinations[usize::from(peer.0)].0
    }

    pub fn take_newly_numbered(&mut self) -> impl Iterator<Item = (Peer, Destination)> {
        self.newly_numbered.drain(..).map(|peer| (peer, self.destinations[usize::from(peer.0)].0))
    }
}
