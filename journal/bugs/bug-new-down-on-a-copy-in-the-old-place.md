# `down` on a copy stopped the original's nodes, if the copy was where the original had been

Found by a tester of the operator's tools.

**How it showed.** After `mv a c; cp -a c a` of a running local cluster's directory, `farline down` on `a` killed the nodes of `c`.

**Cause.** A directory passed for the original unless both its inode and its path had changed, and then every running process on its list was taken for its own.

**Fix.** If the inode has changed, a process counts only if it holds the lock on that very entry of the list.

**Test.** `down_on_a_copy_that_is_where_the_original_was_stops_none_of_its_nodes` in `crates/cli/tests/local.rs`.

**Cost.** None. A client that names such a copy still reaches the original's nodes, since it cannot tell the copy from a directory that was mounted anew.

## Two more kinds of copy

Found by a tester who attacked this fix.

**How it showed.** `down` still killed the original's nodes from a copy that had the same inode number on another file system, and from one made of symbolic links.

**Cause.** The directory's record of its place has no device, and an entry that was a link was followed to the original's lock.

**Fix.** `down` no longer asks whether the directory seems a copy. Each entry records the device and the inode of the list in which it was written. A running process counts only if those are this list's,
or if it holds the lock on this very entry. An entry that is a symbolic link counts for nothing.

**What was not taken.** Asking for the lock alone. A node that is stopped as it starts has an entry and no lock yet, and would be left behind. And once a copy had been made of hard links, `down` could not tell the original from it.

**Test.** `down_stops_the_nodes_of_the_original_alone_however_it_was_copied` in `crates/cli/tests/local.rs`.

**Cost.** An entry has a second line, which earlier builds ignore. A client that names a copy with the same inode number still reaches the original's nodes.

## A copy whose folders are links

Found by another tester.

**How it showed.** After `mkdir c; ln -s lab/* c/`, with links that lead to `lab`, `farline down` on `c` killed the nodes of `lab`.

**Cause.** The entries were no links, but the list itself was one. So the list had the very device and inode that the entries record.

**Fix.** `up` and `down` refuse a directory whose list of processes is a link, before they stop or remove anything. To take such a list for empty would not do: removing its entries ends their nodes too.

**Test.** `a_directory_of_links_to_a_clusters_folders_is_neither_taken_down_nor_started` in `crates/cli/tests/local.rs`.

**Cost.** `processes` cannot be a link to another disk, as `data` and `logs` can.

## A client that names such a copy

The record of a directory's place now has its device and its time of birth too. A directory is a copy if its inode or its device has changed, and so has its path or its birth. That tells a copy in the original's place, and one in a snapshot of the file system, from a directory that was moved or mounted anew.

`down_on_a_copy_that_is_where_the_original_was_stops_none_of_its_nodes` now also asks the copy for its tables, and `crates/config/src/place.rs` has a test of each case.

The cost is that a directory which is both moved and given another device number counts as a copy, until `farline up` is run there. A copy in the original's place is still not told where the file system keeps no times of birth.
