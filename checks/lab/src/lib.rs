//! The laboratory of the checks: several machines on one, and a network between them that can fail.
//!
//! A [`Gate`] is the proxy in front of a node. Its [`Road`] says what becomes of each call, and gives each connection a
//! [`Wire`], which says what becomes of its bytes. [`Network`] is the road that can be cut, stalled, reset and damaged.
//! [`Hosts`] are machines in network namespaces, or else behind such gates. The program `farline-gates` lends gates to
//! the checks that are written in Python.
//!
//! This crate knows nothing of farline, and judges nothing. Each check has its own workers and its own checker.

mod flow;
mod gate;
pub mod hosts;
mod network;

pub use flow::{Delay, Way, Wire};
pub use gate::{Gate, Reception, Road, Streams};
pub use hosts::Hosts;
pub use network::{Network, Path};
