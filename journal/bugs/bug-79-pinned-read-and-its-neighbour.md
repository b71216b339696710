# Bug 79: a pinned read failed because another read shared its round

**How it showed.** Two reads were submitted at a snapshot of one table: one of that table, and one of another, which had changed much. Both ended as `SnapshotTooOld`.
The review of 25be620 found it.

**Cause.** Reads of one state share a round, and a round fails as a whole.

**Fix.** A read whose tables are all pinned shares a round only with others of its kind. Those still fail together, when the pinned snapshot itself has ended for one of their shards.

**Test.** The story `a_read_of_a_pinned_table_does_not_fail_with_a_read_of_another_at_the_same_snapshot`.

**Cost.** One more round where both kinds are in flight. It was not measured.
