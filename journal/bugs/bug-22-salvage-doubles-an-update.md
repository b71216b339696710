# Bug 22: after a salvage, an update had happened twice

Found by the review of 25be620.

**How it showed.** The three holders of shard 0 applied a cut that had not reached the only other active member. A member that trailed replayed it.
The three died. After `salvage --confirm-ended` the writer was told that its batch had not happened, sent it again, and one addition of 1 read as 2.

**Cause.** With no witness, an epoch ends with the highest cut that an active member has, and a follower could be beyond that. There were three ways
to get there, and stories showed all three: replaying the log, copying slots from a source that was a cut ahead, and dropping a table on the word of a holder.

**Fix.** No follower takes anything of a cut that could still be lost.

- A holder sends a member that trails the log, and news of tables, only up to the last cut that it knows to have closed (`node/replica/mod.rs`).
  Every active member has that cut, so any salvage keeps it.
- An active member that copies a shard holds slots back until it has applied their cut itself (`node/recovery/copying.rs`).
- So a member that trails is often one cut behind. If the last cut changed no record, it still counts as having everything (`map/survey.rs`).

**Tests.** The first three stories of `salvage_without_a_witness.rs`.

**Cost.** No format changed. A member that trails is up to one cut, or one probe, further behind, and a chunk of a copy may wait for one cut. Neither was measured.
If a shard's three holders all crash within that time of an update, a salvage now gives the shard up, where the member that trailed might have had it.

**Not taken.** The review proposed to throw a follower away if it is beyond the last cut. That loses a whole shard for the sake of a few records.
