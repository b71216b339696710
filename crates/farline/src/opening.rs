//! A new client's wait for the configuration store to name the nodes.

use crate::Options;
use crate::clock::Clock;
use crate::driver::STOP_MIN;
use crate::interrupt::Interrupt;
use crate::lookup::{Found, Lookup};
use farline_config::{ClusterName, host_name};
use std::net::SocketAddr;
use std::time::Duration;

/// How long a new client that remembers the nodes waits for the configuration store, which knows better.
const CONFIG_STORE_PATIENCE: Duration = Duration::from_millis(300);
/// How often a new client asks the configuration store, while that names no cluster.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
/// How often it looks at the time while the store has not answered.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Where the nodes are said to be.
pub(crate) struct Opening {
    pub addresses: Vec<SocketAddr>,
    /// The name by which they know this machine.
    pub machine: String,
    /// The cluster's number, if the store has named it.
    pub cluster: Option<u64>,
    /// Why the nodes are looked for where they were last seen, if they are.
    pub config_store_failure: Option<String>,
    /// A request to the store that has yet to be answered.
    pub lookup: Option<Lookup>,
    /// How much of the timeout the wait has used.
    pub took: Duration,
}

impl Opening {
    /// If the store is down or slow, the nodes that it last named will do. The error is the reason for giving up.
    pub fn wait(
        name: &ClusterName,
        lookup: Lookup,
        clock: &Clock,
        options: &Options,
        interrupt: &mut Option<Interrupt>,
    ) -> Result<Opening, String> {
        let remembered = name.remembered_addresses();
        let (mut reason, mut asked) = ("the configuration store has not answered".to_owned(), clock.now());
        let (mut took, mut last_turn) = (Duration::ZERO, asked);
        let mut machine = host_name();
        let turn_max = if options.timeout_skips_stops { STOP_MIN } else { Duration::MAX };
        let (addresses, cluster, config_store_failure, lookup) = loop {
            let (found, now) = (lookup.on_response(LOOK_INTERVAL), clock.now());
            took += (now - std::mem::replace(&mut last_turn, now)).min(turn_max);
            let is_answered = found.is_some();
            match found {
                Some(Found::Members { cluster, addresses, machine: named }) => {
                    machine = named;
                    break (addresses, Some(cluster), None, None);
                }
                Some(Found::Founders(0)) => reason = "none of its nodes has started".into(),
                Some(Found::Founders(count)) => reason = format!("only {count} of its nodes have started"),
                Some(Found::Garbage(error)) => return Err(error),
                Some(Found::Unreadable(error)) if remembered.is_empty() => reason = error,
                Some(Found::Unreadable(error)) => break (remembered, None, Some(error), None),
                None if remembered.is_empty() || clock.now() < asked + CONFIG_STORE_PATIENCE => {}
                None => break (remembered, None, Some(reason), Some(lookup)),
            }
            if took >= options.timeout || interrupt.as_mut().is_some_and(Interrupt::has_come) {
                return Err(reason);
            }
            if is_answered {
                std::thread::sleep(LOOKUP_INTERVAL);
                lookup.repeat();
                asked = clock.now();
            }
        };
        Ok(Opening { addresses, machine, cluster, config_store_failure, lookup, took })
    }
}
