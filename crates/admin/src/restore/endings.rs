//! What shows that a member's process has ended, when no other answers at its address.
//!
//! Nothing that comes over the network does, so only a command on the member's own machine can tell.

use farline_config::ClusterName;
use farline_protocol::map::Member;

pub fn is_proven(cluster: &ClusterName, member: &Member) -> bool {
    match cluster {
        // Its list of processes also knows of nodes in other containers, and on machines that share it.
        #[cfg(feature = "local")]
        ClusterName::Directory(path) => !crate::local::ClusterDirectory::new(path).may_have_node(member.pid),
        _ => cluster.has_ended_here(member.id.0, member.address),
    }
}
