# Bug 264: a loop of sweeps with no commit ended early after a change

A model that tested the fix of bug 234 found it, and that fix had caused it.

**Cause.** A stage that was done again met the queues that it had forgotten. The loop got no task from its first sweep,
counted no change, and ended.

**Wrong guesses.** It was first held to have no fix, because bug 234's program makes the same calls, and "its tasks must
not be handed out again". To drop a hidden queue once its name is used again has a stage of two sweeps do tasks twice. To
keep only the queues whose updates add guesses wrong for a task that reads a record and sets it. To refuse a second use
of a name within a stage breaks right programs that meet no fault.

**Fix.** The premise was wrong. Bug 234's program needs only that each *update* happens once, and this one only that it
is *given* its tasks. So a name means the same turn of the same stage, the tasks of a forgotten turn are handed out again,
as 1839ed06 did, and `finish` leaves out an update that has happened (`group/queue/naming.rs`). A turn to which the
committing try has not come ends with its stage. Before, the next stage would have taken it up.

That rule holds for a stage that takes the same turns again. A loop that keeps its place in the records takes fewer, and
its new work would be left out as old. So a stage that ends at an earlier turn is refused if it has left out an update
that would have changed a record. The last sweep of a loop that has converged has no such update. To do the stage afresh
in that case was thought through, but such a loop has moved its place on by then.

**Tests.** `crates/cli/tests/group/loops.rs` puts a change before every call of seven loops, once with the member living
on and once with it replaced. It then draws two changes for each of one or two members.

**What is left.** Until its first `forget`, a stage's queue looks like any other, whose finished tasks are not handed out
again. A loop that counts in memory can still end early if the change comes late in that first sweep, as in 1839ed06.
It cannot if it begins with `forget`. A loop that clears a shared flag for its tasks to raise is refused, by the rule of bug 296,
unless the change comes in that first sweep. To hand the finished tasks out again after any plain update would repeat their other effects,
which 1839ed06 did not. The untried way is to store which fields each task has changed.

**Cost.** A change has the stage's forgotten sweeps computed again, with a read for each task until one would have changed
a record. A loop that ends on a threshold, and so changes records in its last sweep, is refused if the change comes about
then. A join takes one more listing of the tables, and two more barriers if the group has queues. A `forget` takes one more update.

**Later.** That fix was taken out with bug 296's, and the tasks of later sweeps are fresh again, as in 1839ed06. A loop that counts in memory or
clears a flag can still end early after a change just before or behind its first `forget`. It cannot if each sweep begins with `forget`.
