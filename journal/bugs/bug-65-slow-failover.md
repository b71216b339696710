# Bug 65: during a slow failover, readers saw the old value for over 2 s, and then a dead writer's update

Found by the review of 25be620.

**How it showed.** A writer is killed just after its ready line, a member is paused, and etcd is down for 4 s. Readers saw the old value for over 5 s, and then the new one. A job that waits out the 2 s and repeats what is missing adds it twice.

**Cause.** A cut that has been stored cannot be called off, and cannot close until the member wakes or the map changes. Reads meanwhile returned the state before it. The same went for an update that the combiner had decided and could not post.

**Fix.** Rule R13: such reads wait. The sequencer knows after which moment each writer must have run, from the reading in its ready line. It takes the earliest of those for all that may yet appear: the open cut, the combiner's work, and
lines that it could still take. It publishes that moment plus 1.9 s beside `closed` (`node/sequencer/settling.rs`). A read that began later is not given that state, and tries again (`client/lateness.rs`).
Pins and checkpoints wait likewise for a batch of the combiner that is overdue.

The moment is by the sequencer's clock. A client asks by RPC what that shows, once in an epoch, and errs on the side of waiting by the time that this took. The two clocks must run at the same rate, to a part in a thousand.

**Tests.** `protocol/tests/stories/cluster/unseen_updates.rs`, and in the simulator `a_slow_failover_lets_no_update_appear_late`, whose script breaks the promise without R13.
The simulator, chaos and the witness all allowed 5 s or more during other faults. They now hold the 2 s from the writer's stop, whatever else is wrong.

**Cost.**

- While a cut with an update is held up for over 1.9 s, no read of the latest state ends, even if its writer is alive. So with etcd down and one member dead under load, reads now wait too. Reads at a snapshot go on, and so do all reads if no update was under way.
- While there are writers, reads also wait once the sequencer's thread has stood still for 0.4 s, since nobody can tell what it has taken.
- A client's first read in an epoch takes three trips if there are writers. Each request of a round fetches one more word. The protocol has a new version.

**What was not taken.**

- The sequencer, or any witness, could revoke the readers' key when a cut is overdue. But it may be their threads that stand still, while their agents serve. After a pause the agent also races the thread.
- A reader could wait for any cut that it has not seen made within the last 0.4 s. That needs no comparing of clocks, but makes every occasional reader wait for a cut, and does not cover the combiner.

**The fix caused a hang, which a tester and seed 32,000,591 found.** In a cluster of three whose sequencer could call nobody, the open cut held every read up for good. No member steps aside below three machines, which used to keep the reads.
A sequencer that reaches no other member now does, and the two others serve reads. The story is `reads_go_on_in_a_cluster_of_three_whose_sequencer_cannot_call_anybody`.
That was one case of [a wider fault](bug-new-severed-links.md).

## The 2 s count from the first stop

**How it showed.** A tester stopped a writer for 0.8 s, let it go on, and killed it during a slow failover. Reads missed its update for up to 3 s from the first stop, and then found it.
The simulator did not see that, since it held a short stop to the 2 s only when all else was calm. Two siblings came out when it no longer did.
A writer that is paused for 300 ms and lives on had its update appear whenever a failover ended. And a transaction could use 1.1 s of short stops in its reads, and more in its commit.

**Cause.** Nobody counted from the first stop. The client added up the lengths of its stops, and the sequencer counted from the last ready line. Each kept within its own limit, and the time between was in neither.

**Fix.** There is now one moment from which both count.

- The client finds the first gap of over 30 ms since it was handed the oldest update under way (`client/pauses.rs`), and its ready line says how long before its reading that was (`wire/heartbeat.rs`).
  The sequencer judges the line as though it had been written then. So it takes nothing over 1.5 s after the first stop, and reads wait from 1.9 s after it.
- An update that has met a pause, and has not been taken by then, ends as `Paused`.
- A writer that has yet to join may bring a stop that is 1.5 s old. So no reader is assured of more than the next 0.4 s.
- A transaction's gaps of over 0.1 s count as a pause once they add up to 0.5 s (`farline/handover.rs`).

**What is no pause.** A writer that is never away for over 0.25 s at a time, and runs on, waits for a failover like any other. Every busy machine has such gaps, and no client could get an update through a failover or a long queue if they counted.
They do count if a pause follows, or the writer dies, within 1.1 s. A pause that a hypervisor hides from the writer's clock is [bug 93](bug-93-hidden-pause.md).

**Tests.** Three stories in `cluster/unseen_updates.rs`, the simulator's `the_2_s_count_from_a_writers_first_stop_during_other_faults`, and `short_stops_in_a_transactions_reads_and_in_its_commit_add_up`.
In every run, the simulator now holds the 2 s from each stop of over 0.25 s, and from each of over 30 ms that such a stop follows within a second, whatever else is wrong.

**Checks that had to change.** The simulator, chaos and the witness allowed `Paused` only after 1 s of stops in all. An update that is held up after a shorter pause must now end that way, so they also allow it
1.4 s after the first stop, if one stop was a pause. At first they allowed that even with no other fault, which was [put right](#what-a-short-pause-costs).
The audit's rule is as it was, since the cluster has no fault while its short pauses strike.

**Cost.** After a pause of 0.25 to 1.1 s, an update ends as `Paused` if a failover, a stopped writer's lock or its own queue holds it up until 1.5 s after the first stop. It used to commit, too late. The same goes for a
transaction that takes over 1.5 s after its closure has computed for over 0.25 s. Reads wait once the sequencer's thread has stood still for 0.4 s, where that was 0.4 to 1.8 s. The protocol has a new version.

## What a short pause costs

The guide used to say that pauses of up to 1.1 s cost only time (D29 in the audit's list). A review of the fix above found that it had weakened that, and its checks, by more than it had to.

**The checks.** The simulator, chaos and the witness again allow `Paused` only after 1 s of stops, unless the cluster or another writer had a fault while the update was under way.
The witness's two planted faults that had been shortened, and the case of `Absences` with 20 gaps, are as they were before.

**What was given back.** Any gap of over 30 ms was taken for the first stop, however long before the pause it came. So an update that had waited 2 s for a failover, with one hiccup at the start, was lost to a pause of 0.3 s at once.
That served nobody, since the writer had withdrawn the hiccup after 1.1 s. A hiccup is now the first stop only if a pause follows within that time. The story is `a_hiccup_long_before_a_short_pause_does_not_end_an_update`.

**What cannot be.** Let a writer pause for 0.3 s, and a failover or its own queue keep the update from the sequencer for 3 s. It cannot appear within 2 s of the stop, and no read can wait for an update that no node knows of.
So it must never appear, and the pause has cost more than time. The brief's promise outranks the guide's.

That leaves the updates that could be taken between 1.5 s and 2 s. Readers need that half second. While a line may yet be taken *t* after its writer's stop, the sequencer can vouch for its state only for the next 1.9 s less *t*.
That is 0.4 s now, and has to cover the 0.1 s between the cuts of an idle cluster and the 0.2 s for which a member may be late without being set aside. So the limit could rise by 0.1 s at most, and only by leaving a healthy cluster's reads no margin. It was left as it is.

## One of the review's reproductions measures something else

`writer_that_dies_with_a_machine_is_settled_in_time` says that it returns for how long "reads found the old value". Its watcher records that, as `last_old`, but the test takes `first_new`: the *end* of the first read that finds the new value.
A read that waits for the failover ends late, as promise 5 allows, so the test fails whenever etcd takes over 2 s to elect a leader. With `last_old` it passed 30 tries of 30, with 1.88 s at most. Without R13 it then failed at the 14th, with 2.13 s.

The corrected test is `no_read_misses_the_update_of_a_writer_that_died_with_a_machine_over_2_s_before` in `crates/cli/tests/failover`. It has the same faults and the same limit. In place of 30 tries for a slow election, it also stops all of etcd for 3 s, so that the failover is always slow.

To pass the test as it stands, a read would have to return the update while no map can change, from a cut that a silent member has not applied. The update cannot be called off, since the witnesses have stored it.
We worked out on paper what it would take to show such a cut once all reads of the state before it wait. The silent member may only be paused, and its agent would then serve the old records: to reads at the new snapshot, and to writers, who refuse
an update on one version that they find. Each would be a stale answer unless those paths were guarded too. Reads of that member's own shards would wait in any case. That is a risk to right answers for no promise, so it was not built.

**A tester checked the replacement of `writer_that_dies`.** It measures the right thing, and failed three times of three without R13. But it put no limit on the read that waits, and had no run in which etcd is left alone.
Each read is now held to 5 s. In a further run etcd is left alone, and the first read that finds the update must end within 2 s, as in the review's control.
