# Bug 360: the losers of a settled dispute hide the next rival from a stop

A tester (a model) found it. A dispute was settled, and a later backup of etcd still had its dead losers. That backup was restored while the
members could not reach etcd, and new nodes founded a second cluster. `farline stop` ended only those, and succeeded, as in [bug 343](bug-343-stop-beside-rivals.md).

**Cause.** The store has one place for displaced nodes, and nothing clears it when they end. The members that are displaced next leave it alone
(`custody.rs`).

**Fix.** The store has a list, with [an entry for each set](../histories.md#displaced-nodes). To clear the one place would not have helped a backup from before that.

**Tests.** `the_store_names_each_set_of_nodes_that_it_has_displaced` among the stories, and `nor_does_it_if_only_the_losers_of_an_earlier_dispute_have_ended` in `crates/cli/tests/checkpoints/awaiting.rs`.
