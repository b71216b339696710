//! The offers that an agent has been made, and the *manifest* with which each says whom its ferry reaches.
//!
//! Every machine that waits makes offers, and most share the dead links of a node. So an agent keeps and takes offers by
//! where they lead, or those would crowd out the one that can help.

use super::budget::lifetime;
use crate::frame;
use crate::socket::read_some;
use crate::waker::lock;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Instant;
use zerocopy::IntoBytes;

/// The address that a node seeks is sent as text, padded to this length.
pub const DESTINATION_WORDS: usize = 10;
const OFFERS_MAX: usize = 8;
/// As many as a map has members.
const NAMES_MAX: usize = 1024;

/// What stands for an agent in a manifest.
fn name_of(agent: SocketAddr) -> u64 {
    let hash: [u64; 4] = zerocopy::transmute!(*blake3::hash(agent.to_string().as_bytes()).as_bytes());
    hash[0]
}

/// It follows the proof: a count, and so many names in rising order.
#[derive(Debug, Default)]
pub struct Manifest {
    words: Vec<u64>,
    arrived_bytes: usize,
}

impl Manifest {
    pub fn encode(agents: impl Iterator<Item = SocketAddr>) -> Vec<u64> {
        let mut names: Vec<_> = agents.take(NAMES_MAX).map(name_of).collect();
        names.sort_unstable();
        names.insert(0, names.len() as u64);
        names
    }

    /// Reads what has come of it, and says whether it is whole.
    pub fn receive(&mut self, stream: impl Read + Copy) -> io::Result<bool> {
        let count = self.words.first().filter(|_| self.arrived_bytes >= 8).map_or(0, |&count| count as usize);
        if count > NAMES_MAX {
            return Err(io::Error::other("a ferry names too many agents"));
        }
        self.words.resize(1 + count, 0);
        self.arrived_bytes += read_some(stream, &mut self.words.as_mut_bytes()[self.arrived_bytes..])?;
        Ok(self.arrived_bytes == 8 * self.words.len() && self.words[0] == count as u64)
    }

    fn names(&self) -> &[u64] {
        &self.words[1..]
    }

    fn has(&self, name: u64) -> bool {
        self.names().binary_search(&name).is_ok()
    }
}

#[derive(Debug)]
struct Offer {
    stream: TcpStream,
    manifest: Manifest,
    made: Instant,
}

impl Offer {
    fn stands(&self) -> bool {
        self.made.elapsed() < lifetime(self.manifest.names().len())
            && self.stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

/// The oldest comes first.
#[derive(Clone, Debug, Default)]
pub struct Offers(Arc<Mutex<Vec<Offer>>>);

impl Offers {
    /// If there are too many, the oldest goes that leads only where others do too.
    pub fn add(&self, stream: TcpStream, manifest: Manifest) {
        let mut offers = lock(&self.0);
        offers.retain(Offer::stands);
        offers.push(Offer { stream, manifest, made: Instant::now() });
        if offers.len() > OFFERS_MAX {
            let is_shared = |&name: &u64| offers.iter().filter(|it| it.manifest.has(name)).nth(1).is_some();
            let needless = offers.iter().position(|it| it.manifest.names().iter().all(is_shared));
            offers.remove(needless.unwrap_or(0));
        }
    }

    /// A connection that leads to `address`, if some ferry has lately reached that.
    pub fn take(&self, address: SocketAddr) -> Option<TcpStream> {
        let mut offers = Some(lock(&self.0)).filter(|offers| !offers.is_empty())?;
        let (name, destination) = (name_of(address), encode_destination(address));
        // A socket that has been sent so little takes these few bytes whole.
        let is_taken =
            |offer: &Offer| offer.stands() && (&offer.stream).write_all(destination.as_bytes()).is_ok();
        offers.extract_if(.., |offer| offer.manifest.has(name)).find(is_taken).map(|offer| offer.stream)
    }

    /// Any offer, as somebody on the network could take it.
    #[cfg(test)]
    pub fn seize(&self) -> Option<TcpStream> {
        lock(&self.0).extract_if(.., |offer| offer.stands()).next().map(|offer| offer.stream)
    }
}

pub fn encode_destination(address: SocketAddr) -> Vec<u64> {
    let mut words = frame::encode_text(&address.to_string());
    words.resize(DESTINATION_WORDS, 0);
    words
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::TcpListener;
    use std::time::Duration;

    #[test]
    fn offers_that_lead_elsewhere_neither_push_out_the_one_that_helps_nor_are_tried_before_it() {
        let (listener, offers) = (TcpListener::bind("127.0.0.1:0").unwrap(), Offers::default());
        let agent = |port| SocketAddr::from(([10, 0, 0, 1], port));
        let offer = |ports: &[u16]| {
            let mut ferry = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            ferry.write_all(Manifest::encode(ports.iter().copied().map(agent)).as_bytes()).unwrap();
            let (stream, mut manifest) = (listener.accept().unwrap().0, Manifest::default());
            while !manifest.receive(&stream).unwrap() {}
            stream.set_nonblocking(true).unwrap();
            offers.add(stream, manifest);
            // However slow this machine is, none expires.
            lock(&offers.0).iter_mut().for_each(|it| it.made += Duration::from_secs(3600));
            ferry
        };
        let crowd = || Vec::from_iter((0..2 * OFFERS_MAX).map(|_| offer(&[1, 2])));
        let (_before, mut helpful, _after) = (crowd(), offer(&[1, 2, 3]), crowd());
        assert_eq!(lock(&offers.0).len(), OFFERS_MAX);
        assert!(offers.take(agent(4)).is_none());
        assert!(offers.take(agent(3)).is_some());
        let mut destination = String::new();
        helpful.read_to_string(&mut destination).unwrap();
        assert!(destination.starts_with("10.0.0.1:3\0"));
    }
}
