//! Whether the nodes that run would take links from a node that is started here.

use farline::{Error, rpc};
use farline_config::{ClusterName, TLS_VARIABLE};
use std::net::SocketAddr;

/// The refusal, if some of the cluster's nodes but `own` differ from this process over TLS, and none answers it.
pub fn mismatch_of_tls(cluster: &ClusterName, own: SocketAddr) -> Option<Error> {
    let others = Vec::from_iter(crate::active_nodes(cluster).ok()?.into_keys().filter(|&it| it != own));
    rpc::denials(cluster, &others).ok()?.into_iter().find(|it| it.contains(TLS_VARIABLE)).map(Error::Invalid)
}
