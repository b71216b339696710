# Bug 409: a stop gave the logs up for a checkpoint with two copies

Found by a tester of [the restores](../one-way-to-come-back.md).

**How it showed.** One node of five was paused, and a stop saved 77 shards on two disks. Two other disks were lost. The next start deleted the logs, which had all that `sync` had confirmed, and the checkpoint lacked 11 shards.

**Cause.** Any checkpoint of a stop ended the logs.

**Fix.** One with fewer than three copies leaves them, and the next start is a recovery. If the checkpoint is the later and every disk is there, a supervisor reads it back and only then gives the logs up. Otherwise `status` names the command.
Waiting for a rebuild before the stop was the other way. It would not help with a hung disk, or with two machines left.

The first fix went on counting that checkpoint as the later under the next cluster's map, once its folders had gone. The tester found that within five minutes.

**Left.** `stop --checkpoint`, and a stop of a cluster whose store is a directory, still give the logs up. They say how many copies there are.
A power cut just as the start replaces the logs can leave the nodes waiting for logs, with no advice. `farline restore --force --nodes N --checkpoint NAME` then brings all back.

**Test.** `a_stop_whose_checkpoint_is_short_keeps_the_logs_so_that_two_disks_may_still_be_lost` in `crates/cli/tests/start/logged.rs`, and the next two.
