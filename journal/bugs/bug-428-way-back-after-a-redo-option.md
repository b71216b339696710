# Bug 428: the way back failed after a `--redo`

Found by a tester of the operator's tools.

**How it showed.** 3f631199 could not start on the folder of a `farline start` that had ever been given `--redo`.

**Cause.** `plan.json` stayed in format 1, but its `options` gained names that the old node refuses.

**Fix.** `--redo` and `--wait-for-all` are stored in `newer_options`, which the old release ignores. A new format would have refused the way back with a reason, but to every earlier release.

**Test.** `options_that_the_first_readers_of_the_format_lack_are_remembered_out_of_their_way` in `crates/cli/src/start/plan.rs`.

**Cost.** Any earlier release forgets those two options, acc21263 too.
