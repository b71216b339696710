//! What a member gives its redo log between two cuts. The applier and the replayer give it the chunks.

use crate::node::applier::Applier;
use crate::node::context::{Role, Shared};
use crate::redo::Source;

/// Only a member that serves has metadata and replicas that are all as of one cut.
pub fn between_cuts(shared: &mut Shared, role: &Role, applier: &Applier, is_serving: bool) {
    let Some(feed) = &mut shared.feed else { return };
    feed.follow(&role.map, role.me);
    if is_serving {
        let source = Source {
            map: &role.map,
            metadata: &applier.metadata,
            served: &role.served,
            region: &|table| &applier.tables.get(table).expect("the tables follow the metadata").region,
        };
        shared.wake = shared.wake.min(feed.observe(shared.now, &source));
    }
}
