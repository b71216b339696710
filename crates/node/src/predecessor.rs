//! Waits for what a node that has just been killed still holds: its addresses and its data directory.
//!
//! The kernel frees a process's memory before it closes its files, so these outlast the signal for longer the more
//! records the node had. Nothing tells such a holder from a living one, except that it lets go.

use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpListener};
use std::time::{Duration, Instant};

const RELEASE_LIMIT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Repeats `take` while another process holds `what`, up to the limit. Any other error ends it at once.
pub fn outwait<T>(what: impl Display, mut take: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let is_held = |error: &io::Error| matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::WouldBlock);
    let (started, mut taken) = (Instant::now(), take());
    if taken.as_ref().is_err_and(is_held) {
        tracing::warn!("{what} is in use; waiting up to {RELEASE_LIMIT:?}, in case its holder is ending");
    }
    while taken.as_ref().is_err_and(is_held) && started.elapsed() < RELEASE_LIMIT {
        std::thread::sleep(RETRY_INTERVAL);
        taken = take();
    }
    taken
}

/// Listens on an address, once any node that has just been killed has let go of it.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    outwait(address, || TcpListener::bind(address))
}
