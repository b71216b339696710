# Bug 8: restore took the older checkpoint if a clock was fast

Found by the review of 25be620.

**How it showed.** A checkpoint was asked for from a machine whose clock was an hour fast. After a restore, a later checkpoint and a power cut, restore took the first again.

**Cause.** Checkpoints of different clusters were ranked by the time in their names, which was the clock of whoever asked.

**Fix.** That time is now raised above that of every checkpoint on the members' disks, and of the one that the cluster was restored from. Restore also never chooses a checkpoint that another descends from,
which covers those of earlier builds, and it names the checkpoints that it passed over. Checkpoints with the same cut are ranked too, so that two cannot remove each other.
The clock still ranks two checkpoints whose clusters shared neither a disk nor a history, and which `--from` brings together. Nothing else says which of those is newer.

**Test.** `crates/cli/tests/checkpoints/ranking.rs`, and a test in `crates/admin/src/restore/sources.rs` for the names of earlier builds.

**Cost.** After a checkpoint by a fast clock, the later ones carry its time until the clocks have passed it, and restore calls them "dated in the future". The files are as before.
