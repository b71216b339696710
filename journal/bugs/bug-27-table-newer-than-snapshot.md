# Bug 27: a table that was newer than the snapshot was read as zeros

**How it showed.** A client took a snapshot. A table was dropped and made again, or restored. The client opened it by name and read it at
the snapshot, and got zeros with no error. The review of 25be620 found it.

**Cause.** Nothing compared a table's age with the snapshot, and a record's version chain ends at the zeros of new memory.

**Fix.** A table's entry names the cut that created it, or that ended its restore. A read at an earlier snapshot ends as `SnapshotTooOld`,
on which `transact` starts again by itself. The check is in the engine, so it holds for Python and C too.

**Test.** The story `a_snapshot_from_before_a_table_was_created_or_restored_is_too_old_for_it`. A test in `crates/cli/tests/client/snapshots.rs`
required the zeros, and now requires the error.

**Cost.** The protocol has a new version. Checkpoints do not hold the entry, so their format is the same.
