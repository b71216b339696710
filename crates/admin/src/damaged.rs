//! Checkpoints of tables that have lost records in a salvage.
//!
//! The nodes save what is left of such a table under another name, and as another table. That is no substitute for the whole
//! one, so the checkpoints from before the loss stay until the damaged table has been dropped, or its copy renamed.

use crate::schedule;
use crate::uncounted::Listing;
use farline::Client;
use farline::rpc::Rpc;
use farline_protocol::model::damaged;
use farline_protocol::model::job::StateId;

/// The checkpoints that are from before one of the cluster's tables last lost records. In doubt a checkpoint is among these.
pub(crate) fn from_before(client: &mut Client, listing: &Listing) -> Vec<StateId> {
    let description = client.description();
    let tables = description.tables.iter();
    let tables = tables.filter(|it| description.losses().affect(it.shape) || damaged::is_copy(&it.spec.name));
    let nonces = Vec::from_iter(
        tables.map(|it| damaged::nonce_of_copy(&it.spec, description.losses().lost_count(it.shape))),
    );
    let mut has_them_all = |state| {
        let saved = schedule::tables_of(client, listing, state).ok().flatten().unwrap_or_default();
        nonces.iter().all(|&nonce| saved.iter().any(|it| it.nonce == nonce))
    };
    listing.confirmed().into_iter().filter(|&state| !nonces.is_empty() && !has_them_all(state)).collect()
}
