# Bug 130: closed shards waited for the probation of the member that had room for them

A tester found it. It is fixed.

**How it showed.** The tables fitted on five nodes and not on four, with `--log 1MiB`. A member paused for 0.5 s, came back, and paused for 1 s. It was found `behind`, its spares filled, and their shards were
[closed](bug-69-log-fills-in-rebuild.md#a-full-spare-stopped-every-shard). An update then waited for 6 s after the member had woken. There was no wrong answer.

**Cause.** A member that has relapsed is kept out for 7 s, which is meant to save the others time. That took no account of shards which only its return could open.
A sibling had no limit in time: such a member also stays out until its successors have been copied, and some of its shards may have a successor while others are closed.

**Fix.** Both are waived for a member that has a replica of a closed shard and does not count as one while it trails (`is_missed_by_a_closed_shard` in `node/reconfig/selection.rs`).
It must still have been prompt for 0.5 s, and it comes back in the usual way. No right answer depends on when it does.

**What was rejected.** To waive them whenever any shard is closed was not tried. Shards may stay closed for hours after a node is lost, and a member that is slow under load would be tried again and again meanwhile, to no purpose.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/needed_for_room.rs`. In the first two an update waits for over 5 s without the fix. The third shows that a member which keeps pausing still stays out.
The tester's case was run again on real processes. The wait was 5.9 s without the fix, and 0.3, 0.3 and 0.5 s with it. The simulator's nodes always have room, so it does not reach this.

**Cost.** No format changed. In a cluster with no room for its shards, a member that keeps relapsing is tried again each time that those close. Each try costs the others changes of map, and may throw away its successors' copies.

**Checked by a tester who did not write it.** With a member that was draining, kept pausing, or had a narrow link, the longest waits fell from 6 to 27 s to 1.5 s at most. Each pause costs about three changes of map while shards are closed.
Two waits of over 5 s on links of 8 and 60 Mbit/s were not traced. By the code, a member on probation still waits its 7 s if it has room for a closed shard but no replica of one. That was not shown on real processes.

The waits that are left here were taken up again as [bug 219](bug-219-slow-machines.md).

**Another try.** The audit's `narrow-link-no-room` was run on two cores with other figures, three times each. At 60 Mbit/s the longest wait was 0.3 s, and 0.7 s if the member was also
paused for 1 s and set aside. At 8 Mbit/s with that pause it was 2.9 s. So that wait is no longer listed as a known issue. Nor is the one
[after drops on 64 machines](../rebuild.md#on-64-real-machines), whose cause has a story, and which [did not return](../sixty-four.md) there with fewer records. It was not tried again at full size.
