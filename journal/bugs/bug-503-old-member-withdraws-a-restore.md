# Bug 503: an old member of etcd hid a restore, and two sides served

Found by a tester who read the fix of bug 427, on real processes. One form came of that fix and was never released, and the other is in acc21263.

**How it showed.** One side of a split acknowledged a value. A snapshot of etcd was restored on two members under a new token, while the third was paused. The other side waited, as it should,
until that member woke. It then read the old value, and acknowledged another. If the old member was awake all along, acc21263 did the same.

**Cause.** Members with new ids count for nothing, so one old process won by one to none. But that a process has run on says nothing of the etcd that answers the reads.

**Fix.** An answer with another id of etcd's cluster is a break, and cannot be withdrawn. Any other is withdrawn only if most of the members have run on.

**Test.** `a_copy_in_another_etcd_is_a_break_though_the_first_runs_on`. A row of `a_break_is_withdrawn_only_if_the_late_answers_outvote_it` had required the mistake, and now forbids it.
