//! What the supervisors of `farline start` tell each other of etcd's members. It is one value in that etcd, beside the map,
//! and is changed only by compare-and-swap. An etcd without it has the default.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Past;

/// All that etcd's own list of members lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Ledger {
    /// By the member's id.
    pub seats: BTreeMap<u64, Seat>,
    /// Every machine keeps a copy of this.
    pub past: Past,
    /// In a member that has been started from an old copy of its data and leads itself: where the real etcd is.
    pub superseded_by: Vec<String>,
}

/// What is known of one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Seat {
    /// The machine that it fails with, once its supervisor has said so.
    pub machine: Option<String>,
    /// Whether its node has been drained.
    pub is_leaving: bool,
    /// Whether its removal has been decided. That is never taken back, since the request may be on its way.
    pub is_dismissed: bool,
    /// Any supervisor that finds it silent says so, and any that finds it serving takes that back.
    pub service: Service,
}

/// Whether a member serves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// It did when it was last asked.
    #[default]
    Serving,
    /// Nobody has found it serving since this revision of etcd.
    Silent(u64),
    /// That has lasted too long, or its own supervisor has given it up.
    Gone,
}
