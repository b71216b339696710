# Bug 75: overload alone had a healthy member replaced

Found by the review of 25be620, in the simulator, with logs of 1 to 32 KiB.

**Cause.** A member that trailed for load alone was replaced as soon as any log was half full, however soon it would have caught up. The copying then added to the load.

**Fix.** A member that responds is replaced only when the sequencer finds the log *overdue* (`node/strain.rs`): it has been over half full for 5 s in which no cut took 50 ms, or full for 1 s on end.
The first means that the member is slow though the others are not. The second means that it makes no room even while updates wait for it. One that does not respond is replaced as soon as before.

**Tests.** The stories `a_member_that_responds_is_not_replaced_for_its_log_while_the_cluster_is_overloaded` and `one_that_stays_behind_though_cuts_are_quick_is_replaced`.
The simulator's `overload_has_no_member_replaced_however_small_the_log_is` runs the review's script. That failed under 4 of 24 seeds of traffic, and now under none of 48. Nor does its script with reset links, which failed under 1 of 24.

**Cost.** A member that really is too slow is replaced up to 5 s later, so the log fills more often, and updates may then wait for up to 1 s more. While every cut is slow, it sets the pace of updates once the log is full.
A node's status has two more fields, so the protocol's version rose.

**What is left.** A member that is so overloaded that it answers no probe for 1 s, or frees nothing of a full log for 1 s, is still replaced.
