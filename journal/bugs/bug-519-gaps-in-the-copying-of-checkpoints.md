# Bug 519: gaps in the copying of checkpoints

Found by a tester who read the fix of bugs 481 and 486, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Three drains began while a checkpoint was saved. It was confirmed with three copies, and then had none. | A drain copied only what was marked. | It waits for a checkpoint in which its node has a part, and holds the schedule. | `drains_wait_for_a_checkpoint_that_counts_on_their_nodes` |
| An operator followed a refusal's advice, and deleted the only copy. | The advice was to delete the folder. | It is to move the folder to another machine. | `a_drain_is_refused_while_its_copies_have_nowhere_to_go…` |
| A drain left two copies, beside another that was refused, or beside two paused nodes. | The goal fell to the number of machines that were sure to stay and had answered. | With fewer than three of those, every node that may stay gets a copy, and one that has not answered is ground for a refusal. | `a_node_whose_own_drain_will_be_refused_takes_copies_too` |
| One hung disk kept a drain from ever beginning. | Its first copy held the turn, and each later one said that it was busy. | A node whose copy has stood still says that its disk hangs. | `a_drain_does_without_a_disk_that_hangs_in_a_copy` |
| A checkpoint had a drain refused. | It cleared the copy's new folder away as unfinished. | Nothing is cleared during a copy. | `a_new_checkpoint_leaves_the_folder_of_a_copy_that_is_under_way` |
| A forced restore counted damaged copies. | It read only one of each shard. | It reads them all, and other nodes make up for the damaged ones. | `a_damaged_copy_does_not_count` |
| A forced restore among three nodes was refused, since one's data directory had gone. An existing test found this. | That node still passed for one that can keep a copy. | It counts as having no directory. | `a_restore_does_without_a_data_directory_that_has_gone` |

**Cost.** A forced restore beside logs reads the checkpoint three more times. A drain waits up to 10 s for the mark of a checkpoint whose command has died.

**Left.** A folder's blocks lie end to end, so a damaged one cannot be replaced. If every node has the shard, as among three, a forced restore therefore goes on with fewer good copies, as the manual promises of damage.
A checkpoint that an operator begins between a drain's last look and the map that shows the drain still counts on that node. The command then takes a new one, and the libraries do not.
`checks/known/forced-restore-counts-damaged-copies.py` shows the first of these.
