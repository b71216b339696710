//! P6: puts receipts in cuts. What they say is decided in `node/durability`.

use super::draft::Draft;
use crate::map::Map;
use crate::model::metadata::Event;
use crate::model::receipt::Issue;

/// Adds the receipt that has been `issued`, if any. A new history's first cut has one in any case, since that records
/// where the last history has ended. It also records that a cluster which has come back `is_mended` (P21).
pub fn add_to(draft: &mut Draft, map: &Map, issued: Option<Issue>, is_mended: bool) {
    if is_mended && draft.metadata.is_mending {
        draft.record(Event::Mended);
    }
    let of_earlier_history =
        draft.metadata.receipt.as_ref().filter(|last| last.number.history != map.history);
    let carried_over = of_earlier_history.filter(|_| draft.is_first).map(|last| Issue {
        map: (map.cluster, map.history, map.epoch),
        claim: last.claim,
        roll: None,
        is_last_in_force: false,
    });
    if let Some(issue) = issued.or(carried_over) {
        draft.record(Event::Receipt(Box::new(issue)));
    }
}
