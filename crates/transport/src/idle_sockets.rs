//! Sockets that cost their thread nothing until one of them can be read.
//!
//! A [wait](crate::waker::wait_for) takes time for each descriptor in it. A thread with thousands would spend all the time
//! that it can get on those that have nothing to say. So it keeps them here, and waits for all as for one.

use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

/// Keeps the sockets' owners, each under a number.
pub struct IdleSockets<T> {
    epoll: OwnedFd,
    owners: BTreeMap<u64, T>,
}

impl<T: AsFd> IdleSockets<T> {
    pub fn new() -> io::Result<IdleSockets<T>> {
        Ok(IdleSockets { epoll: epoll::create(CreateFlags::CLOEXEC)?, owners: BTreeMap::new() })
    }

    pub fn count(&self) -> usize {
        self.owners.len()
    }

    /// If the kernel cannot watch another socket, this one is closed.
    pub fn insert(&mut self, number: u64, owner: T) {
        match epoll::add(&self.epoll, &owner, EventData::new_u64(number), EventFlags::IN) {
            Ok(()) => _ = self.owners.insert(number, owner),
            Err(error) => tracing::warn!("closing a link that cannot be watched: {error}"),
        }
    }

    pub fn remove(&mut self, number: u64) -> Option<T> {
        let owner = self.owners.remove(&number)?;
        epoll::delete(&self.epoll, &owner).expect("it was added");
        Some(owner)
    }

    /// Removes the one with the lowest number, if that `is_chosen`.
    pub fn remove_first_if(&mut self, is_chosen: impl FnOnce(&T) -> bool) -> Option<T> {
        let (&number, _) = self.owners.first_key_value().filter(|(_, owner)| is_chosen(owner))?;
        self.remove(number)
    }

    /// Removes the one with the lowest number that is not `spared`, but looks only at the lower half. Failing that, the first goes.
    pub fn remove_early_one(&mut self, is_spared: impl Fn(&T) -> bool) -> Option<T> {
        let chosen = self.owners.iter().take(self.count() / 2).find(|(_, owner)| !is_spared(owner));
        let (&number, _) = chosen.or(self.owners.first_key_value())?;
        self.remove(number)
    }

    /// It is readable while any of the sockets is.
    pub fn interest(&self) -> PollFd<'_> {
        PollFd::new(&self.epoll, PollFlags::IN)
    }

    /// Removes all on which a read would not block.
    pub fn take_readable(&mut self) -> Vec<(u64, T)> {
        let mut events = Vec::with_capacity(self.count().max(1));
        // It does not wait, and so is not interrupted.
        epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::default()))
            .expect("the arguments are valid");
        let numbers = events.into_iter().map(|event| { event.data }.u64());
        numbers.filter_map(|number| Some((number, self.remove(number)?))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::waker::wait_for;
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    #[test]
    fn only_those_that_have_bytes_or_have_ended_are_taken() {
        let (mut idle, mut far_ends) = (IdleSockets::new().unwrap(), Vec::new());
        for number in 0..4 {
            let (near, far) = UnixStream::pair().unwrap();
            idle.insert(number, near);
            far_ends.push(far);
        }
        let is_readable = |idle: &IdleSockets<_>| {
            wait_for([idle.interest()].into_iter(), Duration::ZERO).next().unwrap().readable
        };
        assert!(!is_readable(&idle));
        far_ends[0].write_all(b"x").unwrap();
        far_ends[2].shutdown(std::net::Shutdown::Both).unwrap();
        assert!(is_readable(&idle));
        let taken = idle.take_readable();
        assert_eq!(Vec::from_iter(taken.iter().map(|&(number, _)| number)), [0, 2]);
        assert!(!is_readable(&idle), "those that were taken are still watched");
        assert_eq!(Vec::from_iter(idle.owners.into_keys()), [1, 3]);
    }
}
