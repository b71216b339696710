# Bug 437: `verify --disks` passed damaged logs

Found by a tester of disks.

**How it showed.** A flipped bit in the newest file, or in the label, gave status 0 and "all is the same".

**Cause.** Any bad frame in a run's last file was taken for a torn one, and the labels were not read.

**Fix.** A bad frame is damage if a sound one follows, or if the disk then ends before the cut that its label names. A damaged or missing label is a fault. Without a cluster, the disks must reach the last cut that a label names.
A recovery still takes such an end as torn, which loses nothing more.

**Test.** `damage_near_the_end_of_a_log_does_not_pass_for_a_torn_write` in `crates/cli/tests/reading_logs.rs`.

**Cost.** Damage to the very last frame passes if no label counts on that. A power cut that keeps a later frame and loses an earlier one is reported as damage.
