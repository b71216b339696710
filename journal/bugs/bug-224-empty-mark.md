# Bug 224: one empty mark cost a checkpoint that had been asked for

A model that tested 1839ed06 found it.

**How it showed.** On one disk, the mark of a scheduled checkpoint was empty, as a crash can leave it. The next checkpoint that was asked for removed the one before it from every disk.

**Cause.** Each node judged a folder's kind by its own mark. That node kept the folder when the others removed theirs, and the remnant then passed for the latest checkpoint that had been asked for.

**Fix.** The command's listing of all disks decides the kind, as for [bug 223](bug-223-overlap-removes-a-confirmed-one.md). A new mark gets its name only once it is synced. And a checkpoint that has lost a shard does not count among those that are kept.

**Test.** `an_empty_mark_on_one_disk_does_not_make_a_scheduled_one_pass_for_one_that_was_asked_for` in `scheduled.rs`, and `one_that_has_lost_a_shard_does_not_count_among_those_that_are_kept` in `keeping.rs`. Both failed without the fix. No test cuts the power between a mark's creation and its sync.

**Cost.** One rename for each mark.
