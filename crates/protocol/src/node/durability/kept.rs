//! P15: tells a client of an earlier cluster how much of that has come back in this one.

use crate::model::ids::CutNumber;
use crate::model::job::RECORDS_ARE_DUE;
use crate::model::metadata::Metadata;
use crate::model::reach::Origin;
use crate::node::context::Shared;
use crate::node::replica::Replica;
use crate::wire::message::{MAP_IS_CHANGING, Response};

/// The client has watched the tables `since` they had changed so often.
pub fn tell_kept(shared: &Shared, replica: &Replica, asked: Origin, since: u64) -> Response {
    let Some((map, metadata)) = replica.map().zip(replica.metadata()) else {
        return Response::NotNow(MAP_IS_CHANGING.into());
    };
    if metadata.is_restoring() || (shared.is_for_restore && metadata.table_changes == 0) {
        return Response::NotNow(RECORDS_ARE_DUE.into());
    }
    let (recovered, last_restore) = (recovered(metadata, asked), metadata.last_restore.as_deref());
    // Cuts go on through a restore, so one that the client has outlived leaves it only what that checkpoint has.
    let kept = recovered.filter(|_| last_restore.is_none_or(|it| it.began <= since)).or_else(|| {
        let is_whole = last_restore.is_none_or(|it| it.is_finished) && map.losses.is_empty();
        let restored = metadata.restored_from.filter(|state| is_whole && state.is_of(asked, since))?;
        Some(restored.cut.min(recovered.unwrap_or(CutNumber::END)))
    });
    Response::Kept(map.cluster, kept, metadata.tables.values().filter_map(|it| it.spec.setback()).collect())
}

/// It knows only if every later history has begun with a recovery. A salvage gives up records of any age, and after a
/// repair the client may have seen other states under the same numbers.
fn recovered(metadata: &Metadata, asked: Origin) -> Option<CutNumber> {
    let line = Vec::from_iter(metadata.receipt.as_ref()?.line().skip_while(|&(origin, _)| origin != asked));
    let are_recoveries = line.windows(2).all(|pair| pair[0].0.cluster != pair[1].0.cluster);
    line.first().filter(|_| are_recoveries).map(|&(_, last_kept)| last_kept)
}
