//! Lets a client hear from the node on its machine before it knows any address.
//!
//! The node holds a socket that is named after the cluster, and has no file. Anybody on the machine could take that name
//! or call it, so each message proves the secret.

use std::io::{self, ErrorKind, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::Duration;

use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use zerocopy::IntoBytes;

use crate::{ClusterName, Mark};

/// How long a node waits for a visitor to speak or to listen. Others wait meanwhile.
const VISITOR_PATIENCE: Duration = Duration::from_millis(100);
const MESSAGE_WORDS_MAX: u64 = 1 << 17;

/// Where the clients of one cluster and one version of the protocol find the node of their machine.
pub struct Signpost {
    name: String,
    key: [u8; 32],
}

/// A [`Signpost`] that a node holds.
pub struct Visitors {
    listener: UnixListener,
    key: [u8; 32],
}

/// Either end of one visit. The client sends a nonce, and from then on only listens.
pub struct Visit {
    stream: UnixStream,
    /// The proof of the last message, which is the key for the next.
    key: [u8; 32],
}

impl Signpost {
    /// `None` for a directory, which is as quick to read, and where the secret cannot be read.
    pub fn of(cluster: &ClusterName, protocol: u32) -> Option<Signpost> {
        let secret = cluster.secret().ok().filter(|_| !matches!(cluster, ClusterName::Directory(_)))?;
        // A guarded cluster has many names, but a secret of its own.
        let hash = match cluster.is_guarded() {
            true => blake3::hash(format!("{}@{}", cluster.name_on_links(), Mark::of(&secret)).as_bytes()),
            false => blake3::hash(cluster.to_string().as_bytes()),
        };
        let name = format!("farline-cluster-{protocol}-{hash}");
        let key = blake3::derive_key("farline signpost", &[&secret, name.as_bytes()].concat());
        Some(Signpost { name, key })
    }

    /// The one that is visited only by a client that can neither reach etcd nor remembers any node.
    pub fn of_last_resort(cluster: &ClusterName, protocol: u32) -> Option<Signpost> {
        Signpost::of(cluster, protocol).map(|it| Signpost { name: it.name + "-last", ..it })
    }

    /// It fails while another node of this machine holds it.
    pub fn hold(&self) -> io::Result<Visitors> {
        let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&self.name)?)?;
        Ok(Visitors { listener, key: self.key })
    }

    /// It fails at once if no node holds it, or if too many wait for one that is paused.
    pub fn visit(&self) -> io::Result<Visit> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(self.name.as_bytes())?)?;
        let mut visit = Visit { stream: socket.into(), key: self.key };
        visit.stream.set_nonblocking(false)?;
        visit.say(&[getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?])?;
        Ok(visit)
    }
}

impl Visitors {
    /// Waits for the next, which must know the secret.
    pub fn admit(&self) -> io::Result<Visit> {
        let mut visit = Visit { stream: self.listener.accept()?.0, key: self.key };
        visit.stream.set_write_timeout(Some(VISITOR_PATIENCE))?;
        visit.hear(VISITOR_PATIENCE).map(|_| visit)
    }
}

impl Visit {
    /// Sends a message.
    pub fn say(&mut self, words: &[u64]) -> io::Result<()> {
        self.key = blake3::keyed_hash(&self.key, words.as_bytes()).into();
        self.stream.write_all(&[(words.len() as u64).as_bytes(), words.as_bytes(), &self.key].concat())
    }

    /// The next message, unless the other end is silent for so long.
    pub fn hear(&mut self, patience: Duration) -> io::Result<Vec<u64>> {
        self.stream.set_read_timeout(Some(patience))?;
        let (mut count, mut proof) = (0u64, [0; 32]);
        self.stream.read_exact(count.as_mut_bytes())?;
        let mut words = vec![0u64; count.min(MESSAGE_WORDS_MAX) as usize];
        self.stream.read_exact(words.as_mut_bytes())?;
        self.stream.read_exact(&mut proof)?;
        let is_proved =
            blake3::keyed_hash(&std::mem::replace(&mut self.key, proof), words.as_bytes()) == proof;
        if is_proved { Ok(words) } else { Err(ErrorKind::PermissionDenied.into()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_end_believes_only_one_that_knows_the_secret() {
        let name = format!("farline-test-{}", getrandom::u64().unwrap());
        let [ours, theirs] = [1, 2].map(|byte| Signpost { name: name.clone(), key: [byte; 32] });
        assert!(ours.visit().is_err());
        let visitors = ours.hold().unwrap();
        assert!(ours.hold().is_err());

        let _stranger = theirs.visit().unwrap();
        assert_eq!(visitors.admit().err().unwrap().kind(), ErrorKind::PermissionDenied);

        let (mut client, mut node) = (ours.visit().unwrap(), visitors.admit().unwrap());
        node.say(&[7, 8]).unwrap();
        assert_eq!(client.hear(VISITOR_PATIENCE).unwrap(), [7, 8]);
        node.key = theirs.key;
        node.say(&[9]).unwrap();
        assert_eq!(client.hear(VISITOR_PATIENCE).unwrap_err().kind(), ErrorKind::PermissionDenied);
    }
}
