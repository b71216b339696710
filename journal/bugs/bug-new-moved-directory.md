# Moving a local cluster's directory ended all its nodes

**How it showed.** The developer who fixed bug 1 found it while listing [the ways in which a node ends](../how-a-node-ends.md). Renaming the directory of a cluster that
`farline up` had started, or any folder above it, ended every node within half a second, with all the records.

**Cause.** A node ends when its cluster's directory has been deleted, since nothing could find it any more. It looked for its entry by path, and so took a move for a deletion.

**Fix.** It keeps the folder open, and looks for its entry there. It follows its configuration store too, and a data directory [inside the cluster's](bug-new-data-directory-put-aside.md) (`crates/node/src/whereabouts.rs`), so the cluster
goes on under its new name.

A first try followed only the entry, and a tester broke that twice. If `farline up` made a second cluster at the old path, the first wrote its checkpoints there, and at its next
failover took the second one's map and dropped its records.

**Tests.** `moving_a_local_clusters_directory_ends_no_node` and `a_cluster_that_is_moved_keeps_its_own_...` in `crates/cli/tests/ended_nodes.rs`.

**Cost.** Three descriptors. A move to another file system is still a deletion. A checkpoint that is under way during the move may fail.
