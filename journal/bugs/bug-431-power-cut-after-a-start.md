# Bug 431: a power cut soon after a start undid every update since the start

Found by a tester of acc21263, on real processes. [Its other half](bug-431-shutdown-drops-the-queue.md) is about SIGTERM.

**How it showed.** With 1 GB a node, none of 3.5 s of updates came back.

**Cause.** A new history has no chains until its bases have been written, and the cluster took updates meanwhile.

**Fix.** P21 of [the rules](../rules-of-disks.md). Meanwhile the bases are copied 16 pieces at a time, and go to the disk without waiting for the next 100 ms.

**Test.** `changes_wait_until_the_new_history_is_on_the_disks` in `stories/cluster/redo/mending.rs`. In the tester's script, 207 of 210 updates now come back.
