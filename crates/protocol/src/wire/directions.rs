//! What the node of a large cluster tells a client on its machine, which then need not read the configuration store.

use crate::map::Member;
use serde::{Deserialize, Serialize};

/// It says this at once.
#[derive(Debug, Serialize, Deserialize)]
pub struct Directions {
    /// The number of the node's cluster.
    pub cluster: u64,
    /// Those of its map.
    pub members: Vec<Member>,
}

/// And then whether a later look at the store has found that map there, or else why the store could not be read.
pub type Confirmation = Result<bool, String>;
