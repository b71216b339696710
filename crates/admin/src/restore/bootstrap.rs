//! Reads and changes the configuration store, and has nodes that wait there found a cluster.

use crate::surveyed::{ANOTHER_CLUSTER, Surveyed};
use farline::rpc::draw_random;
use farline::{Error, Result};
use farline_config::{ClusterName, ConfigStore, Version};
use farline_protocol::map::{Configuration, Map, Member};
use farline_protocol::model::ids::Epoch;
use farline_protocol::model::table::TableSpec;
use farline_protocol::node::would_take_restore;
use farline_protocol::wire::message::Rejection;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

pub const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(30);

fn failed(error: impl std::fmt::Display) -> Error {
    Error::Failed(format!("cannot use the configuration store: {error}"))
}

pub fn read_configuration(config_store: &mut ConfigStore) -> Result<(Option<Version>, Configuration)> {
    let (version, bytes) = config_store.read_proven().map_err(failed)?;
    let configuration = bytes.as_deref().map(Configuration::from_stored).transpose().map_err(failed)?;
    Ok((version, configuration.unwrap_or_default()))
}

/// The same for one who only looks at a recovery, which may be of an earlier build's cluster.
pub fn read_for_recovery(config_store: &mut ConfigStore) -> Result<Configuration> {
    let (_, bytes) = config_store.read_proven().map_err(failed)?;
    Ok(bytes
        .as_deref()
        .map(Configuration::from_stored_or_abandoned)
        .transpose()
        .map_err(failed)?
        .unwrap_or_default())
}

/// Returns whether the configuration store was still at `version`.
pub fn swap(
    config_store: &mut ConfigStore,
    version: Option<Version>,
    configuration: &Configuration,
) -> Result<bool> {
    Ok(config_store.swap_sealed(version, &configuration.to_stored()).map_err(failed)?.is_some())
}

/// P22: a permit for an empty cluster lapses when etcd is restarted, since that may be from a snapshot which has it still.
/// The nodes' own etcd ends and begins with them, and a directory is beside their logs.
pub fn lives_for_permit(cluster: &ClusterName) -> BTreeMap<String, String> {
    match cluster {
        ClusterName::Etcd { .. } if !cluster.is_guarded() => cluster.config_store().lives(),
        _ => BTreeMap::new(),
    }
}

/// P22: lets the nodes found the first cluster of a new secret. It does nothing if the store knows of any earlier one.
pub fn permit_first_cluster(cluster: &ClusterName) -> Result<()> {
    let mut store = cluster.config_store();
    let lives = store.read().map(|_| lives_for_permit(cluster)).map_err(failed)?;
    let permit = |stored: &mut Configuration| {
        if stored.stopped.is_none() && stored.opened.is_none() {
            stored.permit_founding();
            stored.permitted_in.clone_from(&lives);
        }
        Ok(())
    };
    Surveyed::Succession(None).amend(&mut store, &mut false, permit).map(drop)
}

/// P22: takes back a permit that the store may have only because it has gone back.
pub fn withdraw_lapsed_permit(store: &mut ConfigStore) -> Result<()> {
    loop {
        let (version, stored) = read_configuration(store)?;
        let is_at_stake = stored.opened.is_none() && !stored.permitted_in.is_empty();
        if !is_at_stake
            || store
                .has_run_since(&stored.permitted_in)
                .ok_or_else(|| failed("no member tells since when it has run"))?
            || swap(store, version, &stored.without_permit())?
        {
            return Ok(());
        }
    }
}

/// P22: lets the nodes found a cluster for a restore, in the place that the `forerunner` has left.
pub fn permit_for_restore(
    config_store: &mut ConfigStore,
    forerunner: Option<u64>,
    has_changed: &mut bool,
) -> Result<()> {
    let permit = |stored: &mut Configuration| {
        stored.is_for_restore |= stored.opened.is_none() && !stored.may_found;
        stored.permit_founding();
        Ok(())
    };
    Surveyed::Succession(forerunner).amend(config_store, has_changed, permit).map(drop)
}

/// Whether `founders` would have room for `tables` in so many shards. A table takes a slot in each.
/// Returns what each shard then takes.
pub fn require_room(shards: u16, founders: &[Member], tables: &[TableSpec]) -> Result<u64, Rejection> {
    would_take_restore(
        &Map::first_with_shards(draw_random(), Epoch(1), shards, founders.to_vec()),
        tables.to_vec(),
    )
}

/// The nodes draw the first map when as many have come as they were told to wait for. This draws it
/// once there are `enough`. It fails if another cluster has followed the `forerunner` and been given up meanwhile.
pub fn await_founders(
    config_store: &mut ConfigStore,
    forerunner: Option<u64>,
    enough: Option<usize>,
    is_for_restore: bool,
    has_changed: &mut bool,
) -> Result<()> {
    let started = Instant::now();
    loop {
        let stored = Surveyed::Succession(forerunner).amend(config_store, has_changed, |stored| {
            if stored.is_open_to_founders() && enough.is_some_and(|enough| stored.founders.len() >= enough) {
                stored.open_first_map(draw_random());
                stored.is_for_restore = is_for_restore;
            }
            Ok(())
        })?;
        let stored = stored.ok_or_else(|| Error::Failed(ANOTHER_CLUSTER.into()))?;
        if stored.opened.is_some() {
            return Ok(());
        } else if started.elapsed() > BOOTSTRAP_TIMEOUT {
            let advice = stored.trouble().unwrap_or("start more, or say how many will do (--nodes)".into());
            let count = stored.founders.len();
            return Err(Error::Failed(format!(
                "only {count} nodes have come to bootstrap the cluster anew: {advice}"
            )));
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
