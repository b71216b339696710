# Bug 47: a disk that stopped answering hung the checkpoint

Found by the review of 25be620.

**How it showed.** `farline checkpoint` neither ended nor printed anything, and the timer would have started no other.

**Cause.** A node that said that its job was running was waited for without end.

**Fix.** A job that has made no progress for a minute fails, and the error names the node. That holds for every stage of a checkpoint, a verification and a restore. A client with a shorter timeout waits for twice that, and for at least 10 s. The systemd unit has a time limit too.

**Test.** `a_disk_that_stops_answering_fails_the_checkpoint` in `crates/cli/tests/checkpoints/saving.rs`.

**Cost.** A disk that stalls for over a minute and then recovers fails a checkpoint that would have succeeded. The stuck thread stays until the disk answers, and later checkpoints say that they went without that node.
