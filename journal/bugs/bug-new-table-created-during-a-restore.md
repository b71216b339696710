# A table that was created during a restore could fail it

A tester suspected this, and a test showed it.

**How it showed.** A client created a table with a name from the checkpoint while that was being loaded. The restore failed at its last step, with the old tables gone.

**Cause.** Tables have passing names until they are whole, and nothing kept their real names free.

**Fix.** The sequencer creates no table while a restore is unfinished. To refuse only the checkpoint's names would have needed them in the metadata.

**Test.** `no_table_takes_a_name_that_a_restore_is_about_to_give` in `crates/cli/tests/checkpoints/overlapping.rs`.

**Cost.** After a restore that was cut short, no table can be created until it has been run again, or its tables have been dropped. The error says so.
