# A member that was `behind` came back every 7 s, and so was never replaced

It was a lead from an earlier look at slow members. A story then showed it.

**How it showed.** A member was slow while it was active, and failed its trial while it trailed, so its shards were copied to others. With nothing left to do it caught up and looked well, and came back when its probation of 7 s was over.
That threw its successors' unfinished copies away. It was late again at once, and 3 s later the copies began anew. Each round held updates up for only 0.3 s. But no rebuild of over 4 s could ever end,
so the shards went on depending on a member that is too slow to take over, which is the window of [bug 67](bug-67-long-replay.md#what-is-open).

**Cause.** Whether a member may come back did not depend on why it trailed. Three serving replicas need no follower, so the next map dropped the successors.

**Fix.** A member that is `behind` after a relapse is not wanted back while a successor of one of its shards is being copied (`must_await_successors` in `node/reconfig/selection.rs`). It is still taken if there is no doing without it.
One that is `behind` for the first time still comes back, as it should after a single bad spell.

**Test.** `a_member_that_is_behind_again_after_a_relapse_does_not_come_back_to_undo_its_successors_copies` in `crates/protocol/tests/stories/cluster/detector.rs`. Without the fix, its member came back five times in 40 s.

**Cost.** Such a member stays out until the rebuild ends, even if it has been mended meanwhile. It then joins as a new node. Its shards count as under-replicated until then. No format changed.
