//! Which of its addresses a machine gives to the others, if the user does not say.

use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result};

use crate::arguments::resolve;

/// The one from which this machine reaches any of `others`, or else the one that others are most likely to know it by.
pub fn choose(others: &[String]) -> Result<IpAddr> {
    if let Some(address) = others.iter().find_map(|other| towards(other)) {
        return Ok(address);
    }
    let mut interfaces = if_addrs::get_if_addrs()?;
    interfaces.retain(|it| it.ip().is_ipv4() && !it.is_loopback());
    if let [only] = &interfaces[..] {
        return Ok(only.ip());
    }
    let named = Vec::from_iter(
        (farline_config::host_name(), 0).to_socket_addrs().into_iter().flatten().map(|it| it.ip()),
    );
    let routes = procfs::net::route().unwrap_or_default();
    let default = routes.iter().filter(|route| route.mask.is_unspecified()).min_by_key(|route| route.metrics);
    let by_name = interfaces.iter().find(|it| named.contains(&it.ip()));
    let chosen =
        by_name.or_else(|| interfaces.iter().find(|it| Some(&it.name) == default.map(|it| &it.iface)));
    let all = Vec::from_iter(interfaces.iter().map(|it| it.ip()));
    chosen.map(|it| it.ip()).with_context(|| {
        format!("say at which address the others reach this machine (--address); it has {all:?}")
    })
}

/// This only consults the routes, and sends nothing.
fn towards(other: &str) -> Option<IpAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(resolve(other).ok()?).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
}
