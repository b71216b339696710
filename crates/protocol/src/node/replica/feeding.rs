//! What a member gives its redo log between two cuts. The applier and the replayer give it the chunks.

use crate::map::{Base, Inventory};
use crate::model::ids::{CutNumber, ShardId};
use crate::node::applier::Applier;
use crate::node::context::{Role, Shared};
use crate::node::recovery::Recovery;
use crate::redo::Source;
use std::collections::BTreeMap;

/// Only a member that serves has metadata and replicas that are all as of one cut.
pub fn between_cuts(
    shared: &mut Shared,
    role: &Role,
    applier: &Applier,
    recovery: &Recovery,
    is_serving: bool,
) {
    let Some(feed) = &mut shared.feed else { return };
    feed.follow(&role.map, role.me);
    let trailing = (!role.is_active).then(|| whole_followers(role, applier, recovery));
    let followed = Vec::from_iter(trailing.iter().flat_map(BTreeMap::keys).copied());
    if is_serving || !followed.is_empty() {
        let source = Source {
            map: &role.map,
            metadata: &applier.metadata,
            served: if trailing.is_some() { &followed } else { &role.served },
            trailing: trailing.as_ref(),
            region: &|table| &applier.tables.get(table).expect("the tables follow the metadata").region,
        };
        shared.wake = shared.wake.min(feed.observe(shared.now, &source));
    }
}

/// P3: the replicas from which a member that trails can write bases, and the cuts to which they have come.
fn whole_followers(role: &Role, applier: &Applier, recovery: &Recovery) -> BTreeMap<ShardId, CutNumber> {
    let Applier { metadata, tables, .. } = applier;
    // It is not told in which cut a table was dropped, so a base might lack one that its cut still had.
    // And a salvage changes records without a cut.
    if tables.changes != metadata.table_changes || !role.map.losses.is_empty() {
        return BTreeMap::new();
    }
    let (mut inventory, first) = (Inventory::default(), metadata.cut.max(role.map.history.first_cut()));
    recovery.list(&mut inventory);
    let whole = inventory.copies.iter().filter(|it| it.base == Base::Complete && it.applied >= first);
    whole.map(|it| (it.shard, it.applied)).collect()
}
