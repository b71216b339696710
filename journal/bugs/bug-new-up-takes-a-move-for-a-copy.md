# `farline up` ended a running cluster that it took for a copy

Found by a tester.

**How it showed.** The contents of a running cluster's directory were moved into a new one. `farline up` there succeeded, and the nodes ended.

**Cause.** The [fix for copies](bug-new-down-on-a-copy.md) took all entries of a directory with another inode and path for ended, without looking at their locks.

**Fix.** An entry that is locked, or was written on another machine, counts in a copy too. Clients still take such a directory for a copy, and find no cluster there until its contents are moved back.

**Test.** `a_directory_into_which_a_running_cluster_has_been_moved_is_no_copy` in `crates/cli/tests/local.rs`.

**Cost.** A copy that is made of hard links, or brought from another machine while its nodes ran, is refused until its `processes/` is removed.
