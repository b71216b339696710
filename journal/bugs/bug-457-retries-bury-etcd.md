# Bugs 457 and 464: retries buried etcd

Found in runs on 256 machines, and traced by a tester on one. Bug 305 had the same cause.

**How it showed.** After two crashes and a pause of etcd, no failover came, while 48 machines made 760 calls a second. Of 63 `farline start --join` at once, 36 to 57 failed.

**Cause.** Every late request was given up with its connection, and repeated on a new one. The back-off was switched off by any member that refused, and each question of a supervisor had a pool of its own.

**Fix.** All of a process's requests [take turns](../one-request-at-a-time.md), and none is given up for being late. The back-off is gone. A supervisor without a member is patient.

**Test.** `a_crowd_that_waits_for_etcd_keeps_a_few_connections_for_each_node_and_gives_no_call_up` stalls 33 nodes. `crates/config/tests/store/lines.rs` counts for one process.

**Cost.** A call may wait for its turn as long as for its answer. The entry above has the rest.
