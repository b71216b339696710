# Bug 330: a group began afresh beside its damaged copy

A tester (a model) saw it by reading. Nobody has run it with a real salvage.

**Cause.** If a salvage has damaged one of a group's tables, a restore brings them all back under other names. The same program then
found no group, made one, and did its additions again from stage 0.

**Fix.** No group is made while the damaged copy of its board is there. The error names the table to drop.

**Test.** `a_group_does_not_begin_afresh_beside_its_damaged_copy` in `crates/cli/tests/group/ownership.rs` renames the tables itself.
