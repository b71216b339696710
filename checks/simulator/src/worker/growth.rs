//! The answers that an order to grow or rename a table may get.

use crate::workload::{Task, Workload};
use farline_protocol::Time;
use farline_protocol::map::Map;
use farline_protocol::wire::message::{Rejection, Response};
use std::sync::Arc;

/// What has happened, for the diary, or `None` if a cluster that has had these `maps` may not respond so.
pub fn judge(
    workload: &mut Workload,
    task: &Task,
    response: &Response,
    maps: &[(Time, Arc<Map>)],
) -> Option<&'static str> {
    match (task, response) {
        (&Task::Grow(table, record_count), Response::Described(after)) => {
            workload.follow_growth(after);
            let is_whole = after.map.short_shards() == 0;
            let what =
                if is_whole { "order: table grown" } else { "order: table grown while a shard was short" };
            (after.table(table)?.shape.record_count >= record_count).then_some(what)
        }
        (Task::Grow(..), Response::Rejected(Rejection::Invalid(_))) => {
            (!maps.last()?.1.losses.is_empty()).then_some("order: no growth beside lost records")
        }
        // Another may have renamed it since.
        (&Task::Rename(table, _), Response::Described(after)) => {
            let name = &after.table(table)?.spec.name;
            (after.tables.iter().filter(|it| it.spec.name == *name).count() == 1)
                .then_some("order: table renamed")
        }
        (Task::Rename(..), Response::Rejected(Rejection::TableExists(_))) => Some("order: the name is taken"),
        _ => None,
    }
}
