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

**Fix.** The client traces what the program reads and changes between the group's calls (`farline/trace.rs`).

- At each turn, a member notes the few fields that it has changed since the last. A later try that reads one goes on at the
  turn which its value stands for (`group/queue/bookmarks.rs`). That is right also if the change comes between the `forget`
  and the note of the place, where 1839ed06 did a round twice.
- A stage that was done again counts only if the members' evidence shows that each turn meant the same work
  (`group/queue/evidence.rs`). Each task's entry keeps the digest of its update for that. This is one decision in one place,
  but it has seven cases. No simpler rule was found that neither loses work nor refuses loops that converge.

**Tests.** `crates/cli/tests/group/shapes.rs` draws ten ways to keep the place, three kinds of task, three places for the
`forget`, three lengths of a stage, one or two members, and one or two changes for each. Its first 1,500 seeds had 90 wrong results
with the first build of the fix, and 33 with the second. They showed three gaps. A second change wiped out what the second try
had seen. A loop could run past its own commit. And a slow member noted a place that a quick one had moved on already.

**What is left.** The two scripts in `checks/known` make the same calls as right programs that begin their stage afresh. The
property test leaves those two cases out.

**Cost.** A `finish` hashes its changes. A turn that follows a few plain changes takes a listing of the tables, a read and an
update more. A stage that is done again takes one reduction for each name. Where the evidence does not decide, the group now
fails although the loop may have been right: see the table in docs/groups.md. Of the drawn cases with a place in a record, about a
quarter are refused. In a stage's first round, the group does not yet know the record.
