# Bug 114: giving a full spare room stopped every update

A tester found it in 2a6bcf5, the fix of [bug 69](bug-69-log-fills-in-rebuild.md#a-full-spare-stopped-every-shard), in two forms. It is fixed.

**How it showed.** No node had room for a lost node's shards, and those had been closed. The operator dropped a table, which made room for all. Over links of 16 Mbit/s, an update of a shard
that had three replicas then waited for 19 s. Adding a node cost up to 6.4 s in the same way, if another member was `late`.

**Cause.** A full spare counted a shard's images apart only while that shard had no room, or another spare. Once a copy was merely planned they counted again, though they go only when it is over.
So the log was more than full, and the sequencer took no batch until enough shards had been copied.

**Fix.** As an epoch ends, a member notes for each shard how many bytes of images were at rest. While it is full, so many stay counted apart, and only what is added counts against the remaining quarter
(`node/replica/budget.rs`). Only the counting has changed: no image moves or goes at another time than before.

**What was rejected.** Where the spare becomes the new replica, its old images could move into the table. But they may be from an earlier time as the spare, and a slot that is marked there passes for up to date.
A mistake about that has [lost updates before](bug-69-stale-image-moved.md).

A first draft counted apart all images of a shard whose new replica is on the spare. That missed the form with a `late` member, in which the full spare is not the new replica.

**Tests.** `updates_go_on_while_the_shards_that_now_have_room_wait_to_be_copied` and the story after it, in `crates/protocol/tests/stories/cluster/dropped_for_room.rs`. Without the fix an update waits in the first. In the second the late member is silent, so the full log has it replaced at once, and the story fails on that.
The tester's two cases were run again on real processes, once each, and the longest update took 0.66 and 0.14 s. The simulator's nodes always have room, so it does not reach this.

**Cost.** No format changed. A member stays full, and may exceed `--log` by a quarter, until copies have freed a quarter of its images. Until then its other logs have only that quarter, as they had while the shards were closed.
