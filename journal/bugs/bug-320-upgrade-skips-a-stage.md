# Bug 320: after an upgrade, a group skipped a stage's tasks

A tester (a model) found it. A loop forgot its queue as the first step of each stage, and was stopped behind a commit under 1839ed06.

**Cause.** That release counts no commits, and its queues do not name their stage. Both were read as zero, so the last stage's
queue seemed to come from an earlier try at the present one, and `forget` left it alone.

**Fix.** Such a board counts as one commit. The first join gives each such queue to the last stage if it is finished, and to the
present one if it is not, and records that.

**Test.** `its_loop_that_forgets_first_and_clears_its_sum_counts_each_task_once` in `crates/cli/tests/group/released.rs` has a checkpoint of each kind.

**What is left.** Nothing that 1839ed06 has stored tells the two apart for certain. If that loop was stopped between a stage's last
task and its commit, the stage's tasks happen again, as they would have in that release. If a stage has left its queue unfinished
on purpose, the next one takes it up.
