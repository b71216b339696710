# An update came before that of a writer which had died over 2 s earlier

Found by a tester, who showed that [bug 65](bug-65-slow-failover.md) was fixed only for reads. Its two siblings were found by reading, and then shown by stories.

**How it showed.** etcd is stopped, a witness is paused, and a writer is killed just after its ready line for `done = 1, total += 5`. Six seconds later another client sends an update on condition that `done` is 1.
It is refused, and the next read finds `done = 1`. A job that waits out the 2 s, asks in this way, and repeats what is missing adds it twice.

**Cause.** R13 kept reads from coming before an overdue update, and left updates to the locks. There are three places where no lock stands between the two.

1. A writer refuses an update on any untorn copy of a record, whoever holds the lock. That is a read, and R13 did not guard it.
2. A forwarded update holds no lock while it waits in the combiner. Only a new cut drops a dead writer's, but the combiner went on deciding while a cut was held up. So another writer could win the lock, be refused,
   and give the lock back, after which the combiner carried out the dead writer's update.
3. Counters have no lock. While the combiner's post was held up, cuts went on. So a dead writer's addition could land on a counter that had been reset, or loaded again, long after its death.

**Fix.**

1. A batch refuses without the lock only if it began before the moment that the sequencer has published for reads. The response to a ready line now brings that moment, and reads and refusals share what is known of it
   (`client/lateness.rs`). Otherwise the update has missed a lock: it tries again, or goes to the combiner.
2. The combiner decides nothing from 1.9 s after the writer of any waiting update was last known to run. The next cut then finds that writer alive, or evicts it.
3. No writer's batch goes in a cut that leaves out an overdue batch of the combiner. Within a cut the combiner's come first.

**What needed no change.** A condition that is tested under the lock, whether it passes or not, follows every decided update of that record, since those keep the lock until they are applied. The combiner gets an update only
from a cut that was made after it began, and that cut has dropped the undecided updates of writers that are overdue. A transaction that changes nothing, or whose closure fails, has seen only reads and pins, which R13 guards.
The list of tables comes with a cut.

**Tests.** `protocol/tests/stories/cluster/unseen_by_updates.rs` has a story for each of the three, and one in which refusals still need no lock. In `an_update_is_refused_on_one_version_of_a_record_but_not_on_halves_of_two`,
the client now reads once first, so that it has the assurance. What it asserts is the same.

**Why no check saw it.** The history's checker did hold refusals to the 2 s. But all its conditions were true to begin with, so none was ever refused because an update was missing. It now has `Unequal`, whose refusal
says exactly what the cell held. The simulator sends such conditions in `slow-failover-conditions.ron`, which broke the promise with 8 of its 48 seeds before the fix. Drawn seeds and chaos do not send them yet.

**Cost.** The response to a ready line has one more word. A client that has neither read nor written in the last 0.4 s, or has yet to compare its clock in this epoch, does not refuse on a record that another has locked. That update takes another try,
or waits in the combiner for the lock, which is up to 0.8 s if the holder has stopped. While a fault holds the combiner's post up, updates wait from the same moment as reads. No message or layout has changed. The effect on throughput was not measured.

**What was not taken.** The tester suggested distrusting a refusal whose batch took long to close. But the held cut may close just after the copy is fetched, and the asker's batch is then as quick as any. The first story has that case.

**What is left.** A draft reads the clock once. If the sequencer's thread alone stood still for 2 s between that and its look at the ready lines, one cut could take both updates, in the order of their writers' ids. That has not been shown.
