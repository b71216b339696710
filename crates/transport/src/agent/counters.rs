//! What an agent counts.

use farline_verbs::Fault;

/// Totals since an agent started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, derive_more::AddAssign)]
pub struct AgentCounters {
    /// Requests answered, faults included.
    pub requests: u64,
    /// Lines fetched by READs.
    pub lines_read: u64,
    /// READs of several lines, each of which fetched them in a random order.
    pub reads_shuffled: u64,
    /// READs that left lines to be fetched late, and WRITEs that paused between lines.
    pub gaps_opened: u64,
    /// WRITEs kept out of memory for the whole time that was drawn for them. Those that only wait behind one
    /// are not counted.
    pub writes_held: u64,
    /// Requests and held-back WRITEs stopped because their key was not granted.
    pub keys_rejected: u64,
    /// Requests and frames refused as malformed or out of bounds.
    pub invalid: u64,
    /// Links to this agent or its relay that ended because a frame was damaged, in either direction.
    pub frames_damaged: u64,
    /// Connections that proved that they know the secret.
    pub links_accepted: u64,
    /// Those of them whose frames pass through shared memory.
    pub links_in_memory: u64,
    /// Connections that did not prove it.
    pub links_denied: u64,
    /// Bytes received and sent on served links. A relayed request counts only where it is served.
    pub wire_bytes: u64,
    /// Requests that the relay forwarded.
    pub relayed_requests: u64,
    /// The writes in which they left.
    pub uplink_writes: u64,
}

impl AgentCounters {
    pub(super) fn count_fault(&mut self, fault: &Fault) {
        match fault {
            Fault::KeyRejected => self.keys_rejected += 1,
            Fault::Invalid(_) => self.invalid += 1,
            Fault::Denied(_) => self.links_denied += 1,
            Fault::Broken(_) | Fault::Busy(_) => {}
        }
    }
}
