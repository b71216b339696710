# Bug 419: new nodes founded a second cluster in an emptied store

Found by a tester of acc21263, on real processes. [Its other half](bug-419-lock-on-a-file-server.md) is about file servers.

**How it showed.** etcd lost its data while three nodes were paused. Three new ones founded an empty cluster, and both confirmed updates.

**Cause.** An emptied store has the very bytes of a new one.

**Fix.** P22 of [the rules](../rules-of-disks.md): founding takes a permit, which the first cluster spends.

**Test.** `nodes_with_empty_disks_found_nothing_in_a_store_that_was_emptied` and `a_permit_works_once` in `stories/cluster/redo/giving_up.rs`.

**Cost.** Whoever uses an old secret with a new etcd runs `farline restore --empty` once. A snapshot of etcd from between a stop and the next start still has a permit, so the nodes of an etcd cluster still wait for a map to be put back.

**What is left.** A store that goes back to before the first map has its permit again. `checks/known/second-cluster.ron` still fails for 4 seeds of 42. It had been deleted unrun, and the second reader of the changed tests noticed.
