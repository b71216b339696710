//! Counts the packets that TCP has had to send again, and to whom, for all the connections of this machine.
//!
//! Only the sender knows of a lost packet, so a machine that loses what it receives shows in the others' counts. A thread
//! asks the kernel once a second, as `ss -ti` does, since that walks a table which may be long.

use farline_protocol::model::activity::{Packets, RecentPackets};
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use zerocopy::IntoBytes;

const INTERVAL: Duration = Duration::from_secs(1);
/// So many looks are recent.
const RECENT_LOOKS: usize = 5;
const PEERS_LISTED_MAX: usize = 8;

/// These are in linux/netlink.h, linux/inet_diag.h and linux/tcp.h, as are the offsets below.
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST_AND_DUMP: u16 = 0x301;
const INET_DIAG_INFO: u16 = 2;
const TCP_ESTABLISHED: u32 = 1;
const IPPROTO_TCP: u8 = 6;
const MESSAGE_HEADER_BYTES: usize = 16;
const SOCKET_BYTES: usize = 72;

/// One connection's packets with data. The counts wrap.
#[derive(Clone, Copy, Debug)]
struct Counts {
    peer: IpAddr,
    sent: u32,
    received: u32,
    resent: u32,
}

/// By the kernel's number for each connection.
type Look = HashMap<u64, Counts>;

#[derive(Default)]
pub struct PacketCounter(Arc<Mutex<Packets>>);

impl PacketCounter {
    /// For a node at this `address`. On loopback it counts nothing.
    pub fn start(address: IpAddr) -> io::Result<PacketCounter> {
        let counter = PacketCounter::default();
        if address.is_loopback() {
            return Ok(counter);
        }
        let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
        let packets = Arc::downgrade(&counter.0);
        std::thread::Builder::new().name("packets".into()).spawn(move || count(family, &packets))?;
        Ok(counter)
    }

    pub fn latest(&self) -> Packets {
        self.0.lock().expect("nobody panics with this lock").clone()
    }
}

fn count(family: AddressFamily, published: &Weak<Mutex<Packets>>) {
    let (mut tally, mut has_warned) = (Tally::default(), false);
    while let Some(published) = published.upgrade() {
        match look(family) {
            Ok(look) => *published.lock().expect("nobody panics with this lock") = tally.add(look),
            Err(_) if std::mem::replace(&mut has_warned, true) => {}
            Err(error) => tracing::info!(%error, "the kernel does not say which packets were sent again"),
        }
        std::thread::sleep(INTERVAL);
    }
}

#[derive(Default)]
struct Tally {
    last: Option<Look>,
    /// What each of the recent looks has added.
    recent: VecDeque<Vec<Counts>>,
    sent: u64,
    resent: u64,
}

impl Tally {
    fn add(&mut self, look: Look) -> Packets {
        let since = |last: Look| {
            let growth = |(number, &now): (&u64, &Counts)| {
                last.get(number).map_or(now, |before| Counts {
                    peer: now.peer,
                    sent: now.sent.wrapping_sub(before.sent),
                    received: now.received.wrapping_sub(before.received),
                    resent: now.resent.wrapping_sub(before.resent),
                })
            };
            Vec::from_iter(look.iter().filter(|it| !it.1.peer.is_loopback()).map(growth))
        };
        let added = self.last.take().map(since).unwrap_or_default();
        self.sent += added.iter().map(|it| u64::from(it.sent)).sum::<u64>();
        self.resent += added.iter().map(|it| u64::from(it.resent)).sum::<u64>();
        self.last = Some(look);
        self.recent.push_front(added);
        self.recent.truncate(RECENT_LOOKS);
        let (mut recent, mut by_peer) = (RecentPackets::default(), HashMap::<_, u64>::new());
        for counts in self.recent.iter().flatten() {
            recent.sent += u64::from(counts.sent);
            recent.received += u64::from(counts.received);
            recent.resent += u64::from(counts.resent);
            *by_peer.entry(counts.peer).or_default() += u64::from(counts.resent);
        }
        recent.resent_to.extend(by_peer.into_iter().filter(|it| it.1 > 0));
        recent.resent_to.sort_unstable_by_key(|&(peer, count)| (Reverse(count), peer));
        recent.resent_to.truncate(PEERS_LISTED_MAX);
        Packets { sent: self.sent, resent: self.resent, recent }
    }
}

fn bytes_at<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

/// The open connections that lead from one address to another.
fn look(family: AddressFamily) -> io::Result<Look> {
    let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let socket = rustix::net::socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol)?;
    let (mut look, mut room) = (Look::new(), vec![0; 64 << 10]);
    let mut request = [0u32; 18];
    request[0] = size_of_val(&request) as u32;
    request[1] = u32::from(SOCK_DIAG_BY_FAMILY) | u32::from(NLM_F_REQUEST_AND_DUMP) << 16;
    request[4] = u32::from_le_bytes([family.as_raw() as u8, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0]);
    request[5] = 1 << TCP_ESTABLISHED;
    rustix::net::send(&socket, request.as_bytes(), SendFlags::empty())?;
    loop {
        let bytes = rustix::net::recv(&socket, &mut room[..], RecvFlags::empty())?.0;
        let mut rest = &room[..bytes];
        while let Some(length) = bytes_at(rest, 0).map(u32::from_le_bytes) {
            let message = rest.split_off(..(length as usize).next_multiple_of(4));
            // Any other kind of message is the end, or an error.
            let is_socket = |it: &&[u8]| bytes_at(it, 4) == Some(SOCK_DIAG_BY_FAMILY.to_le_bytes());
            let Some(message) = message.filter(is_socket) else { return Ok(look) };
            look.extend(message.get(MESSAGE_HEADER_BYTES..).and_then(|it| parse(family, it)));
        }
    }
}

fn parse(family: AddressFamily, socket: &[u8]) -> Option<(u64, Counts)> {
    let address = |offset| match family {
        AddressFamily::INET => bytes_at::<4>(socket, offset).map(IpAddr::from),
        _ => bytes_at::<16>(socket, offset).map(|it| IpAddr::from(it).to_canonical()),
    };
    let peer = address(24).filter(|&peer| Some(peer) != address(8))?;
    let mut attributes = socket.get(SOCKET_BYTES..)?;
    while u16::from_le_bytes(bytes_at(attributes, 2)?) != INET_DIAG_INFO {
        let length = usize::from(u16::from_le_bytes(bytes_at(attributes, 0)?));
        attributes = attributes.get(length.max(4).next_multiple_of(4)..)?;
    }
    let [resent, received, sent] =
        [100, 152, 156].map(|it| bytes_at(attributes, 4 + it).map(u32::from_le_bytes));
    let counts = Counts { peer, sent: sent?, received: received?, resent: resent? };
    Some((u64::from_le_bytes(bytes_at(socket, 44)?), counts))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_outlast_their_connections_and_wraps_and_what_is_recent_fades() {
        let (mut tally, peer) = (Tally::default(), IpAddr::from([10, 0, 0, 1]));
        let counts = |sent, resent| Counts { peer, sent, received: 0, resent };
        assert_eq!(tally.add([(1, counts(u32::MAX, 70))].into()), Packets::default());
        let packets = tally.add([(1, counts(99, 71)), (2, counts(10, 2))].into());
        assert_eq!((packets.sent, packets.recent.resent_to), (110, vec![(peer, 3)]));
        let later = [(); RECENT_LOOKS].map(|()| tally.add(Look::new()));
        assert_eq!(later[RECENT_LOOKS - 1], Packets { sent: 110, resent: 3, ..Packets::default() });
    }
}
