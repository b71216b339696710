# Bug 420: the cluster went back by itself while two disks were missing

Found by a tester of acc21263, on real processes.

**How it showed.** Five nodes ended on SIGTERM, and two started again before their disks were mounted. The cluster came back without 100 updates that those disks had.

**Cause.** With a current map, the roll was not checked, and a member counted as ended on its successor's word.

**Fix.** It goes on by itself only with every disk of the roll (P10).

**Test.** `it_does_not_go_back_by_itself_without_a_disk…` in `stories/cluster/redo/verdicts.rs`.

**Cost.** After a cut that costs a disk, even nodes that have left word need the printed command.
