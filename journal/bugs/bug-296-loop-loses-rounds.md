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

**Fix.** Nothing is guessed any more, and a stage is refused only for what shows. At each turn, a member notes the few fields that
it has changed since the last (`farline/trace.rs`, `group/queue/bookmarks.rs`). If a later try has read one, and it counts on where
a note of progress would begin again, the group fails with the step to take. A step other than one could be a sum of like rounds, so
that also takes an update whose digest differs from that of its task (`group/queue/evidence.rs`).

**Test.** `crates/cli/tests/group/shapes.rs` draws seven ways to keep the place, three kinds of task, three places for the
`forget`, three lengths of a stage, and one or two members. A loop that begins afresh must end right, and any other right or refused.

**What is left.** This loop now fails, where 1839ed06 ran it rightly. It still loses a round silently if the change comes before its
second, and so do loops whose place the library cannot see. The property test leaves those out, and `checks/known` has four rows for them. One idea is
untried: keep the first turn's left-out updates in memory, and carry them out once the field has counted on.

**Cost.** A `finish` hashes its changes. A turn that follows a few plain changes takes a listing of the tables, a read and an
update more. A stage that is done again takes one reduction for each name that it had forgotten.
