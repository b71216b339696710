# Bug 179: an update of `apply` or `finish` appeared after a long pause

Two models that tested 1839ed06 found it. It broke the fourth promise.

**Cause.** The ledger sent an update again whenever it ended as `Paused`, and a pause during its reads did not count.

**Fix.** Both calls take one handover at their start, and send every piece under it. The caller gets `Paused` or
`Partial`, which `run` handles.

One of the bug's scripts then failed, since it goes on to `claim` after the error, and still held its task. So after an
error of `finish`, `claim` now hands out the same task.

**Test.** `an_update_does_not_appear_after_a_long_pause_and_its_key_and_task_stay_open` in
`crates/cli/tests/group/keyed.rs`.

**Cost.** A long pause in these calls now has `run` start the stage again.
