# Bug 350: a stage that began with `forget` lost its finished tasks

A tester (a model) found it, and the fix of bug 234 had caused it. A stage forgot its queue, set a sum to zero, and had its tasks
add to that. After a change the sum lacked the tasks of the first try. So did a count in memory, and a stage that listed the work
that was left failed on the count of its tasks. 1839ed06 ran all three rightly.

**Cause.** Such a `forget` left the earlier try's queue as it was, for the sake of a stage whose tasks add to what nothing resets.

**What did not work.** Such a queue was handed out again, and an update happened again only if the try had reset its fields. A second tester
(a model) found resets that this missed, and plain updates that it mistook for resets.

**Fix.** A `forget` that comes first drops the queue, as in 1839ed06. Bug 296 has the whole story.

**Tests.** `a_stage_that_forgets_first_and_clears_its_results` in `crates/cli/tests/group/loops.rs`, and
`a_stage_that_lists_the_work_that_is_left_gets_a_fresh_queue` in `resumed.rs`.

**Cost.** A stage that begins with `forget`, and adds without clearing, does its finished tasks twice after a change, as in that release.
