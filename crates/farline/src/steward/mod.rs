//! The engines that a machine's workers share, in its node (docs/design/stewards.md).
//!
//! `pipe` is the socket between a worker and a steward, and `pipes` is the worker's side. In the node, the `doorkeeper`
//! gives each pipe to a thread that is `serving`.

mod doorkeeper;
mod pipe;
mod pipes;
mod serving;

pub use doorkeeper::{THREAD_PREFIX, start};
pub use pipes::STEWARD_VARIABLE;
pub(crate) use pipes::{Neighbour, Pipes};
