# `farline down` on a copy of a directory killed the running original

Found by a tester.

**How it showed.** A user copied a running cluster's directory. `farline up` on the copy advised `farline down`, which killed the original's nodes. `farline restore --force` on the copy rolled the original back.

**Cause.** An entry in `processes/` named a process, but not the directory that it belonged to. The copied map and secret likewise led clients to the original.

**Fix.** A cluster's directory records its own inode and path. Moving or mounting it changes at most one of those, so one in which both differ is a copy. A copy has no map, and no processes but those that hold its locks, until `farline up` starts a cluster there.

**Test.** `a_copy_of_a_directory_is_not_the_running_cluster` in `crates/cli/tests/local.rs`.

**Cost.** Each read of a directory's store reads one more small file.

**A tester found a sibling.** If `data` was a link, a copy shared it, and `down --discard-checkpoints` on the copy removed the running cluster's checkpoints. It now takes each data directory's lock first, and fails if a node holds that.
The test is `down_removes_no_checkpoint_of_another_clusters_node`.
