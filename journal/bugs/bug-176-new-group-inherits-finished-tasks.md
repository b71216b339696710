# Bug 176: a new group skipped the tasks that a half-removed one had finished

A model that tested 1839ed06 found it, by killing a process inside `remove`.

**Cause.** A new group adopted whatever tables had its names.

**Fix.** Each group has its own mark (bug 170), which its board holds. `remove` drops the board first. From then on the
other tables are remains, which the next `remove` or the next group drops. An error after the first drop is now
`Partial`.

**Tests.** `a_new_group_inherits_nothing_from_one_that_is_half_removed` in `crates/cli/tests/group/ownership.rs`, and
its twin in `released.rs`.
