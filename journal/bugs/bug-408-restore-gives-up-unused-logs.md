# Bug 408: a restore that was not forced gave up logs which the nodes had been started without

Found by a tester of [the restores](../one-way-to-come-back.md).

**How it showed.** After a stop into the logs or a power cut, the nodes were started with `--redo off`. A restore without `--force` succeeded, and the next start deleted the logs.

**Cause.** Only logs that were in use counted.

**Fix.** The restore heeds the stop's record in the store, and a node tells the leader of a log in its `--data` that it does not use.

**Left.** After a power cut, nothing tells of logs that are neither in use nor in `--data`, such as those on a disk that is not mounted.

**Test.** The first test of `crates/cli/tests/start/logged.rs`, and `nor_does_a_restore_give_up_logs_that_the_nodes_were_started_without_after_a_power_cut`.
