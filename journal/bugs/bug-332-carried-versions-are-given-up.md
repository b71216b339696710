# Bug 332: a table's last snapshot could still end as its records moved

A tester (a model) found it in e279908a, in three ways. Each ended a table's only snapshot or export with `SnapshotTooOld` in a
rolling replacement of the nodes.

**Causes.**

- A copy gave its older versions up after eight trips. Each pin of a single slot, which a distant client's read makes, adds a step
  to that slot's chain.
- A table that had been dropped made every one of those trips fail, and the other tables' versions were given up with it. A link that
  was reset for 80 ms did the same.
- A read, and a later copy, looked only at the newest replica. After a crash that is the rebuilt one, which alone has carried nothing.

**Fix.** There is no limit of trips. A dropped table is taken off the list. What one replica lacks, or has not given for a second, is
asked of the next, both by a copy (`node/recovery/carrying.rs`) and by a read (`client/read/round/follow_up.rs`).

To raise the limit alone was tried, and is not enough. A run's slots did not count as copied until their versions had come, so no log
could be replayed meanwhile. With a chain of 4,000 pins the log grew to 1,360 KB, against 108 KB with 300 pins, and a full log keeps
updates waiting. So the versions now come between two runs, as the interludes do, and are still wanted under a new map. The log then
stays at 102 KB.

A second link in each pinned version, which would skip the pins of slots, was not built. It would change what every reader follows.

**Tests.** The last five stories in `cluster/moved_snapshots.rs`. All end as `SnapshotTooOld` without the fix. The tester's three scripts
pass on real processes.

**Cost.** A join or a drain takes one more trip for each pin in the longest chain of a run, while the table's pin is within the history.
A version that no replica has costs three trips and not one, for a copy and for a read that then fails.
