# Bug 260: a change between `commit` and `forget` skipped the next stage's tasks

A model that tested 1839ed06 found it. That release's comment on `forget` advised this very order.

**Cause.** The members resume from the committed stage, so they never make the `forget` that followed the commit. The
next stage uses the same name, and finds the queue finished.

**What does not work.** The store sees a queue drained, a commit, a change, and a claim. It sees just the same from a
program that begins every call of `work` with one queue, whose tasks must not happen again. So a commit cannot end
every drained queue. To refuse that claim would fail the second program, which has always been right. To let the commit
count only with the next call breaks its promise. To go back a stage, once the `forget` shows, would keep the keyed
updates that were computed without the tasks.

**Fix.** The members often know more than the store. A join makes up for the `forget` if one of them has tried it, or if
the loop has forgotten that name right behind a commit before. The second is noted in the queue, so it outlasts them all.
A `commit` that has happened now succeeds even if the change overtakes its last barrier, so that the program comes to
its `forget`.

Otherwise the claim finds the queue finished, and notes its doubt. If a `forget` behind a commit then shows that it was
the first program, the group fails with the step to take, and so does every later join (`group/queue/resuming.rs`).

**Tests.** `forget_behind_the_commit` in `crates/cli/tests/group/loops.rs` requires that just one of all its single changes is
refused, and that the rest end right. `a_skipped_forget_behind_two_commits_is_refused` has a later `forget`, and
`a_queue_that_every_call_of_the_work_begins_with` is the second program.

**The second fix.** A stage that forgets a doubtful queue and uses its name again has not kept it on purpose, and is refused.
`a_skipped_forget_is_refused_if_the_next_stage_has_two_sweeps` shows that.

To refuse a stage that does nothing but find that queue finished was built too. It caught `skipped-forget.py`, but a tester (a model)
showed that it refuses the second program if its stages only write files. So it was taken out.

To hand the doubtful tasks out again, and compare their digests, was thought through. The second program's tasks may load
records before they finish, and would then overwrite the work of later stages.

**What is left.** If nobody knew of the skipped `forget`, and the program makes no other,
its calls are those of the second program to the very end. `checks/known/skipped-forget.py` shows that case.

**Cost.** The second program is refused if it forgets its queue right behind its second commit, and the change came just
before that. Each member makes up to one more update when it finds a queue finished.

**Later.** A `forget` that follows a `claim` from any queue no longer counts as behind the commit (bug 352).
