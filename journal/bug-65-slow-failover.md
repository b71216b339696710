# Bug 65: during a slow failover, readers saw the old value for over 2 s, and then a dead writer's update

Found by the review of 25be620.

**How it showed.** A writer is killed just after its ready line, a member is paused, and etcd is down for 4 s. Readers saw the old value for over 5 s, and then the new one. A job that waits out the 2 s and repeats what is missing adds it twice.

**Cause.** A cut that has been stored cannot be called off, and cannot close until the member wakes or the map changes. Reads meanwhile returned the state before it. The same went for an update that the combiner had decided and could not post.

**Fix.** Rule R13: such reads wait. The sequencer knows after which moment each writer must have run, from the reading in its ready line. It takes the earliest of those for all that may yet appear: the open cut, the combiner's work, and
lines that it could still take. It publishes that moment plus 1.9 s beside `closed` (`node/sequencer/settling.rs`). A read that began later is not given that state, and tries again (`client/read/lateness.rs`).
Pins and checkpoints wait likewise for a batch of the combiner that is overdue.

The moment is by the sequencer's clock. A client asks by RPC what that shows, once in an epoch, and errs on the side of waiting by the time that this took. The two clocks must run at the same rate, to a part in a thousand.

**Tests.** `protocol/tests/stories/cluster/unseen_updates.rs`, and in the simulator `a_slow_failover_lets_no_update_appear_late`, whose script breaks the promise without R13.
The simulator, chaos and the witness all allowed 5 s or more during other faults. They now hold the 2 s from the writer's stop, whatever else is wrong.

**One of the review's reproductions measures something else.** `writer_that_dies_with_a_machine_is_settled_in_time` says that it times how long reads find the old value, but takes the end of the first read that finds the new one.
A read that waits for the failover ends late, as promise 5 allows, so that test still fails whenever etcd takes over 2 s to elect a leader.
With the start of the last read that found the old value instead, it passed 30 tries of 30, with 1.88 s at most. Without R13 it then failed at the 14th, with 2.13 s. The audit's `writer-dies-etcd-down` holds unchanged.

**Cost.**

- While a cut with an update is held up for over 1.9 s, no read of the latest state ends, even if its writer is alive. So with etcd down and one member dead under load, reads now wait too. Reads at a snapshot go on, and so do all reads if no update was under way.
- While there are writers, reads also wait once the sequencer's thread has stood still for 0.4 to 1.8 s, since nobody can tell what it has taken.
- A client's first read in an epoch takes three trips if there are writers. Each request of a round fetches one more word. The protocol has a new version.

**What was not taken.**

- The sequencer, or any witness, could revoke the readers' key when a cut is overdue. But it may be their threads that stand still, while their agents serve. After a pause the agent also races the thread.
- A reader could wait for any cut that it has not seen made within the last 0.4 s. That needs no comparing of clocks, but makes every occasional reader wait for a cut, and does not cover the combiner.

**A tester found a case that is still open.** R13 counts from the ready line, and leaves out the pauses that the update had before. A writer that is stopped for 0.8 s, goes on, and dies during a slow failover has its update
missed by reads up to 2.6 s after the first stop, and by reading up to 3 s. Counted from its death, the 2 s hold. The ready line would have to say how much pause its batches have had, which has not been tried.
The audit's `writer-pauses-then-dies` is expected to fail. The simulator holds a short stop to the 2 s only when all else is calm, and so does not see it.

**The fix caused a hang, which a tester and seed 32,000,591 found.** In a cluster of three whose sequencer could call nobody, the open cut held every read up for good. No member steps aside below three machines, which used to keep the reads.
A sequencer that reaches no other member now does, and the two others serve reads. The story is `reads_go_on_in_a_cluster_of_three_whose_sequencer_cannot_call_anybody`.
