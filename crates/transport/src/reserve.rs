//! The descriptors that a node keeps from its clients, so that however many come, it can still fail over.
//!
//! Those are only left free, and are gone if its limit is lowered or the machine runs out of files. So it also holds some
//! *spares* open, and closes one for each caller that it could not take otherwise.

use crate::waker::lock;
use farline_verbs::Fault;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Mutex;

/// Beyond this the oldest is dropped, so that idle unauthenticated connections cannot lock anybody out.
const UNAUTHENTICATED_MAX: u64 = 512;
/// Nor may they hold more than one in so many of the descriptors that the process is allowed.
const DESCRIPTORS_PER_UNAUTHENTICATED: u64 = 4;
/// Clients must leave room for those, and half as many again for the node's own needs: the configuration store,
/// checkpoints, and new links between nodes.
const KEPT_PER_TWO_UNAUTHENTICATED: u64 = 3;
/// That makes 64 spares at most.
const UNAUTHENTICATED_PER_SPARE: usize = 8;
const NO_ROOM: &str = "the node has no descriptors left for more clients; raise its `ulimit -n`";

/// Like the limit, they are of the whole process. Each is an open file of its own, so that the machine counts it too.
static SPARES: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// Closes a spare, if `error` is for lack of a descriptor and one is left.
pub fn give_up_spare_for(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) && lock(&SPARES).pop().is_some()
}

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

    /// Opens the spares that are missing. It takes none of the descriptors that are kept, and under a lowered limit none at all.
    pub fn stock_spares(&self) {
        let mut spares = lock(&SPARES);
        while spares.len() < self.unauthenticated_max / UNAUTHENTICATED_PER_SPARE
            && Reserve::of_this_process().first_kept >= self.first_kept
            && let Ok(spare) = File::open("/dev/null")
            && (spare.as_raw_fd() as u64) < self.first_kept
        {
            spares.push(spare);
        }
    }

    /// Fails if a client would be holding a descriptor that is kept from it.
    pub fn admit(&self, socket: impl AsFd, is_for_node: bool) -> Result<(), Fault> {
        // The kernel gives out the lowest free number, so all below this one were in use.
        let is_kept = socket.as_fd().as_raw_fd() as u64 >= self.first_kept;
        if is_kept && !is_for_node { Err(Fault::Busy(NO_ROOM.into())) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Agent, AgentOptions, Disorder, Secret, Waker};
    use farline_verbs::Memory;
    use rustix::net::{AddressFamily, SocketType, connect, socket};
    use rustix::process::{Rlimit, setrlimit};
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::time::Duration;

    #[test]
    fn an_agent_answers_new_callers_though_its_process_can_get_no_descriptor() {
        if std::env::var_os("HAS_FEW_DESCRIPTORS").is_none() {
            let mut limited = std::process::Command::new("prlimit");
            limited.arg("--nofile=128").arg(std::env::current_exe().unwrap()).env("HAS_FEW_DESCRIPTORS", "1");
            let output = limited.args(["--exact", std::thread::current().name().unwrap()]).output().unwrap();
            let report = String::from_utf8_lossy(&output.stdout);
            return assert!(report.contains("1 passed"), "{report}");
        }
        let secret = Secret::generate();
        let options = AgentOptions { secret, advertised: None, threads: 1, disorder: Disorder::Mild };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let agent = Agent::start(listener, options, Memory::default(), Waker::new().unwrap()).unwrap();
        let callers =
            [(); 3].map(|()| TcpStream::from(socket(AddressFamily::INET, SocketType::STREAM, None).unwrap()));
        let lowest_free = File::open("/dev/null").unwrap().as_raw_fd() as u64;
        setrlimit(Resource::Nofile, Rlimit { current: Some(lowest_free), maximum: Some(128) }).unwrap();
        assert!(File::open("/dev/null").is_err());

        // The agent takes callers in turn. So it holds the first two, which say nothing, when it turns the third away.
        callers.iter().for_each(|caller| connect(caller, &agent.address()).unwrap());
        let mut last = &callers[2];
        last.set_read_timeout(Some(Duration::from_secs(8))).unwrap();
        last.write_all(b"This is no hello").unwrap();
        last.read_exact(&mut [0]).expect("the agent has answered");
    }
}
