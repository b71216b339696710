//! Puts a node behind a gate, which tests make slow or cut.

use std::net::{IpAddr, Ipv4Addr, TcpListener};

use farline_admin::local::Site;
use farline_lab::{Gate, Road};

/// A place for a node that others reach over a road. That is given the node's machine.
pub fn site<R: Road>(road: impl FnOnce(IpAddr) -> R) -> Site {
    // An address of the test's own, so that no other process takes the port before the node does.
    let host = Ipv4Addr::new(127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255));
    let free_address = |_| TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    // It stays open for as long as the test runs.
    let gate = Box::leak(Gate::open((host, 0).into(), free_address, road(host.into())).unwrap().into());
    let Gate { inside, outside, .. } = *gate;
    Site { listen: Some(inside), advertise: Some(outside), ..Site::default() }
}
