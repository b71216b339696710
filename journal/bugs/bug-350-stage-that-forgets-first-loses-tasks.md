# Bug 350: a stage that began with `forget` lost its finished tasks

A tester (a model) found it, and the fix of bug 234 had caused it. A stage forgot its queue, set a sum to zero, and had its tasks
add to that. After a change the sum lacked the tasks of the first try. So did a count in memory, and a stage that listed the work
that was left failed on the count of its tasks. 1839ed06 ran all three rightly.

**Cause.** Such a `forget` left the earlier try's queue as it was, for the sake of a stage whose tasks add to what nothing resets.

**Fix.** That queue now counts as a forgotten turn, so all its tasks are handed out again, and the rule of bug 296 judges the stage.
An update happens again if the try has set all its fields, with no condition and without reading them. Then nothing is left of the
first time, whatever the loop means. The members tell each other of such sets in every collective call. With fewer tasks than before,
the queue is dropped.

**Tests.** The two tests `a_stage_that_forgets_first_and_...` in `crates/cli/tests/group/loops.rs`, and the one in `resumed.rs`.

**What is left.** A stage is refused if it resets over 64 records of a field, or only a part of what an update changes. To take such a
field for reset in all its records would double the tasks of a stage that only sets its boundary values.

**Cost.** If the earlier try has used a queue, the repeated stage is traced, and each of its collective calls takes one more reduction.
