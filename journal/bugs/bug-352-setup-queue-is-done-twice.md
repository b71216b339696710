# Bug 352: an earlier stage's queue that was forgotten before the commit was done twice

A tester (a model) found it. Every call of the work began with the queue `load`. A later stage did the queue `solve`, forgot both,
and committed. After a change just before or after those calls, `load` was done again. The fix of bug 260 had caused the first case.

**Cause.** Any `forget` of a name that the stage had not claimed from was taken to stand right behind the last commit. So a join made
up for it, and it dropped the queue at once.

**Fix.** Once a stage has claimed from any queue, its `forget` only hides an earlier stage's queue until the commit. No join makes up
for a `forget` that follows a `claim`.

**Tests.** `a_queue_that_every_call_begins_with_until_a_later_stage_forgets_it` and `forget_of_the_last_stages_queue_behind_another_queue`
in `crates/cli/tests/group/loops.rs`.

**What is left.** If the stage has used no other queue before that `forget`, `load` can still be done twice. The store then sees the calls
of a loop that has its `forget` behind the commit, whose next stage must get a fresh queue.
