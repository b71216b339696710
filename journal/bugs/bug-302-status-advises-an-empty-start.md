# Bug 302: `status` advises an empty start beside a checkpoint

A model that tested the fix of bug 152 found it. A node reads its newest checkpoint only as it starts, and `status` goes by that.
The advice removes no checkpoint.

**Fix.** Before it says that restarted nodes have no checkpoint, `status` has them list their disks, as a restore would. To have
each node read its disk every second was not built, since a `status` just after the copying would still be wrong.

**Test.** `status_advises_no_empty_start_if_a_checkpoint_has_reached_the_disks_since_the_nodes_started` in
`crates/cli/tests/checkpoints/awaiting.rs`.

**Cost.** In that one state, a disk that hangs holds `status` up for as long as it would a restore.

**A tester found the rest.** While the disks were still away, `status` advised the empty start, though the configuration store knew of
a checkpoint. It now names that one, and says to bring its disks back. The same test shows it.
