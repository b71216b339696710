//! A new client's wait for the configuration store to name the nodes.

use crate::Options;
use crate::clock::Clock;
use crate::driver::STOP_MIN;
use crate::interrupt::Interrupt;
use crate::lookup::{Found, Lookup, Nodes};
use farline_config::ClusterName;
use std::time::Duration;

/// How long a new client that remembers the nodes waits for the configuration store, which knows better.
const CONFIG_STORE_PATIENCE: Duration = Duration::from_millis(300);
/// How often a new client asks the configuration store, while that names no cluster.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
/// What each founder adds to that, since the more machines there are, the more clients wait with this one.
const INTERVAL_PER_FOUNDER: Duration = Duration::from_millis(4);
/// How often it looks at the time while the store has not answered.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// Where the nodes are said to be.
pub(crate) struct Opening {
    pub nodes: Nodes,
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
        (options, needs_map): (&Options, bool),
        interrupt: &mut Option<Interrupt>,
    ) -> Result<Opening, String> {
        let mut known = Nodes::remembered(name);
        let (mut reason, mut asked) = ("the configuration store has not answered".to_owned(), clock.now());
        let (mut took, mut last_turn) = (Duration::ZERO, asked);
        // Unless a request is under way.
        let mut next_request = None;
        let turn_max = if options.timeout_skips_stops { STOP_MIN } else { Duration::MAX };
        let (nodes, cluster, config_store_failure, lookup) = loop {
            let (found, now) = (lookup.on_response(LOOK_INTERVAL), clock.now());
            took += (now - std::mem::replace(&mut last_turn, now)).min(turn_max);
            // A store that is slow gets as much rest.
            let rested = now + LOOKUP_INTERVAL + (now - asked).min(CONFIG_STORE_PATIENCE);
            match found {
                Some(Found::Members(cluster, nodes)) => break (nodes, Some(cluster), None, None),
                Some(Found::Hearsay(nodes)) => known = nodes,
                Some(Found::Founders(_) | Found::Garbage(_)) if !needs_map => {
                    break (known, None, None, None);
                }
                Some(Found::Founders(0)) => {
                    (reason, next_request) = ("none of its nodes has started".into(), Some(rested))
                }
                Some(Found::Founders(count)) => {
                    reason = format!("only {count} of its nodes have started");
                    next_request = Some(rested + INTERVAL_PER_FOUNDER * count as u32);
                }
                Some(Found::Garbage(error)) => return Err(error),
                Some(Found::Unreadable(error)) if known.addresses.is_empty() => {
                    (reason, next_request) = (error, Some(rested))
                }
                Some(Found::Unreadable(error)) => break (known, None, Some(error), None),
                None if known.addresses.is_empty()
                    || next_request.is_some()
                    || clock.now() < asked + CONFIG_STORE_PATIENCE => {}
                None => break (known, None, Some(reason), Some(lookup)),
            }
            if took >= options.timeout || interrupt.as_mut().is_some_and(Interrupt::has_come) {
                return Err(reason);
            }
            if next_request.take_if(|moment| now >= *moment).is_some() {
                lookup.repeat();
                asked = clock.now();
            }
        };
        Ok(Opening { nodes, cluster, config_store_failure, lookup, took })
    }
}
