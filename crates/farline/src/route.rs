//! Whether a client shares the links of its machine's agent, or has links of its own.

use crate::{Error, Result, random};
use farline_protocol::map::Member;
use std::net::SocketAddr;

// `direct` saves the hop through the relay: an idle round trip on one machine took 7 to 70 µs, against 125 to 156
// (journal/fabric.md). `shared` saves packets, which were what limited 16 machines (journal/slow-machines.md); its
// gain for a client on a machine with no node was not measured. It is unset because `Auto` suits workers beside a
// node. Choose `direct` for a few clients that want quick answers, and `shared` for many whose host name is no
// member's.
/// The environment variable that overrides [`Route::Auto`], with `direct` or `shared`.
pub const ROUTE_VARIABLE: &str = "FARLINE_ROUTE";

/// How a client's requests reach the nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// As `FARLINE_ROUTE` says. Without that, shared if a member runs on this machine or bears its host name, and
    /// otherwise direct. If that member is left out of the map, its agent is used for as long as it works.
    #[default]
    Auto,
    /// Over a link of its own to each node.
    Direct,
    /// Through the agent of a member, which sends all its clients' requests over one link to each
    /// peer. That is a member on this machine if there is one, and otherwise any.
    Shared,
}

impl Route {
    /// Applies the environment's override.
    pub(crate) fn overridden(self) -> Result<Route> {
        match std::env::var_os(ROUTE_VARIABLE).filter(|_| self == Route::Auto) {
            None => Ok(self),
            Some(value) if value == "direct" => Ok(Route::Direct),
            Some(value) if value == "shared" => Ok(Route::Shared),
            Some(value) => {
                Err(Error::Invalid(format!("{ROUTE_VARIABLE} must be direct or shared, not {value:?}")))
            }
        }
    }

    /// The agent to go through, for a client on `machine`.
    pub(crate) fn relay(self, members: &[Member], machine: &str) -> Option<SocketAddr> {
        let local_node = members.iter().find(|member| member.machine == machine);
        let member = match self {
            Route::Direct => None,
            Route::Auto => local_node,
            Route::Shared => {
                local_node.or_else(|| members.get((random::draw() as usize).checked_rem(members.len())?))
            }
        };
        member.map(|member| member.address)
    }
}

/// The name by which the members know the machine with this host name. Another counts if exactly those that `run_here` bear it,
/// unless they are on loopback: the nodes of a local cluster each stand for a machine of their own.
pub(crate) fn machine_name(members: &[Member], host: String, run_here: impl Fn(&Member) -> bool) -> String {
    if members.iter().any(|member| member.machine == host) {
        return host;
    }
    let is_here = Vec::from_iter(members.iter().map(|it| !it.address.ip().is_loopback() && run_here(it)));
    let all = || members.iter().zip(&is_here);
    let first = all().find(|it| *it.1).map(|(member, _)| &member.machine);
    first
        .filter(|&name| all().all(|(member, &is_here)| is_here == (member.machine == *name)))
        .cloned()
        .unwrap_or(host)
}

#[cfg(test)]
mod tests {
    use super::*;
    use farline_protocol::model::ids::NodeId;

    fn members() -> [Member; 2] {
        [(1, "a"), (2, "b")].map(|(port, machine)| Member {
            pid: 1,
            network: 0,
            draining: false,
            waits_for_all: false,
            keeps_log: false,
            id: NodeId(port.into()),
            address: ([127, 0, 0, 1], port).into(),
            machine: machine.into(),
            memory_bytes: 0,
        })
    }

    #[test]
    fn a_client_takes_the_machine_of_the_nodes_that_run_beside_it() {
        let mut members = members();
        let second = |member: &Member| member.id == NodeId(2);
        assert_eq!(machine_name(&members, "host".into(), second), "host");
        members.iter_mut().for_each(|member| member.address.set_ip([10, 0, 0, 1].into()));
        assert_eq!(machine_name(&members, "host".into(), second), "b");
        assert_eq!(machine_name(&members, "a".into(), second), "a");
        assert_eq!(machine_name(&members, "host".into(), |_| true), "host");
        assert_eq!(machine_name(&members, "host".into(), |_| false), "host");
        members[0].machine = "b".into();
        assert_eq!(machine_name(&members, "host".into(), second), "host", "another host has that name too");
    }

    #[test]
    fn a_client_goes_through_its_own_machine_and_elsewhere_only_if_told() {
        let members = members();
        let port = |route: Route, machine| route.relay(&members, machine).map(|address| address.port());
        assert_eq!(
            [Route::Auto, Route::Shared, Route::Direct].map(|route| port(route, "b")),
            [Some(2), Some(2), None]
        );
        assert_eq!(port(Route::Auto, "c"), None);
        assert!(port(Route::Shared, "c").is_some());
    }
}
