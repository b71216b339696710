# Bug 317: a large keyed update that named a dropped table changed the other tables

A model that tested 7fffed03 found it. It then failed as `Partial`, and could never be completed.

**Cause.** The update was checked against whatever the client last knew of the tables.

**Fix.** The client asks about the tables before it cuts an update into pieces. A table that is dropped between two pieces can still
leave it half done, which its error says.

**Test.** `a_large_update_that_names_a_dropped_table_changes_no_other` in `crates/cli/tests/group/keyed.rs`.

**Cost.** One more question for each update in pieces, and for each `split`.
