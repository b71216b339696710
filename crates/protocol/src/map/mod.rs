//! The map: who the members are, which of them trail, and which hold each shard.
//!
//! `arrangement` has the map itself, and `configuration` what the configuration store keeps beside it. The next map
//! is drawn by `placement`, from a `survey` of what the members have, and with regard to the `keepers` of the log and its `tail`.
//! A `loss` is what an operator has given up in a `salvage`. By a map's `lineage`, `bearing` tells a store that has gone
//! back from one that has moved on. The members are sent a `difference` from the last map. A node that has been restarted
//! speaks with the word of its `predecessor`. Each writer has `partners`. After a power cut, `comeback` draws the first map.

mod alike;
mod arrangement;
mod bearing;
mod comeback;
mod configuration;
mod difference;
mod keepers;
mod lineage;
mod loss;
mod pairs;
mod partners;
mod placement;
mod predecessor;
mod roles;
mod salvage;
mod shares;
mod states;
mod survey;
mod tail;

pub use arrangement::{
    COPIES, Cause, Follower, Keepers, Map, Member, Placement, Standing, Trailing, machines,
};
pub(crate) use bearing::{Bearing, LEAP};
pub use configuration::{Configuration, Ending, Opened, StandIn};
pub use difference::{Difference, Members};
pub use lineage::{GivenUp, Lineage};
pub use loss::{Loss, Position};
pub use partners::{PARTNERS, Teams};
pub use placement::Succession;
pub use predecessor::Predecessor;
pub use salvage::Losses;
pub(crate) use salvage::Remains;
pub use survey::{Base, CopyReport, Floors, Inventory, Stretch, Survey};
