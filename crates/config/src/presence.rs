//! Lets the kernel of a node's own machine say that the node has ended.
//!
//! From anywhere else that cannot be told: a paused node is silent, and a firewall refuses connections just as a closed
//! port does. So a node holds a socket that is named after it, and has no file. The kernel frees that name when the
//! process ends, and at no other time. Like an address, it belongs to one network namespace. So its absence says something
//! only where the node is known to have run, which its address does not show: that may be a forwarded port.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::net::{self, UnixDatagram};
use std::path::Path;

use crate::{ClusterName, Generation};

/// Machines that were started from one snapshot have the same boot id. So the first node on each leaves a random mark, in
/// the first of these places that takes it. If that is removed, later nodes only fail to show that earlier ones have ended.
/// A copy that was made with the machine's memory has the mark too, so each [`Generation`] has its own.
const MARKS: [&str; 2] = ["/dev/shm/.farline-mark", "/tmp/.farline-mark"];

/// Shows that a node runs, for as long as it is kept.
#[derive(Debug)]
pub struct Presence {
    _socket: UnixDatagram,
}

impl Presence {
    /// For the node with this id, which must not have told anybody of itself yet.
    pub fn show(node: u64) -> io::Result<Presence> {
        Ok(Presence { _socket: UnixDatagram::bind_addr(&socket_name(node)?)? })
    }

    /// Claims the address that a node advertises. Only one process in a network namespace can, whatever port it listens on.
    pub fn claim(address: SocketAddr) -> io::Result<Presence> {
        let name = format!("farline-address-{}-{}", address.ip().to_canonical(), address.port());
        Ok(Presence { _socket: UnixDatagram::bind_addr(&net::SocketAddr::from_abstract_name(name)?)? })
    }

    /// Whether the node with this id is running on this machine, in this network namespace.
    pub fn is_shown(node: u64) -> bool {
        knock(node).is_ok()
    }

    /// Stands for this network namespace in this boot of this machine, or is 0. A namespace's number is reused only
    /// after all its processes have ended.
    pub fn network() -> u64 {
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id");
        let generation = Generation::of_this_machine().ok().flatten();
        let suffix = generation.map_or(String::new(), |generation| format!("-{}", generation.number));
        let mark = MARKS.into_iter().find_map(|path| mark(Path::new(&format!("{path}{suffix}"))));
        let namespace = std::fs::metadata("/proc/thread-self/ns/net");
        let (Ok(boot), Some(mark), Ok(namespace)) = (boot, mark, namespace) else { return 0 };
        u64::from(crc32fast::hash(&[boot, mark].concat())) << 32 | u64::from(namespace.ino() as u32)
    }
}

impl ClusterName {
    /// Whether the node with this id, address and [`Presence::network`] ran on this machine, and no longer does.
    pub fn has_ended_here(&self, node: u64, address: SocketAddr, network: u64) -> bool {
        // A copy of a machine that has run a node has the same network, so the address must agree too.
        let ran_here = network != 0 && network == Presence::network() && self.is_this_machine(address);
        ran_here && knock(node).is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused)
    }

    /// Every machine has the loopback addresses. They mean this one only if the store is known by them too.
    fn is_this_machine(&self, address: SocketAddr) -> bool {
        if !address.ip().is_loopback() {
            return source_for(address).is_ok_and(|source| source == address.ip());
        }
        let is_loopback = |endpoint: &String| {
            endpoint.to_socket_addrs().is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
        };
        matches!(self, Self::Etcd { endpoints, .. } if endpoints.iter().all(is_loopback))
    }
}

/// It is a link that leads nowhere, since that is made in one step, by one process only, and every user can read it.
fn mark(path: &Path) -> Option<Vec<u8>> {
    _ = symlink(format!("{:016x}", getrandom::u64().ok()?), path);
    Some(path.read_link().ok()?.into_os_string().into_encoded_bytes())
}

fn knock(node: u64) -> io::Result<()> {
    UnixDatagram::unbound()?.connect_addr(&socket_name(node)?)
}

fn socket_name(node: u64) -> io::Result<net::SocketAddr> {
    net::SocketAddr::from_abstract_name(format!("farline-node-{node:016x}"))
}

/// Where a packet to `address` would leave from. None is sent.
fn source_for(address: SocketAddr) -> io::Result<IpAddr> {
    let socket = UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" })?;
    socket.connect(address)?;
    Ok(socket.local_addr()?.ip())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_ended(store: &str, node: u64, address: &str) -> bool {
        store.parse::<ClusterName>().unwrap().has_ended_here(
            node,
            address.parse().unwrap(),
            Presence::network(),
        )
    }

    #[test]
    fn only_its_own_machine_can_tell_that_a_node_has_ended() {
        let node = getrandom::u64().unwrap();
        let presence = Presence::show(node).unwrap();
        assert!(!has_ended("etcd://127.0.0.1:1/lab", node, "127.0.0.1:7400"));
        drop(presence);
        assert!(has_ended("etcd://127.0.0.1:1/lab", node, "127.0.0.1:7400"));
        assert!(!has_ended("etcd://127.0.0.1:1/lab", node, "203.0.113.77:7400"));
        assert!(!has_ended("etcd://203.0.113.77:1/lab", node, "127.0.0.1:7400"));
    }
}
