# Bug 498: the advised `recover --empty` never ended

Found by a tester who read the rules of disks, on real processes. It was never released in this form.

**How it showed.** After a plain stop whose logs were gone, the leader began round after round, "since a later history has begun". So did a forced restore beside a failed disk.

**Cause.** With no map, the blank receipt took the store's history, which each round has just raised above its own.

**Fix.** It takes the first history. The round numbers its own above the store's in any case.

**Test.** `a_cluster_whose_logs_have_gone_since_its_stop_can_begin_empty`.
