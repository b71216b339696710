# Bug 346: nodes that another cluster has displaced in etcd take no scheduled checkpoints

**Who found it.** A tester (a model) of the operator's tools.

**How it shows.** While an emptied etcd names a second, empty cluster, the nodes with the records take no scheduled checkpoint, and report no failure of one. They do warn of the dispute.

**Cause.** The sequencer takes a checkpoint as any client would, by the cluster's name. That leads to the other set, whose lack of tables counts as success.

**Fix.** The checkpoint fails unless the map that the name leads to has the sequencer's own node active. See [Histories](../histories.md#displaced-nodes).

**Test.** `nodes_that_a_second_cluster_has_displaced_report_that_their_scheduled_checkpoints_fail` in `crates/cli/tests/failover/forgetful_store.rs`.
