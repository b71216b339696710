//! P15: tells a client of an earlier cluster how much of that has come back in this one.

use crate::model::history::History;
use crate::model::ids::CutNumber;
use crate::model::job::RECORDS_ARE_DUE;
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
    let restored = metadata.restored_from.filter(|state| state.is_of(asked)).map(|state| state.cut);
    Response::Kept(map.cluster, recovered(metadata, asked).into_iter().chain(restored).min())
}

/// Only the last history before this one counts. An earlier one may have ended in a repair, and its client may then have
/// seen other states under the same numbers.
fn recovered(metadata: &Metadata, asked: Origin) -> Option<CutNumber> {
    let receipt = metadata.receipt.as_ref()?;
    let &(history, last_kept) = receipt.earlier.last()?;
    // A cluster that is founded anew stays in the history of the one before it.
    let is_own = receipt.origin == asked.cluster || (receipt.earlier.len() > 1 && history != History::FIRST);
    (history == asked.history && is_own).then_some(last_kept)
}
