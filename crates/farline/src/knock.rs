//! Tries a link to some nodes, which need not be a cluster's members yet.

use farline_config::ClusterName;
use farline_protocol::timing::SILENCE_LIMIT;
use farline_protocol::wire::message::{Request, encode};
use farline_protocol::wire::version::PROTOCOL;
use farline_transport::{Endpoint, Secret};
use farline_verbs::{Fault, Outbox, Tag};
use std::net::SocketAddr;
use std::time::Instant;

/// What this process shows at the start of each link.
pub(crate) fn secret_of(cluster: &ClusterName) -> Result<Secret, farline_config::Error> {
    let secret = Secret::from_bytes(cluster.secret()?).with_protocol(PROTOCOL);
    Ok(secret.with_cluster(cluster.name_on_links()).with_tls(cluster.uses_tls()?))
}

/// The reasons of those that deny this process a link, unless one takes it.
pub fn denials(cluster: &ClusterName, nodes: &[SocketAddr]) -> Result<Vec<String>, farline_config::Error> {
    let (mut endpoint, mut outbox) = (Endpoint::new(secret_of(cluster)?), Outbox::default());
    for (&node, tag) in nodes.iter().zip(0..) {
        let peer = outbox.peer(node);
        outbox.rpc(peer, Tag(tag), &encode(&Request::Report));
    }
    let (deadline, mut faults) = (Instant::now() + SILENCE_LIMIT, Vec::new());
    while faults.len() < nodes.len()
        && let Some(wait) = deadline.checked_duration_since(Instant::now())
    {
        endpoint.poll(&mut outbox, wait, |_, response| faults.push(response.err()));
        if faults.iter().any(Option::is_none) {
            return Ok(Vec::new());
        }
    }
    let reason = |fault| if let Some(Fault::Denied(reason)) = fault { Some(reason) } else { None };
    Ok(faults.into_iter().filter_map(reason).collect())
}
