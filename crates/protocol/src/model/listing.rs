//! Lists of shards or nodes in a message, which in a large cluster may have thousands.

use std::fmt::Debug;

/// A message names at most so many.
pub const LISTED_MAX: usize = 12;

/// All of a few, or else the first of them and their number.
pub fn listed(items: &[impl Debug]) -> String {
    if items.len() <= LISTED_MAX {
        return format!("{items:?}");
    }
    let first = String::from_iter(items[..LISTED_MAX].iter().map(|item| format!("{item:?}, ")));
    format!("[{first}...] ({} in all)", items.len())
}
