//! The fabric's promises and freedoms, tested on real threads and sockets.

mod atomicity;
mod bad_input;
mod bad_ways;
mod bridges;
mod crowds;
mod damage;
mod exhaustion;
mod gate;
mod gateways;
mod gather;
mod handshake;
mod holding;
mod links;
mod ordering;
mod paths;
mod proxy;
mod rejection;
mod relay;
mod revocation;
mod rig;
mod shared_memory;
mod stalls;
mod strangers;
mod tls;
