# Bug 311: a join made up for a `forget` that the program did not have

A tester (a model) found it, and the fix of bug 260 had caused it. Members took a few tasks of one queue in each stage, and forgot
it once all had found it finished. After a change right behind a commit, the queue was done twice, or the group was refused.

**Cause.** One `forget` behind a commit was taken for a habit, and one member's finding the queue finished for its end.

**Fix.** What the members know comes before that guess. A member that commits without having seen the end of a queue marks it,
and no join then forgets it. A member whose `claim` came right behind the commit tells the next generation that no `forget` did.

**Test.** `a_queue_may_last_longer_than_the_one_before_it` in `crates/cli/tests/group/resumed.rs`.

**What is left.** If no member that lives on has come to that `claim`, such a program can still be refused. If all had also seen the
queue's end, and an earlier pass has shown the habit, the queue is still done again. That is bug 260's program, call for call.

**Later.** A `forget` that follows a `claim` from any queue is neither made up for nor taken for a habit (bug 352).
