//! Bootstraps a cluster anew, when its map names nodes that are gone.
//!
//! After a power cut the configuration store still holds the old map, and the restarted nodes wait for its members.
//! Clearing that map makes every node that polls the configuration store drop what it holds and bootstrap a new one.

use crate::surveyed::{ANOTHER_CLUSTER, Surveyed};
use farline::rpc::draw_random;
use farline::{Error, Result};
use farline_config::{ConfigStore, Version};
use farline_protocol::map::{Configuration, Founding, Map, Member};
use farline_protocol::model::ids::Epoch;
use farline_protocol::model::table::TableSpec;
use farline_protocol::node::would_take_restore;
use farline_protocol::wire::message::{Rejection, Response};
use std::net::SocketAddr;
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

/// Returns whether the configuration store was still at `version`.
pub fn swap(
    config_store: &mut ConfigStore,
    version: Option<Version>,
    configuration: &Configuration,
) -> Result<bool> {
    Ok(config_store.swap_sealed(version, &configuration.to_stored()).map_err(failed)?.is_some())
}

/// Asks the nodes that wait beside `map` to make themselves known, and returns those that have so far.
pub fn call_the_roll(config_store: &mut ConfigStore, map: &Map) -> Result<Vec<SocketAddr>> {
    let mut answered = Vec::new();
    Surveyed::Map(map).amend(config_store, &mut false, |stored| {
        if stored.roll_call == Some(map.epoch) {
            answered.extend(stored.founders.iter().map(|founder| founder.address));
        } else {
            (stored.founders, stored.roll_call) = (Vec::new(), Some(map.epoch));
        }
        Ok(())
    })?;
    Ok(answered)
}

/// The first map in which `founders` have room for `tables`. More founders get more shards, and a table takes a slot in
/// each. So if they have no room that way, they keep as many as the `old` map had.
pub fn plan(old: &Map, epoch: Epoch, founders: &[Member], tables: &[TableSpec]) -> Result<Founding> {
    let with_shards = |shards| plan_with(shards, epoch, founders, tables);
    with_shards(Map::usual_shards(founders.len()))
        .or_else(|_| with_shards(old.shards.len() as u16))
        .map_err(|rejection| Error::unexpected(Response::Rejected(rejection)))
}

/// The same with just so many shards.
pub fn plan_with(
    shards: u16,
    epoch: Epoch,
    founders: &[Member],
    tables: &[TableSpec],
) -> Result<Founding, Rejection> {
    let addresses = founders.iter().map(|founder| founder.address).collect();
    let founding = Founding { cluster: draw_random(), shards, addresses };
    would_take_restore(&founding.draw(epoch, founders.to_vec()), tables.to_vec()).map(|()| founding)
}

/// Removes the map that was `surveyed` from the store, and lets `prepare` say how the next cluster is to begin, given what
/// the store held before. A proposal is no obstacle, since one that is blocked leads to no map.
pub fn clear(
    config_store: &mut ConfigStore,
    surveyed: Surveyed<'_>,
    has_changed: &mut bool,
    prepare: impl Fn(Configuration, &mut Configuration) -> Result<()>,
) -> Result<()> {
    let cleared = surveyed.amend(config_store, has_changed, |stored| {
        let before = std::mem::replace(stored, stored.cleared(None));
        prepare(before, stored)
    })?;
    cleared.map(drop).ok_or_else(|| Error::Failed("the map has just changed, so nothing was done".into()))
}

/// The nodes draw the first map when as many have come as they were told to wait for, and as were planned. This draws it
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
            if stored.opened.is_none() && enough.is_some_and(|enough| stored.founders.len() >= enough) {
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
