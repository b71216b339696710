# A forced restore gave the survivors up for files on a node that was about to end

Suspected by a tester of the operator's tools, from reading.

**How it showed.** A shard was lost, and a survivor that had been told to drain had the only copy of part of the checkpoint. `restore --force` checked that copy, and cleared the map.
A draining node with no tables has nothing to hand over, so it ended, and the restore failed after the survivors' records had gone. The files stayed on its disk.

**Cause.** The restore counted on any node that answered.

**Fix.** The files of a node that says it is draining do not count as copies, whether or not the cluster serves. If they are needed the restore changes nothing, and says to start that node again with the same `--data`.
Its marks still count, and so does the mark of a checkpoint that has been checked, so that its going never leads to an older checkpoint. To call the drain off was rejected, since an operator has been told that it cannot be.

**Test.** `survivors_are_not_given_up_for_a_copy_that_only_a_draining_node_has` in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** One more request to each node. A drain that is ordered after the check is like a crash at that moment: the restore ends with exit status 4, and can be run again.
