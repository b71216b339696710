//! The thread in a node that takes the workers' calls, and gives each to a steward.
//!
//! A steward is one thread, and does about a tenth of the work of a move. So a machine with many cores needs several.

use super::pipe::{Door, Pipe};
use super::serving::{self, Entrance, REST, Seat};
use farline_config::ClusterName;
use farline_protocol::map::Member;
use farline_protocol::wire::steward::Duty;
use farline_transport::Secret;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use rustix::process::{Resource, getrlimit};
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

/// The names of the stewards' threads begin with this. A panic there need not end the node, since the workers go on without them.
pub const THREAD_PREFIX: &str = "steward-";

/// Each duty has at most one steward for so many cores. The next begins when all have that many workers.
const CORES_PER_STEWARD: usize = 8;
/// The stewards of a duty have no more pipes than this, and take no more than one in so many of the node's descriptors.
const PIPES_MAX: u64 = 2048;
const DESCRIPTORS_ONE_IN: u64 = 16;

/// Starts the stewards of the node that is this `member`, on a machine with so many `cores`. They run until its process ends.
/// `cluster` gives the cluster's present name.
pub fn start(
    cluster: impl Fn() -> ClusterName + Clone + Send + 'static,
    secret: &Secret,
    member: &Member,
    cores: usize,
) -> io::Result<()> {
    let mut halls = Vec::new();
    for duty in Duty::ALL {
        let door = Door { secret: secret.clone(), node: member.id, duty };
        halls.push(Hall {
            listener: door.listen()?,
            desks: vec![Desk::open(&door, cluster.clone(), member)?],
            door,
        });
    }
    let member = member.clone();
    let keep_doors = move || {
        loop {
            let _ = poll(
                &mut Vec::from_iter(halls.iter().map(|it| PollFd::new(&it.listener, PollFlags::IN))),
                None,
            );
            for hall in &mut halls {
                hall.accept(cores.div_ceil(CORES_PER_STEWARD), |door| {
                    Desk::open(door, cluster.clone(), &member)
                });
            }
        }
    };
    std::thread::Builder::new().name(format!("{THREAD_PREFIX}door")).spawn(keep_doors).map(drop)
}

/// The way to one steward.
struct Desk {
    seat: Seat,
    bell: Arc<OwnedFd>,
    newcomers: Sender<(Pipe, Seat)>,
}

impl Desk {
    fn open(
        door: &Door,
        cluster: impl Fn() -> ClusterName + Send + 'static,
        member: &Member,
    ) -> io::Result<Desk> {
        let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
        let ((sender, newcomers), member) = (mpsc::channel(), member.clone());
        let entrance = Entrance { door: door.clone(), bell: Arc::clone(&bell), newcomers };
        let name = format!("{THREAD_PREFIX}{}", if door.duty == Duty::Reads { "reads" } else { "updates" });
        std::thread::Builder::new().name(name).spawn(move || serving::serve(&entrance, cluster, &member))?;
        Ok(Desk { seat: Seat::default(), bell, newcomers: sender })
    }

    fn workers(&self) -> usize {
        Arc::strong_count(&self.seat) - 1
    }
}

/// The stewards of one duty.
struct Hall {
    door: Door,
    listener: OwnedFd,
    desks: Vec<Desk>,
}

impl Hall {
    fn accept(&mut self, desks_max: usize, open: impl FnOnce(&Door) -> io::Result<Desk>) {
        let pipe = match Pipe::accept(&self.listener, &self.door) {
            Ok(pipe) => pipe,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return,
            // A lack of descriptors must not keep the thread busy.
            Err(_) => return std::thread::sleep(REST),
        };
        let pipes_max = getrlimit(Resource::Nofile)
            .current
            .map_or(PIPES_MAX, |it| PIPES_MAX.min(it / DESCRIPTORS_ONE_IN));
        if self.desks.iter().map(Desk::workers).sum::<usize>() as u64 >= pipes_max {
            return;
        }
        if self.desks.len() < desks_max && self.desks.iter().all(|desk| desk.workers() >= CORES_PER_STEWARD) {
            self.desks.extend(open(&self.door));
        }
        // Workers that are spread thinly share little, so the first desks are filled first.
        let desk = self.desks.iter().min_by_key(|desk| desk.workers().max(CORES_PER_STEWARD - 1));
        let desk = desk.expect("the first is opened at the start");
        if desk.newcomers.send((pipe, Arc::clone(&desk.seat))).is_ok() {
            let _ = rustix::io::write(&desk.bell, &1u64.to_ne_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::ids::NodeId;

    #[test]
    fn a_further_steward_begins_only_when_all_are_full() {
        let door = Door { secret: Secret::generate(), node: NodeId(1), duty: Duty::Reads };
        let mut taken = Vec::new();
        let mut hall = Hall { listener: door.listen().unwrap(), desks: Vec::new(), door: door.clone() };
        let call = |hall: &mut Hall, count, taken: &mut Vec<_>| {
            for _ in 0..count {
                let _worker = Pipe::call(door.clone()).unwrap();
                hall.accept(2, |_| {
                    let (newcomers, receiver) = mpsc::channel();
                    taken.push(receiver);
                    let bell = Arc::new(eventfd(0, EventfdFlags::CLOEXEC)?);
                    Ok(Desk { seat: Seat::default(), bell, newcomers })
                });
            }
            Vec::from_iter(hall.desks.iter().map(Desk::workers))
        };
        assert_eq!(call(&mut hall, 8, &mut taken), [8]);
        assert_eq!(call(&mut hall, 3, &mut taken), [8, 3]);
        assert_eq!(call(&mut hall, 9, &mut taken), [10, 10]);
        taken[0].try_iter().take(4).for_each(drop);
        assert_eq!(call(&mut hall, 1, &mut taken), [7, 10]);
    }
}
