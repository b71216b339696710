//! Which machines can reach which.

use crate::stage::Machine;
use std::net::{IpAddr, SocketAddr};

/// Where the configuration store runs.
pub const REGISTER: Machine = Machine(255);
/// Where workers run that have no node beside them.
pub const WORKERS: Machine = Machine(254);

/// The address of the node on `machine` that listens on `port`.
pub fn address(Machine(machine): Machine, port: u16) -> SocketAddr {
    let [high, low] = machine.to_be_bytes();
    SocketAddr::from(([10, 0, high, low], port))
}

pub fn machine_of(address: SocketAddr) -> Machine {
    let IpAddr::V4(ip) = address.ip() else { unreachable!("the simulator gives out every address") };
    Machine(ip.to_bits() as u16)
}

/// What a partition stops. That waits, as TCP would have it, until the path heals or its link breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Barrier {
    /// All that the first machine sends to the second, answers included.
    Packets(Machine, Machine),
    /// Both directions of the links that the first machine opens to the second.
    Links(Machine, Machine),
    /// Only those of them that are not open yet.
    Calls(Machine, Machine),
}

/// The barriers that one fault has raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PartitionId(u32);

#[derive(Debug, Default)]
pub struct Paths {
    /// In the order of the barriers.
    barriers: Vec<(PartitionId, Barrier)>,
    partitions: u32,
}

impl Paths {
    pub fn raise(&mut self, barriers: Vec<Barrier>) -> PartitionId {
        self.partitions += 1;
        let partition = PartitionId(self.partitions);
        self.barriers.extend(barriers.into_iter().map(|barrier| (partition, barrier)));
        self.barriers.sort_by_key(|&(_, barrier)| barrier);
        partition
    }

    pub fn lower(&mut self, partition: PartitionId) {
        self.barriers.retain(|&(raised_by, _)| raised_by != partition);
    }

    pub fn are_clear(&self) -> bool {
        self.barriers.is_empty()
    }

    fn lack<const COUNT: usize>(&self, barriers: [Barrier; COUNT]) -> bool {
        barriers.iter().all(|barrier| self.barriers.binary_search_by_key(barrier, |&(_, it)| it).is_err())
    }

    pub fn carry_requests(&self, caller: Machine, callee: Machine) -> bool {
        self.lack([Barrier::Packets(caller, callee), Barrier::Links(caller, callee)])
    }

    pub fn carry_responses(&self, caller: Machine, callee: Machine) -> bool {
        self.lack([Barrier::Packets(callee, caller), Barrier::Links(caller, callee)])
    }

    pub fn carry_calls(&self, caller: Machine, callee: Machine) -> bool {
        self.lack([Barrier::Calls(caller, callee)])
    }

    /// Whether `caller` gets answers from `callee`, also on a new link.
    pub fn reach(&self, caller: Machine, callee: Machine) -> bool {
        self.carry_requests(caller, callee)
            && self.carry_responses(caller, callee)
            && self.carry_calls(caller, callee)
    }
}
