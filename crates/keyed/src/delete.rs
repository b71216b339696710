//! Deleting keys. An entry is simply made vacant, so deletions leave nothing for a search to step over.

use crate::keys::first_positions;
use crate::layout::VACANT;
use crate::{KeyedTable, Keys};
use farline::{Client, Result};

impl KeyedTable {
    /// Deletes the keys that are present, each as one step, and gives the id that each had if this call deleted it.
    ///
    /// No other key ever gets that id, nor does the same key if it is inserted again. Errors are as for
    /// [`insert`](Self::insert).
    pub fn delete(&self, client: &mut Client, keys: &(impl Keys + ?Sized)) -> Result<Vec<Option<u64>>> {
        let work = client.take_on();
        let packed = keys.packed(self.key_type())?;
        let keys = Vec::from_iter(packed.chunks(self.key_bytes()));
        let fates =
            self.in_rounds(client, work.handover(), &keys, &first_positions(&keys), |_, sighting, open| {
                let (mut present, settled): (Vec<_>, _) =
                    (0..open.len()).partition(|&key| sighting.spots[key].found.is_some());
                let mut plan = self.plan(settled);
                for group in sighting.groups(&mut present) {
                    let bucket = sighting.bucket(group[0]);
                    let update = plan.changes.begin(bucket, bucket.depth().expect("it owns a key"));
                    for &key in group {
                        let (place, id) = sighting.spots[key].found.expect("it is present");
                        plan.changes.set_entry(bucket.number, place, VACANT);
                        plan.changes.delete(id);
                        plan.changed.push((key, id, update));
                    }
                }
                Ok(plan)
            })?;
        Ok(fates.into_iter().map(|(id, is_changed)| id.filter(|_| is_changed)).collect())
    }
}
