# Restore looked only at the disks of the first nodes to enrol

Found by a tester.

**How it showed.** More nodes were started after a power cut than `--nodes` said. Restore brought back an older checkpoint, or said that shards had no good copy, though the newest was whole on running nodes.

**Cause.** The first map has only as many nodes as it waited for, and restore asked only its members.

**Fix.** Restore waits for the nodes that have applied to join, for up to 10 s, and for 1 s in any case if it has bootstrapped the cluster. It also asks those that have still not joined, and those that answered before the old map was cleared.

**Test.** `a_restore_finds_the_checkpoint_on_nodes_that_the_first_map_did_not_wait_for` in `crates/cli/tests/checkpoints/restoring.rs`.

**Cost.** A restore after a power cut takes 1 s longer. A status names the applicants.
