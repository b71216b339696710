//! Real nodes fail, and the promises hold.

#[path = "failover/chaos.rs"]
mod chaos;
mod common;
#[path = "failover/etcd.rs"]
mod etcd;
#[path = "../../register/tests/etcd_server/mod.rs"]
mod etcd_server;
#[path = "failover/kills.rs"]
mod kills;
#[path = "failover/rig.rs"]
mod rig;
#[path = "failover/salvage.rs"]
mod salvage;
#[path = "failover/shortage.rs"]
mod shortage;
#[path = "failover/surroundings.rs"]
mod surroundings;
#[path = "failover/throttle.rs"]
mod throttle;
#[path = "failover/waking.rs"]
mod waking;
