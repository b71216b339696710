# `down` on a copy stopped the original's nodes, if the copy was where the original had been

Found by a tester of the operator's tools.

**How it showed.** After `mv a c; cp -a c a` of a running local cluster's directory, `farline down` on `a` killed the nodes of `c`.

**Cause.** A directory passed for the original unless both its inode and its path had changed, and then every running process on its list was taken for its own.

**Fix.** If the inode has changed, a process counts only if it holds the lock on that very entry of the list.

**Test.** `down_on_a_copy_that_is_where_the_original_was_stops_none_of_its_nodes` in `crates/cli/tests/local.rs`.

**Cost.** None. A client that names such a copy still reaches the original's nodes, since it cannot tell the copy from a directory that was mounted anew.
