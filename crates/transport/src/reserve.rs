//! The descriptors that a node keeps from its clients, so that however many come, it can still fail over.

use farline_verbs::Fault;
use rustix::process::{Resource, getrlimit};
use std::net::TcpStream;
use std::os::fd::AsRawFd;

/// Beyond this the oldest is dropped, so that idle unauthenticated connections cannot lock anybody out.
const UNAUTHENTICATED_MAX: u64 = 512;
/// Nor may they hold more than one in so many of the descriptors that the process is allowed.
const DESCRIPTORS_PER_UNAUTHENTICATED: u64 = 4;
/// Clients must leave room for those, and half as many again for the node's own needs: the configuration store,
/// checkpoints, and new links between nodes.
const KEPT_PER_TWO_UNAUTHENTICATED: u64 = 3;
const NO_ROOM: &str = "the node has no descriptors left for more clients; raise its `ulimit -n`";

#[derive(Clone, Copy, Debug)]
pub struct Reserve {
    pub unauthenticated_max: usize,
    /// Descriptors from this number on are kept from clients.
    first_kept: u64,
}

impl Reserve {
    pub fn of_this_process() -> Reserve {
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let unauthenticated_max = UNAUTHENTICATED_MAX.min(descriptors / DESCRIPTORS_PER_UNAUTHENTICATED);
        let first_kept = descriptors - unauthenticated_max * KEPT_PER_TWO_UNAUTHENTICATED / 2;
        Reserve { unauthenticated_max: unauthenticated_max as usize, first_kept }
    }

    /// Fails if a client would be holding a descriptor that is kept from it.
    pub fn admit(&self, stream: &TcpStream, is_for_node: bool) -> Result<(), Fault> {
        // The kernel gives out the lowest free number, so all below this one were in use.
        let is_kept = stream.as_raw_fd() as u64 >= self.first_kept;
        if is_kept && !is_for_node { Err(Fault::Busy(NO_ROOM.into())) } else { Ok(()) }
    }
}
