# Bug 406: a restore that was not forced deleted the logs of nodes that had just started

Found when a test of etcd, which had relied on it, began to fail.

**How it showed.** Three nodes were killed after a `sync`. One was started with its disk at another address, beside two new ones, and a restore followed at once. It succeeded without `--force`, and the confirmed update was gone.

**Cause.** The command asked the nodes whether there were logs, and took the lack of an answer for a no. No node had begun to lead yet.

**Fix.** A restore no longer clears the map itself. It [waits for a leader](../one-way-to-come-back.md), who has read the disks, and orders that one.

**Test.** `three_nodes_find_each_other_through_etcd_serve_and_are_restored` in `crates/cli/tests/etcd.rs`.
