# A checkpoint counted on nodes that were draining, and a drain did not mention checkpoints

A tester found both.

**How it showed.** A checkpoint during a drain said that every shard was on three machines, and replaced the one before, though one of those machines was leaving and a restore would not count its files.
And after three drains, the remaining disks could lack shards of the newest checkpoint. Nothing had told the operator to keep the drained nodes' disks.

**Cause.** A drain moves shards in memory, and not the files of checkpoints. Checkpoints counted every node that had saved.

**Fix.** A node that is draining still saves, but is not among a checkpoint's copies. So the checkpoint is reported as short, and keeps an earlier one that has more. Nor does such a node make another's folder spare.
`farline drain` and the documents say to keep the node's `--data` until a new checkpoint has been taken. To refuse a checkpoint of which some shard is only on draining nodes was rejected, since a drain
that is stuck would then block all checkpoints. It has 0 copies, and replaces only others like it.

**Tests.** Both in `crates/cli/tests/checkpoints/drained_disks.rs`.

**Cost.** A checkpoint during a drain takes room beside the last full one. `farline status` still knows nothing of checkpoints.
