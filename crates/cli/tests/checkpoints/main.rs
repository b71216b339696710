//! Checkpoints, restores, verification and draining, on real clusters.

mod advice;
mod awaiting;
mod choosing;
#[path = "../common/mod.rs"]
mod common;
mod drained_disks;
mod draining;
#[path = "../../../config/tests/etcd_server/mod.rs"]
mod etcd_server;
mod firewalls;
mod formats;
mod giving_up;
mod histories;
mod keeping;
mod lab;
mod lineage;
mod marks;
mod melee;
mod one_table;
mod outlasting;
mod overlapping;
mod quota;
mod ranking;
mod replicas;
mod restored_snapshots;
mod restoring;
mod saving;
mod scheduled;
mod stopping;
mod trailing;
mod uncounted;
mod unreadable;
