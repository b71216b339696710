# Bug 419: new nodes founded a second cluster in an emptied store

Found by a tester of acc21263, on real processes. [Its other half](bug-419-lock-on-a-file-server.md) is about file servers.

**How it showed.** etcd lost its data while three nodes were paused. Three new ones founded an empty cluster, and both confirmed updates.

**Cause.** An emptied store has the very bytes of a new one.

**Fix.** P22 of [the rules](../rules-of-disks.md): founding takes a permit, which the first cluster spends.

**Test.** `nodes_with_empty_disks_found_nothing_in_a_store_that_was_emptied` and `a_permit_works_once` in `stories/cluster/redo/giving_up.rs`.

**Cost.** Whoever uses an old secret with a new etcd runs `farline restore --empty` once. A snapshot of etcd from between a stop and the next start still has a permit, so the nodes of an etcd cluster still wait for a map to be put back.

## A store that goes back to before the first map

That has its permit again. `second-cluster.ron` failed for 4 seeds of 42. It had been deleted unrun, and the second reader of the changed tests noticed.

**Fix.** Nothing in a store's data can show that it is a snapshot, but etcd is restored only by starting it anew (C11). So the permit of a new secret, or of a stop with no tables, notes when each member had begun.
The node that is about to record a first map asks them again, and withdraws the permit if most have been restarted. `farline restore` does the same before it goes by one.

**Options.** A permit that expires would fail whoever starts the nodes a day later, and would not help against a fresh snapshot. etcd's cluster id is the same after a restore with the same options. A note beside the secret is not on a new machine.

**Test.** `nor_do_they_in_an_etcd_that_has_gone_back_to_before_their_cluster` restores a real snapshot, and `a_permit_that_comes_back_with_the_store_founds_no_second_cluster` has the four seeds. All 42 pass.

**Cost.** If etcd is only restarted between such a permit and the start of the nodes, it takes the `restore --empty` that `status` names.

**What is left.** Some permits must outlast a restart of etcd, and carry no such note. After a stop with a checkpoint, the cluster serves nothing but that checkpoint.
The etcd that `farline start` runs ends and begins with the nodes, so there a restart looks just like a restore, and only the nodes' logs can object. An etcd that does not tell when it began gets no note either.
`checks/known/second-cluster-after-etcd-goes-back.py` shows the case of `farline start`.
