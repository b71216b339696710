# Bug 300: one node that cannot start a thread makes every checkpoint fail

A model that tested the fix of bug 194 found it. A node within 1 MB of its `ulimit -v` serves on, but cannot start the thread of a
job, and that failure ends the whole save.

**Fix.** Such a node counts as absent, as one without a disk does. A thread in reserve was not built, because a save also needs
buffers, and a failed allocation would end the node.

**Test.** `a_node_that_cannot_start_a_thread_keeps_no_other_from_saving` in `crates/cli/tests/checkpoints/stopping.rs`.

**Cost.** That node's shards have one copy fewer in the checkpoint, which the command reports.

**A tester broke the first fix.** The command now went on to the scan, whose two piles take 192 MiB of addresses. The node waited
for those, and with three nodes all updates stopped. A node now asks first whether it can have them, and is left out if it cannot.
`a_node_with_no_addresses_for_a_scan_is_left_out_and_serves_on` in `saving.rs` shows that.
