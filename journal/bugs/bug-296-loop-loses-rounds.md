# Bug 296: a loop that keeps its place in the records loses rounds

A model that tested the fix of bug 264 found it. One member was killed in the fourth of ten rounds, and three rounds were left
out with no error. 1839ed06 ran that loop rightly. Since the fix of bug 234, a repeated stage's turns are matched by their number,
and the stage is refused only if it takes no more turns than before.

**Cause.** The library assumed that a stage which is done again begins at its first turn.

**What does not work.** A digest of each task's update does not decide it alone. To apply an update that differs doubles the
work of tasks that read a record and set it. To refuse it stops every loop that converges, and this bug's loop too. And a
loop whose rounds are all alike has the same digests wherever it goes on. A loop can know its place only from what it
reads, so that is the missing evidence. The stamps of the records that it has read would say most, but a read does not return
them, and a restore changes them.

**The first fix, which was taken out.** The client traces what the program reads and changes between the group's calls. A later
try that read a field which had been changed between the turns went on at the turn that its value stood for. And a stage counted
only if the evidence showed that each turn had meant the same work, which took seven cases. That ran this bug's loop rightly. Of 1,500
drawn loops and changes, 90 ended wrong with its first build, and 33 with its second.

A tester (a model) broke it in twenty minutes. A loop that began afresh, and had a heartbeat or a sum beside its setting, did
rounds twice with no error. Eight right loops were refused for good, the simplest among them. Until its first turn is over, such a
loop makes the same calls as this bug's.

**The second fix, which was replaced.** A stage was refused only for what showed. At each turn, a member noted the few fields that
it had changed, and a later try was refused if one of them counted on. That missed a change before the second round, a place in
memory or in the results, a second change, and a loop that clears a flag for its tasks to raise.

**The third fix, which was taken out too.** The burden of proof was turned round. A stage that had left out a change was refused unless
its reads and digests showed a repeat, or a loop that ends on its results. An update happened again if the try had reset its fields. Of 1,500
drawn loops with ten ways to keep the place and up to three changes for each member, the second fix ran 833 rightly, refused 467, and ended 200
wrong. The third ran 609 rightly, refused 817, and ended 74 wrong. A tester (a model) then broke it in six ways within minutes. Even the
recommended loops were refused for a plain update or a timestamp, and results that were cleared in other ways went unnoticed. Mending those took
four more special cases.

**What no library can tell apart.** In each pair, both programs make the same calls, with the same reads and updates. The first needs the
updates of its forgotten rounds left out, and the second needs them carried out.

1. A stage of one round, done again. And a loop that takes one round before the change, and its next one after it.
2. A loop of N like rounds that begins afresh, with a change after k. And a loop of N + k like rounds that keeps its place in memory.
3. A loop that begins afresh, and reads a record that it changes. And one that finds its place in that record.
4. A stage that begins with `forget`, and adds. And one that has also cleared the sums in a way that the library cannot see.

**Fix.** `forget` means again what it meant in 1839ed06, whose documents require each stage to be safe to do again. That decides the last three
pairs for the second program. The first is decided for the first, since that is bug 234: a stage's first queue of a name is only hidden, until the
commit or until the name is used or forgotten again (`group/queue/naming.rs`). A member that has tried to use it again tells the next generation so.
If a try finds the hidden queue and then uses the name again, the group is refused. Nothing is inferred from reads or updates, and the trace, the
digests and the handing out of finished tasks are gone.

**Tests.** `crates/cli/tests/group/shapes.rs` draws the ten places, four kinds of task, and up to three changes for each of one or two members.
Tasks, `forget` and commit must end right for any task. A loop that is safe under the released meaning must end right, or meet that one refusal.
`sweeps_with_no_commit_until_the_records_show_their_end` in `loops.rs` requires that just one of all its single changes is refused.

**What is left.** The second program of the first pair loses a round, where 1839ed06 did not. `checks/known` has two rows for that.

**Cost.** A loop that begins afresh and adds, over several rounds or behind a `forget`, does its tasks twice after a change, as in 1839ed06. The
earlier fixes ran most such loops rightly. A loop whose rounds end with `forget` can be refused after a change right behind its first.
