# Bug 429: after a power cut, updates were acknowledged while shards had one replica

Found by a tester of acc21263, on real processes.

**How it showed.** About 40 shards of 128 came back with one replica. One crash then lost an acknowledged update.

**Cause.** R is the highest cut that some disk reaches, so under load most chains fall short of it and are copied anew. The first map took updates at once.

**Fix.** P21 of [the rules](../rules-of-disks.md).

**Test.** `and_until_every_shard_is_in_three_memories` in `stories/cluster/redo/mending.rs`.

**Cost.** Changes wait at each start; [the figures](../what-the-fixes-cost.md) are 12 s in place of 5 with 1 GiB.
