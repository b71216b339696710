//! Real nodes fail, and the promises hold.

mod chaos;
#[path = "../common/mod.rs"]
mod common;
mod crowd;
mod etcd;
#[path = "../../../config/tests/etcd_server/mod.rs"]
mod etcd_server;
mod forgetful_store;
mod growth;
mod kills;
mod lagging;
mod links;
mod lost_answers;
mod proxy;
mod remnants;
mod rig;
mod rolling;
mod salvage;
mod shortage;
mod stalled_etcd;
mod surroundings;
mod survivors;
mod tails;
mod tally;
mod throttle;
mod trailing;
mod waking;
