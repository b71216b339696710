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

**Fix.** The burden of proof is turned round. A stage that has left out a change is refused unless it is of a kind in which that is
known to be harmless (`group/queue/evidence.rs`, and the table in docs/groups.md). The notes are gone, and a first try is no longer traced.
A try writes down that it has left out a change, so that a second change cannot hide it. An update whose fields the try has reset happens again.

To go back to the meaning of 1839ed06 was weighed. Every loop that begins afresh and adds would then be wrong with no error, and bug 234's
cure would still have to decide the first pair below. To carry out an update that only overwrites was weighed too. It wipes the later
turns of a stage whose first turn draws random starting values.

**Test.** `crates/cli/tests/group/shapes.rs` draws ten ways to keep the place, three kinds of task, three places for the `forget`, three
lengths of a stage, one or two members, and up to three changes for each. The seeds from 0 to 1,499 ended thus:

| | Right | Refused | Wrong with no error |
| --- | --- | --- | --- |
| The second fix | 833 | 467 | 200 |
| This one | 609 | 817 | 74 |

All that still end wrong belong to the first two pairs below. The test lets just those pass, and `checks/known` has a row for each pair.

**What no library can tell apart.** In each pair, both programs make the same calls, with the same reads and updates. The first needs the
updates left out, and the second needs them carried out. A refusal would stop the first, which the documents recommend.

1. A stage of one round, done again. And a loop that takes one round before the change, and its next one after it. That can also be a loop
   which commits every round, but notes its place before the commit. It is refused only if its updates differ for no reason in the records.
2. A loop of N like rounds that begins afresh, with a change after k. And a loop of N + k like rounds that keeps its place in memory or in a file.
3. A loop that reads its results after each round, and ends on them. And one that only logs them, and has taken its count of rounds from them
   or from memory. 1839ed06 ran the first rightly after any change.

In three more pairs the group refuses both: a loop that begins afresh but reads what it changes, and one that finds its place there; a loop
whose updates differ by chance or by what it has read, and one that has its place in memory; a count of tasks that has grown by their own
results, and one that has grown otherwise.

**Cost.** Loops of several turns with no commit are refused more often. Those that begin afresh and have a heartbeat in a record that they
read, or whose tasks read and set a record for a fixed number of rounds, were right with the second fix, though wrong in 1839ed06. This bug's
loop, the loop on a flag, and a converging loop that notes its round beside its setting are refused, where that release mostly ran them rightly.
A `finish` hashes its changes. A stage that is done again is traced, and takes one reduction for each name that it had used.
