//! P15: tells a client of an earlier cluster how much of that has come back in this one.

use crate::model::ids::CutNumber;
use crate::model::job::RECORDS_ARE_DUE;
use crate::model::job::StateId;
use crate::model::metadata::Metadata;
use crate::model::reach::Origin;
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::wire::message::{MAP_IS_CHANGING, Response};

pub fn tell_kept(shared: &Shared, replica: &Replica, asked: Origin) -> Response {
    let Some((map, metadata)) = replica.map().zip(replica.metadata()) else {
        return Response::NotNow(MAP_IS_CHANGING.into());
    };
    if metadata.is_restoring() || (shared.is_for_restore && metadata.table_changes == 0) {
        return Response::NotNow(RECORDS_ARE_DUE.into());
    }
    // A checkpoint that was taken after the last restore has only been named by a recovery, which has kept more.
    let began = metadata.last_restore.as_ref().map_or(0, |it| it.began);
    let is_only_named = |state: &StateId| {
        recovered(metadata, asked).is_some()
            && state.history == StateId::history_of(asked.cluster, asked.history, began)
    };
    let restored = metadata
        .restored_from
        .filter(|state| state.is_of(asked) && !is_only_named(state))
        .map(|state| state.cut);
    Response::Kept(map.cluster, recovered(metadata, asked).into_iter().chain(restored).min())
}

/// It knows only if every later history has begun with a recovery. A salvage gives up records of any age, and after a
/// repair the client may have seen other states under the same numbers.
fn recovered(metadata: &Metadata, asked: Origin) -> Option<CutNumber> {
    let line = Vec::from_iter(metadata.receipt.as_ref()?.line().skip_while(|&(origin, _)| origin != asked));
    let are_recoveries = line.windows(2).all(|pair| pair[0].0.cluster != pair[1].0.cluster);
    line.first().filter(|_| are_recoveries).map(|&(_, last_kept)| last_kept)
}
