//! Restores copies: by `rebuild` behind the traffic, and at a pinch by `inheritance` from `relics`.

pub mod inheritance;
pub mod rebuild;
pub mod relics;
