//! What a client that has no view yet makes of the answers at the addresses that it was given.
//!
//! Anything may listen where a node once did, and any handshake may be damaged. So one denial proves nothing, and a
//! client gives up early only when the addresses agree.

use farline_verbs::Fault;
use std::collections::BTreeMap;
use std::net::SocketAddr;

/// How often each address is tried before that.
const TRIES: u32 = 2;

#[derive(Debug, Default)]
pub struct FirstContact {
    /// The cluster's number: that of the client's view, or else the configuration store's, if that could be read.
    cluster: Option<u64>,
    /// Whether the client has a view.
    pub is_over: bool,
    /// Until it has, it could not find a hidden pause, and so must not finish connecting.
    pub has_read_a_clock: bool,
    /// Whether any node has responded, if only to say that it cannot go on.
    is_answered: bool,
    /// The addresses that have given no response since they last failed.
    failures: BTreeMap<SocketAddr, Failures>,
}

#[derive(Debug, Default)]
struct Failures {
    count: u32,
    /// What the last one said, if it was a denial.
    denial: Option<String>,
}

impl FirstContact {
    /// A client stays with the cluster of its first view.
    pub fn expect(&mut self, cluster: u64) {
        if !self.is_over {
            self.cluster = Some(cluster);
        }
    }

    /// Whether a node of this cluster is not what the client is looking for.
    pub fn is_foreign(&self, cluster: u64) -> bool {
        self.cluster.is_some_and(|expected| expected != cluster)
    }

    /// Notes how asking an address ended, and returns whether the next is worth asking at once.
    pub fn note(&mut self, address: SocketAddr, fault: Option<&Fault>) -> bool {
        let denial = match fault.filter(|_| !self.is_over) {
            Some(Fault::Denied(reason)) => Some(reason.clone()),
            Some(Fault::Broken(_)) => None,
            _ => {
                self.is_answered = true;
                self.failures.remove(&address);
                return false;
            }
        };
        let failures = self.failures.entry(address).or_default();
        *failures = Failures { count: failures.count.saturating_add(1), denial };
        failures.denial.is_some() && failures.count <= TRIES
    }

    /// Whether it has yet to be answered, and some address has not been tried often enough for a verdict.
    pub fn has_untried(&self, addresses: &[SocketAddr]) -> bool {
        !self.is_answered
            && addresses.iter().any(|it| self.failures.get(it).is_none_or(|it| it.count < TRIES))
    }

    /// Why the client is denied, if every address keeps failing, and most of them with a denial.
    pub fn verdict(&self, addresses: &[SocketAddr]) -> Option<&String> {
        let keeps_failing = |address| self.failures.get(address).filter(|failures| failures.count >= TRIES);
        let failures: Vec<_> = addresses.iter().map(keeps_failing).collect::<Option<_>>()?;
        let denials: Vec<_> = failures.iter().flat_map(|failures| &failures.denial).collect();
        (2 * denials.len() > addresses.len()).then(|| denials[0])
    }

    /// The `trouble` that an operation has timed out with, and a denial that may be its cause.
    pub fn explain(&self, trouble: &str) -> String {
        let denial = self.failures.values().find_map(|failures| failures.denial.as_ref());
        match denial.filter(|denial| !self.is_over && !trouble.contains(*denial)) {
            Some(denial) => format!("{trouble}; {denial}"),
            None => trouble.into(),
        }
    }
}
