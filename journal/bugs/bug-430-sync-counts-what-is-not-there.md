# Bug 430: `sync` and `stop` counted a lost machine, one disk twice, and dead disks

Found by a tester of acc21263, on real processes. [Its other half](bug-430-sync-takes-memory-for-a-disk.md) is about tmpfs.

**How it showed.** In an idle cluster, `sync` confirmed at once with a machine destroyed or every disk dead. A disk that came back under another machine's name counted twice.

**Cause.** With nothing changed, `durable` rose with no write, on each member's last answer.

**Fix.** P9 of [the rules](../rules-of-disks.md): each `sync` waits for a receipt of its own, and counts each disk that has synced it once.

**Test.** `an_idle_cluster_confirms_nothing_on_the_strength_of_a_disk_that_has_died` and `nor_of_a_lost_machine` in `stories/cluster/redo/syncing.rs`, and [the tests on real processes](../testing-the-rules-of-disks.md).

**Cost.** An idle `sync` takes as long as any other. `status` still shows `durable` by the last answers, and names a disk that has died only once something is written.
