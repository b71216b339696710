# Bug 351: after an upgrade, a group whose queues have their own names was refused

A tester (a model) found it, and the fix of bug 320 had caused it. 1839ed06 was stopped between a stage's last task and its commit,
and the next stage forgot that stage's queue.

**Cause.** A finished queue of that release is given to the last stage. So the present one seemed to have found another's queue
finished, and the `forget` behind its commit seemed to prove bug 260.

**Fix.** Such a queue proves nothing by itself. The group is refused only if it uses the name again after that `forget`, which a loop
with its `forget` behind the commit does.

**Test.** `its_finished_queue_may_be_forgotten_behind_the_next_commit` in `crates/cli/tests/group/released.rs`.
