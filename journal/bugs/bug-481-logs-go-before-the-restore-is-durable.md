# Bug 481: logs were deleted for a checkpoint that was short of copies

It was a lead of the review of acc21263. The tests below then showed the loss on real processes.

**How it showed.** The logs were stuck, and a member was paused, so a checkpoint had two copies. A start preferred it to the logs, or an operator restored it by force. The power failed before
the restored tables were durable, and two disks were lost. 11 to 15 shards of 128 were then on no disk, though the logs had had three copies of each.

**Cause.** The cluster for a restore is durable, empty, within a second, and its disks then delete the old logs. A stop gave logs up only for three copies, but a restore did not ask.

**Fix.** A restore that gives logs up first has the nodes [copy the checkpoint to three machines](../copying-checkpoints.md). If they cannot, it is refused, and the logs stay.

**Test.** The three in `crates/cli/tests/outlasting/copies.rs`. They replace a story which required the old log's files to stay. The protocol knows nothing of a checkpoint's copies, and still deletes those files.

**Cost.** Such a restore takes as much longer as the copies do. So does a forced restore from a backup that only one machine can read.

If no disk has room, the operator must make some, or give the old tables up by a command of its own. At first a forced restore went on in that case, with a note. But `status` advises that command, so it must be safe.
