# Bug 146: after a stop with no tables, a restore brought dropped ones back

A model that tested 1839ed06 found it.

**How it showed.** All tables were dropped, and the cluster was stopped. The usual `farline restore` brought one back with old records.

**Cause.** Such a stop takes no checkpoint, and the restore knew nothing of it.

**Fix.** The stop [records](bug-144-restore-takes-an-older-checkpoint.md) that there were no tables, and a plain restore then asks for a name. A cluster that has never had a table leaves the record as it was. The Slurm script recommends no restore after such a stop.

**Test.** `tables_that_were_dropped_before_a_stop_come_back_only_if_they_are_asked_for` in `crates/cli/tests/checkpoints/choosing.rs`, which failed without the fix.

**Cost.** A script that always runs `farline restore` after a start gets status 1 there, as it does when there is no checkpoint.
