//! The one way in which a whole slot is put in a follower's table.

use crate::model::ids::TableId;
use crate::model::slot::{self, LOCK_WORD, Lock, NO_LINK, Ring};
use crate::node::store::{Store, Tables};

/// Writes a whole slot that has come from another member.
pub fn install(tables: &Tables, store: &Store, offset: u64, stamp: u64, slot: &mut [u64]) {
    // The lock word and the links mean something only where they came from.
    slot[LOCK_WORD] = Lock::FREE.0;
    // C7: this replica's own links would lead across a gap, unless it has had this very version.
    let is_same = store.stamp(offset) == stamp;
    let pinned = if is_same { store.link(Ring::Pinned, offset) } else { NO_LINK };
    slot::set_links(slot, Ring::Pinned.linked_to(0, pinned));
    if !is_same && store.link(Ring::Lasting, offset) != NO_LINK {
        store.set_link(Ring::Lasting, offset, NO_LINK);
    }
    let _held_until_written = offer_to_scan(tables, store.shape.table, offset, stamp);
    store.region.write(offset, slot);
}

/// A scan that began when this node last served the shard may still need the version that is about to go.
fn offer_to_scan(tables: &Tables, table: TableId, offset: u64, new_stamp: u64) -> Option<impl Sized> {
    let handover = tables.handover().filter(|handover| handover.cut.0 < new_stamp)?;
    let Store { shape, region, .. } = tables.get(table)?;
    let old: Vec<_> = region.settled(offset, shape.slot_bytes() as usize / 8).collect();
    handover.offer(table, offset, &old)
}
