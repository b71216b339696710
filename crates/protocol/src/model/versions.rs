//! The versions that a build speaks. `wire/version.rs` has this build's.

use serde::{Deserialize, Serialize};
use std::fmt;

/// What a build speaks. These two fields keep their names in every version. Zero is for a build from
/// before the configuration store had them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Versions {
    pub(crate) fabric: u64,
    pub(crate) protocol: u32,
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "fabric {} and protocol {}", self.fabric, self.protocol)
    }
}
