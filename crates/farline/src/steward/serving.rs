//! A steward's thread in a node. It has an engine only while it has workers, and shares nothing with the node's other threads.

use super::pipe::{Arrival, Door, Pipe};
use crate::Options;
use crate::attendant::Attendant;
use crate::driver::Driver;
use crate::lookup::Nodes;
use crate::opening::Opening;
use farline_config::ClusterName;
use farline_protocol::client::steward::{Steward, WorkerId};
use farline_protocol::map::Member;
use farline_protocol::wire::steward::Mail;
use farline_transport::machine_back_off;
use rustix::event::epoll::{self, Event, EventData, EventFlags};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// A pipe whose worker has not proved the secret by then is closed.
const HANDSHAKE_LIMIT: Duration = Duration::from_secs(2);
/// The longest wait, and the pause after a failure.
pub const REST: Duration = Duration::from_secs(1);
const BELL: u64 = 0;

/// How a steward gets its workers. The `bell` is an eventfd, which rings after each.
pub struct Entrance {
    pub door: Door,
    pub bell: Arc<OwnedFd>,
    pub newcomers: Receiver<(Pipe, Seat)>,
}

/// A steward has as many workers as there are copies of this, less the doorkeeper's own.
pub type Seat = Arc<()>;

/// Is a steward of the node that is this `member`, until the process ends.
pub fn serve(entrance: &Entrance, cluster: impl Fn() -> ClusterName, member: &Member) -> ! {
    loop {
        let _ = poll(&mut [PollFd::new(&entrance.bell, PollFlags::IN)], None);
        let serve = || Serving::new(entrance, driver_of(cluster(), &entrance.door, member))?.run();
        if !matches!(catch_unwind(AssertUnwindSafe(serve)), Ok(Ok(()))) {
            std::thread::sleep(REST);
        }
    }
}

/// An ordinary client's, which learns of the cluster from this node and goes through its relay.
fn driver_of(cluster: ClusterName, door: &Door, member: &Member) -> Driver {
    let nodes = Nodes { addresses: vec![member.address], machine: member.machine.clone(), own: None };
    let opening =
        Opening { nodes, cluster: None, config_store_failure: None, lookup: None, took: Duration::ZERO };
    let attendant = Attendant::of_this_process();
    let back_off = machine_back_off(&door.secret).counting_from(attendant.clock().origin());
    let mut driver =
        Driver::new(cluster, door.secret.clone(), back_off, opening, &mut Options::default(), attendant);
    driver.engine.keep_to_history();
    driver
}

struct Caller {
    pipe: Pipe,
    _seat: Seat,
    accepted: Instant,
    /// Once it has proved the secret.
    id: Option<WorkerId>,
    /// Whether the steward waits for room in its pipe.
    is_blocked: bool,
}

struct Serving<'a> {
    entrance: &'a Entrance,
    driver: Driver,
    steward: Steward,
    sockets: OwnedFd,
    /// By their numbers among the `sockets`.
    callers: BTreeMap<u64, Caller>,
    numbers: BTreeMap<WorkerId, u64>,
    last_number: u64,
}

impl<'a> Serving<'a> {
    fn new(entrance: &'a Entrance, driver: Driver) -> io::Result<Serving<'a>> {
        let sockets = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&sockets, &entrance.bell, EventData::new_u64(BELL), EventFlags::IN)?;
        let (steward, (callers, numbers)) = (Steward::new(entrance.door.duty), Default::default());
        Ok(Serving { entrance, driver, steward, sockets, callers, numbers, last_number: BELL })
    }

    /// Serves until the last worker has gone.
    fn run(mut self) -> io::Result<()> {
        let mut events = Vec::with_capacity(256);
        loop {
            self.receive(&mut events)?;
            let is_deserted = self.steward.is_deserted(&mut self.driver.engine);
            if (self.callers.is_empty() && is_deserted) || self.driver.engine.went_back().is_some() {
                return Ok(());
            }
            let mut wait = REST;
            if !is_deserted {
                let now = self.driver.clock.now();
                self.driver.attend(now);
                self.turn(now);
                let wake = self.driver.drive(now).min(self.turn(now));
                wait = wait.min(wake.saturating_sub(now));
            }
            self.driver.exchange_beside(&[PollFd::new(&self.sockets, PollFlags::IN)], wait);
        }
    }

    fn turn(&mut self, now: Duration) -> Duration {
        self.steward.turn(&mut self.driver.engine, now, |id, mail: &mut Mail| {
            let number = self.numbers[&id];
            let caller = self.callers.get_mut(&number).expect("a worker is dismissed when its pipe closes");
            let left = caller.pipe.send(mail);
            if std::mem::replace(&mut caller.is_blocked, left > 0) != (left > 0) {
                let flags = if left > 0 { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
                // If that fails, the rest is written in a later turn.
                let _ = epoll::modify(&self.sockets, &caller.pipe.socket, EventData::new_u64(number), flags);
            }
            left
        })
    }

    /// Reads each pipe that has something, once, so that no worker can keep the others waiting.
    fn receive(&mut self, events: &mut Vec<Event>) -> io::Result<()> {
        events.clear();
        match epoll::wait(&self.sockets, rustix::buffer::spare_capacity(events), Some(&Timespec::default())) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        for number in events.iter().map(|event| event.data.u64()) {
            let Some(Caller { pipe, id, .. }) = self.callers.get_mut(&number) else {
                self.admit();
                continue;
            };
            let received = pipe.receive(|arrival| match (arrival, *id) {
                // The clock is read after the message has come, so no date in it lies ahead.
                (Arrival::Message(message), Some(id)) => {
                    self.steward.take(&mut self.driver.engine, self.driver.clock.now(), id, message)
                }
                _ => {
                    self.numbers.insert(*id.insert(self.steward.admit()), number);
                    Ok(())
                }
            });
            if received.is_err() {
                id.inspect(|&id| self.steward.dismiss(id)).and_then(|id| self.numbers.remove(&id));
                self.callers.remove(&number);
            }
        }
        if self.callers.len() > self.numbers.len() {
            self.callers
                .retain(|_, caller| caller.id.is_some() || caller.accepted.elapsed() < HANDSHAKE_LIMIT);
        }
        Ok(())
    }

    fn admit(&mut self) {
        let _ = rustix::io::read(&self.entrance.bell, &mut [0; 8]);
        for (pipe, _seat) in self.entrance.newcomers.try_iter() {
            self.last_number += 1;
            if epoll::add(&self.sockets, &pipe.socket, EventData::new_u64(self.last_number), EventFlags::IN)
                .is_ok()
            {
                let caller = Caller { pipe, _seat, accepted: Instant::now(), id: None, is_blocked: false };
                self.callers.insert(self.last_number, caller);
            }
        }
    }
}
