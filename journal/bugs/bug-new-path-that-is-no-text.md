# A checkpoint ended every node if the path of its data directory was not UTF-8

A tester found it. All nodes ended together, so it lost every record.

**Cause.** A node lists its checkpoints with their real paths. A message carries a path as text, and encoding one was taken to be unable to fail.

**Fix.** Listing and saving fail with an error that names the path. To refuse it as the node starts would not have been enough, since a folder can be renamed later.

**Test.** `a_data_directory_whose_path_is_not_utf_8_fails_a_checkpoint_and_ends_no_node` in `crates/cli/tests/ended_nodes.rs`.

**Cost.** None. Such a directory can hold no checkpoint.
