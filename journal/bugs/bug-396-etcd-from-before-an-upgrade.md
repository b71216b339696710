# Bug 396: etcd from before an upgrade made the nodes delete their logs

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** etcd was restored from a backup of the stop before an upgrade, and all nodes were restarted. They founded an empty cluster, and what `sync` had confirmed was gone.

**Cause.** A store that named a stop and knew no earlier cluster counted as leave to do without any log.

**Fix.** Only a cluster that the store has given up may be done without, and that list now outlasts an upgrade.

**Test.** `a_store_that_has_gone_back_to_an_earlier_stop_costs_no_log` in `crates/protocol/tests/stories/cluster/redo/coming_back.rs`.
