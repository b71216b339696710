//! Has the leader of a recovery found the cluster into which a checkpoint is loaded, when the old one cannot serve.
//!
//! The new cluster has no tables and takes none but a restore's. So no older state is served in between.

use super::sources::{self, Sources, Wanted};
use super::{Restore, bootstrap, census};
use crate::jobs::Progress;
use crate::recover::{self, Prospect};
use farline::rpc::{self, Rpc};
use farline::{Error, Result};
use farline_protocol::map::{Configuration, Map};
use farline_protocol::model::ids::Epoch;
use farline_protocol::wire::comeback::Order;
use farline_protocol::wire::message::Response;

/// Gives up the cluster that the store has `stored`, once any checkpoint that is `wanted` has been found whole, and fits.
pub fn begin_anew(
    cluster: &str,
    (stored, prospect): (&Configuration, &Prospect),
    restore: &Restore,
    wanted: Option<Wanted<'_>>,
    has_changed: &mut bool,
    observe: &mut dyn FnMut(Progress),
) -> Result<Option<Sources>> {
    let mut client = rpc::open_without_map(cluster)?;
    let find = |wanted| sources::find(&mut client, &prospect.nodes, wanted, &restore.from, None, observe);
    let checked = wanted.map(find).transpose()?;
    let answers = client.ask_each(prospect.nodes.iter().map(|&node| (node, census::probe((0, Epoch(0))))));
    let founders = Vec::from_iter(answers.into_iter().filter_map(|answer| match answer {
        Ok(Response::Status(status)) => Some(status.member),
        _ => None,
    }));
    let tables = checked.as_ref().map_or(&[][..], |it| &it.tables);
    let plan = |shards| bootstrap::plan_with(shards, Epoch(1), &founders, tables).map(|_| shards);
    // More founders get more shards, and a table takes a slot in each.
    let shards = plan(Map::usual_shards(founders.len()))
        .or_else(|lack| stored.map().map_or(Err(lack), |old| plan(old.shards.len() as u16)))
        .map_err(|rejection| Error::unexpected(Response::Rejected(rejection)))?;
    let without = if restore.confirm_ended { prospect.missing.clone() } else { Vec::new() };
    let order = Order { without, is_empty: true, shards_for_restore: Some(shards), ..Order::default() };
    recover::carry_out(cluster, stored, order, |_| {
        observe(Progress { stage: "bootstrapping", done_bytes: 0, total_bytes: 0 })
    })?;
    *has_changed = true;
    Ok(checked)
}
