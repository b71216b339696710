//! What shows that a member's process has ended.
//!
//! Over the network only a successor does. Otherwise only a command on the member's own machine can tell.

use farline_config::ClusterName;
use farline_protocol::map::Member;

/// Whether `other`, which answers at the address of `member`, has the very port that that one had. Every machine has
/// the loopback addresses.
pub fn has_taken_the_place(other: &Member, member: &Member) -> bool {
    !member.address.ip().is_loopback() || other.machine == member.machine || other.network == member.network
}

pub fn is_proven(cluster: &ClusterName, member: &Member) -> bool {
    match cluster {
        // Its list of processes also knows of nodes in other containers, and on machines that share it.
        #[cfg(feature = "local")]
        ClusterName::Directory(path) => !crate::local::ClusterDirectory::new(path).may_have_node(member.pid),
        _ => cluster.has_ended_here(member.id.0, member.address, member.network),
    }
}
