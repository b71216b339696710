//! E14: finds the changes to some shards that a member has in its inboxes, and that no record here shows. They are in its copies
//! of other members' posts, and in its own posts of the cuts that it has yet to apply.

use crate::map::Position;
use crate::model::ids::ShardId;
use crate::node::applier::{Applier, CutBatch};
use crate::node::replica::{Membership, Replica};
use crate::wire::edits::edits_with_operands;
use crate::wire::inbox::{Copy, Posted, groups};
use crate::wire::remnants::{BatchChanges, BatchName, Changes, FieldChange};
use std::collections::BTreeMap;
use zerocopy::IntoBytes;

/// About the most that one response has.
const RESPONSE_CHANGES: usize = 1 << 15;

impl Replica {
    /// Those of the batches that follow the one which is named, in the order in which they are applied.
    pub fn unsettled_changes(&self, shards: &[ShardId], after: Option<BatchName>) -> Changes {
        let (mut changes, mut count) = (Changes::default(), 0);
        let Some(membership) = self.membership.as_ref().filter(|it| it.role.lagging_max > 0) else {
            return changes;
        };
        let mut batches = membership.applier.tail.batches(&membership.applier.metadata, &membership.role.map);
        let name = |it: &CutBatch| (it.cut, it.writer.writer_id, it.batch);
        batches.sort_by_key(name);
        for batch in batches.iter().filter(|it| Some(name(it)) > after) {
            for (shard, found) in membership.changes_in(batch, shards) {
                count += found.len();
                changes.found.push(BatchChanges { batch: name(batch), shard, changes: found });
            }
            if count >= RESPONSE_CHANGES {
                changes.next = Some(name(batch));
                break;
            }
        }
        changes
    }
}

impl Membership {
    /// Each holder's post has the same changes to a shard, so the first that is whole counts.
    fn changes_in(
        &self,
        &CutBatch { cut, writer, batch }: &CutBatch,
        shards: &[ShardId],
    ) -> BTreeMap<ShardId, Vec<FieldChange>> {
        let Applier { inboxes, fetched, tables, tail, metadata, .. } = &self.applier;
        let mut words = Vec::new();
        let posted =
            Posted::find(inboxes, writer, batch).and_then(|it| it.copy_if_whole(inboxes, &mut words));
        let own = posted.map(|range| &words.as_bytes()[range]).or(fetched.get(writer.incarnation, batch));
        let own = own.filter(|_| cut > metadata.cut).map(<[u8]>::to_vec);
        let mut rulings = tail.cuts().filter(|it| it.number == cut).flat_map(|it| &it.rulings);
        let ruling = rulings.find(|it| (it.writer_id, it.batch) == (writer.writer_id, batch));
        let mut all = BTreeMap::new();
        for bytes in
            own.into_iter().chain(Copy::all(inboxes, writer, batch).filter_map(|it| it.entries(inboxes)))
        {
            let mut of_post = BTreeMap::<_, Vec<_>>::new();
            for group in groups(&bytes, 0..bytes.len()).filter(|group| group.has_edits()) {
                let Some(store) = tables.get(group.table) else { continue };
                // B2: a refused update changes nothing.
                let is_refused = |entry| {
                    group.is_guarded() && ruling.is_some_and(|it| it.refusals.has(group.guard(&bytes, entry)))
                };
                for entry in group.entries(&bytes).filter(|&entry| !is_refused(entry)) {
                    let Some(shard) = store.bounds.shard_of(entry.offset).filter(|it| shards.contains(it))
                    else {
                        continue;
                    };
                    let at = Position { shard, table: group.table, offset: entry.offset };
                    let (_, id) = store.shape.occupant(entry.offset);
                    let edits = group.pattern(&bytes).edits(store.shape.record_words());
                    let found = edits_with_operands(edits, &bytes, entry.operands);
                    let found =
                        found.map(|(span, change, operand)| FieldChange { at, id, span, change, operand });
                    of_post.entry(shard).or_default().extend(found);
                }
            }
            of_post.into_iter().for_each(|(shard, changes)| _ = all.entry(shard).or_insert(changes));
        }
        all
    }
}
