# Moving a local cluster's directory ended all its nodes

**How it showed.** The developer who fixed bug 1 found it while listing [the ways in which a node ends](how-a-node-ends.md). Renaming the directory of a cluster that
`farline up` had started, or any folder above it, ended every node within half a second, with all the records.

**Cause.** A node ends when its cluster's directory has been deleted, since nothing could find it any more. It looked for its entry by path, and so took a move for a deletion.

**Fix.** It keeps the folder open, and looks for its entry there. While the directory is elsewhere, the cluster is as one whose configuration store is down.

**Test.** `moving_a_local_clusters_directory_ends_no_node` in `crates/cli/tests/ended_nodes.rs`.

**Cost.** One descriptor. A move to another file system is still a deletion.
