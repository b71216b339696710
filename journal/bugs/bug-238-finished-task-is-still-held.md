# Bug 238: a task was still held after `outcome` had called it finished

A model that tested 1839ed06 found it. The next `claim` was refused, and the member left.

**Cause.** Only a `finish` that returned its result let go of the task.

**Fix.** After an error of `finish`, `claim` reads the task's entry.

**Test.** `a_task_whose_finish_was_in_doubt_is_held_only_if_it_is_unfinished` in `crates/cli/tests/group/keyed.rs`.
