# A node followed a data directory that had been put aside

A tester found it. It lost data, and came of the fix for [a moved cluster](bug-new-moved-directory.md).

**How it showed.** An operator renamed a running node's data directory to keep it, and made a new one. The next checkpoint went into the one that was put aside, and removed the checkpoint there.
After a power cut, the nodes looked in the new one, and a restore took an old state.

**Cause.** Every node followed its data directory wherever that went, though only a local cluster is next started in its new place.

**Fix.** A data directory moves only with the cluster's directory, and only if it is inside that (`crates/node/src/whereabouts.rs`).

**Test.** `a_data_directory_that_is_put_aside_keeps_its_checkpoint_and_gets_no_other` in `crates/cli/tests/ended_nodes.rs`.

A second tester broke the first fix twice. A directory behind a link inside the cluster's was taken for one outside, and a restore failed if one node's directory had gone. The tests of those are
`a_cluster_whose_data_is_behind_a_link_keeps_its_checkpoints_when_it_is_moved` and `a_restore_does_without_a_data_directory_that_has_gone`.

**Cost.** None.
