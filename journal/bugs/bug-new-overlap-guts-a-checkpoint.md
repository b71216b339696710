# Two overlapping checkpoints left a marked one that lacked shards

Found by a tester.

**How it showed.** Both failed, and after a power cut a plain restore chose the one that was marked, and refused.

**Cause.** The second began on some nodes and removed the first one's unmarked folders there, while the other nodes went on to mark theirs.

**Fix.** That of [bug 9](bug-09-unmarked-folder-removed.md): a saved folder goes only when no node has marked it, and all have promised not to.

**Test.** `a_node_that_begins_to_save_leaves_the_folder_that_another_checkpoint_is_about_to_mark` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** None beyond that of bug 9.
