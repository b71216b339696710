# Bug 251: one fast clock hid the age of all later checkpoints

A model that tested 1839ed06 found it. After a checkpoint from a machine whose clock was 8 hours fast, `checkpoint_age_seconds` stayed at 0. The age came from the name, and each name is raised above all earlier ones.

If a manifest was written more than 2 s before the time in its name, the file's time now counts. That holds for the metric, `status`, `checkpoint list` and `restore`. A time in the mark was not taken, since the file has one already.

`a_fast_clock_dates_no_checkpoint_in_the_future` in `crates/cli/tests/checkpoints/scheduled.rs` shows it. The cost is that a node with a slow clock makes a checkpoint seem older.
