# Bug 18: a spare's log was lost with it, and `short_shards` returned to 0

**How it showed.** A member trailed and was well behind with the log. The spare of one of its shards crashed and was restarted.
`farline status` soon said that every shard had three complete replicas. The shard's two serving replicas then crashed, and every record of it was lost.
The review of 25be620 found it.

**Cause.** A replica that trails is a copy only together with the log that it has yet to replay. The map counted it by its records alone,
and nothing gives a stretch of log a new third machine.

**Fix.** For each shard the map now lists the *keepers* of each stretch of log that may still be needed, and strikes off those that are lost (`map/keepers.rs`).
A follower *counts* only while each stretch that it needs is on as many machines as the shard has replicas. Otherwise the shard is short, and is copied to another member,
by preference one that is not a keeper. The list is in the map because a former spare that merely trails says nothing when a map is drawn, and must still count.

Two siblings went with it. A follower that does not count is not made a serving replica until it has caught up in a later epoch, unless the shard has no better, since a serving
replica always counts. And a member that is `behind` or `drained` no longer counts, since its log may be dropped.

**Tests.** The three stories in `crates/protocol/tests/stories/cluster/spares.rs`. Each fails when the check of the keepers is taken out.

**Cost.** The map has two new fields, so the protocol's version rose. After a keeper's crash, some shards of a trailing member are copied that were not before, and a member that
returns at that moment needs one more change of map. A calm cluster does nothing more. Speed was not measured.

**What failed.** Counting no follower once any keeper had been lost was simpler. But then the crash of a serving replica had its trailing partner replaced for nothing.

**The review's script no longer reaches its crashes.** It needs a member that is 0.3 s away to keep its shards while it falls behind. Since the fix of [bug 67](bug-67-long-replay.md), that member is found `behind` and replaced,
and the script says that it could not run. So the evidence for this fix is the three stories, and the simulator's seeds that crash a spare and then two more nodes whenever no shard is short.
