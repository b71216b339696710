# Bug 497: a cluster that came back without room for every copy never took a change

Found by a tester who read the rules of disks, on real processes. It came of P21, and was never released.

**How it showed.** Four machines of five came back with full memories. `recover` never returned, and the `table drop` that would have made room waited too.

**Cause.** The wait ended only by a durable cut, a bad disk or a late receipt. A shard with two replicas gives none of those.

**Fix.** With short shards and no rebuild under way, there is nothing to wait for.

**Test.** `a_copy_that_has_no_room_keeps_no_change_waiting`.
