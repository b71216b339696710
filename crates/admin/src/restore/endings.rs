//! What shows that a member's process has ended.
//!
//! Over the network only a successor does, and only if it runs where the member did. Otherwise only a command on the
//! member's own machine can tell.

use farline_config::{ClusterName, Presence};
use farline_protocol::map::Member;

/// Whether `other`, which answers at the address of `member`, has the very port that that one had.
///
/// Two machines may have the same address, the same name, and disks that are alike in every byte. So a process on another
/// machine, or on the same one after a reboot, shows nothing unless the operator `has_confirmed` the end.
pub fn has_taken_the_place(other: &Member, member: &Member, has_confirmed: bool) -> bool {
    (other.succeeds(member) || has_confirmed) && !Presence::is_shown(member.id.0)
}

pub fn is_proven(cluster: &ClusterName, member: &Member) -> bool {
    match cluster {
        // Its list of processes also knows of nodes in other containers, and on machines that share it.
        #[cfg(feature = "local")]
        ClusterName::Directory(path) => !crate::local::ClusterDirectory::new(path).may_have_node(member.pid),
        _ => cluster.has_ended_here(member.id.0, member.address, member.network),
    }
}
