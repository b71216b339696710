# Bug 481: logs are deleted before the checkpoint that takes their place has been restored

It was a lead of the review of acc21263, and a story now shows the deletion. It is open. Nobody has shown a loss on real processes.

**What it takes.** The logs are stuck, so a stop saves a checkpoint, and that is short of copies. The next start gives the logs up for it. If the power fails and two disks are lost before
the restored tables are durable, shards can be gone that the logs had. After a forced restore the same holds, at the operator's word.

**Cause.** The cluster for the restore begins with a receipt that keeps nothing, and is durable, empty, within a second.

**A way, which was not built.** Its first receipt could keep R, as any recovery's does, and it could write no chain while its tables are due. Two things stand in the way.
The two states may have different numbers of shards (bug 410). And logs are mostly stuck because their disks are full, which then have no room for both.

**Test.** `the_logs_stay_until_the_checkpoint_that_takes_their_place_is_durable` is expected to fail.
