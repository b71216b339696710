//! Bootstraps a cluster anew, when its map names nodes that are gone.
//!
//! After a power cut the configuration store still holds the old map, and the restarted nodes wait for its members.
//! Clearing that map makes every node that polls the configuration store drop what it holds and bootstrap a new one.

use farline::rpc::draw_random;
use farline::{Error, Result};
use farline_config::{ConfigStore, Version};
use farline_protocol::map::{Configuration, Founding, Map, Member};
use farline_protocol::model::ids::Epoch;
use farline_protocol::model::stop::Bequest;
use farline_protocol::model::table::TableSpec;
use farline_protocol::node::would_take_restore;
use farline_protocol::wire::message::Response;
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
    let (version, configuration) = read_configuration(config_store)?;
    if configuration.roll_call == Some(map.epoch) {
        return Ok(configuration.founders.iter().map(|founder| founder.address).collect());
    }
    if configuration.map().is_some_and(|stored| stored.epoch == map.epoch) {
        let asking = Configuration { founders: Vec::new(), roll_call: Some(map.epoch), ..configuration };
        swap(config_store, version, &asking)?;
    }
    Ok(Vec::new())
}

/// The first map in which `founders` have room for `tables`. More founders get more shards, and a table takes a slot in
/// each. So if they have no room that way, they keep as many as the `old` map had.
pub fn plan(old: &Map, epoch: Epoch, founders: &[Member], tables: &[TableSpec]) -> Result<Founding> {
    let with_shards = |shards| {
        let addresses = founders.iter().map(|founder| founder.address).collect();
        let founding = Founding { cluster: draw_random(), shards, addresses };
        would_take_restore(&founding.draw(epoch, founders.to_vec()), tables.to_vec()).map(|()| founding)
    };
    with_shards(Map::usual_shards(founders.len()))
        .or_else(|_| with_shards(old.shards.len() as u16))
        .map_err(|rejection| Error::unexpected(Response::Rejected(rejection)))
}

/// Removes `map` from the store, unless another has been opened. A proposal does not count, since one that is
/// blocked leads to no map. `plan` is given the epoch of the next first map.
pub fn clear(
    config_store: &mut ConfigStore,
    map: &Map,
    plan: impl Fn(Epoch) -> Result<Option<Founding>>,
    stopped: Option<&Bequest>,
    has_changed: &mut bool,
) -> Result<()> {
    loop {
        let (version, configuration) = read_configuration(config_store)?;
        if configuration.map().is_none_or(|stored| stored.epoch != map.epoch) {
            return Err(Error::Failed("the map has just changed, so nothing was done".into()));
        }
        let founding = plan(configuration.proposed.next())?;
        // A swap that gets no response may have been made.
        *has_changed = true;
        let is_for_restore = stopped.is_none_or(|it| it.checkpoint.is_some());
        let cleared =
            Configuration { is_for_restore, stopped: stopped.cloned(), ..configuration.cleared(founding) };
        if swap(config_store, version, &cleared)? {
            return Ok(());
        }
        *has_changed = false;
    }
}

/// The nodes draw the first map when as many have come as they were told to wait for, and as were planned.
pub fn await_founders(
    config_store: &mut ConfigStore,
    enough: Option<usize>,
    is_for_restore: bool,
    has_changed: &mut bool,
) -> Result<()> {
    let started = Instant::now();
    loop {
        let (version, mut configuration) = read_configuration(config_store)?;
        let count = configuration.founders.len();
        if configuration.opened.is_some() {
            return Ok(());
        } else if enough.is_some_and(|enough| count >= enough) {
            configuration.open_first_map(draw_random());
            configuration.is_for_restore = is_for_restore;
            *has_changed = true;
            swap(config_store, version, &configuration)?;
        } else if started.elapsed() > BOOTSTRAP_TIMEOUT {
            return Err(Error::Failed(format!(
                "only {count} nodes have come to bootstrap the cluster anew: start more, or say how many \
                 will do (--nodes)"
            )));
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
