//! The engines that a machine's workers share, in its node (docs/design/stewards.md).
//!
//! `pipe` is the socket between a worker and a steward, `pipes` is the worker's side, and `serving` is the node's.

mod pipe;
mod pipes;
mod serving;

pub use pipes::STEWARD_VARIABLE;
pub(crate) use pipes::{Neighbour, Pipes};
pub use serving::{THREAD_PREFIX, start};
