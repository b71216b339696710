# Bug 76: tests that failed now and then

Found by the review of 25be620, whose fresh clone failed `scripts/check`.

| Test | Cause | What was done |
|---|---|---|
| `writers_stop_holding_locks` | The test plants faults in its recording, and used only the first book. On a busy machine that may lack a read of the whole book. | Each fault is planted in the first book that has what it needs. The workload is unchanged, and every fault must still be caught. `faults_are_planted_in_whichever_book_has_what_they_need` keeps a recording that failed. |
| `full_load_on_two_crowded_cores_gets_no_node_dropped` | It required that the map never changes. The promise is that load removes no member, and a host that takes the cores away does make one late. | The load is unchanged, and the map must still stand, unless a real-time thread on the same cores has measured that one was away for 50 ms in all. Even then, every member must be active again afterwards, with the shards that it had, and none may have copied a byte. |
| `jumps_of_the_wall_clock_change_nothing_even_during_a_failover` | It too required an unchanged map under load. | It still does, with the same measured exception, and it no longer shares the cores with other tests. |
| Every run of the witness | Its UDP ports were drawn without a look at whether they were free. | They are tried first. |

**What was left alone.**

- The simulator's tests draw new seeds in every run, and the witness and the property tests new cases. A failure there is a bug in the system.
- Real waits are held to 2 s and 5 s. A machine that stalls for that long fails those tests, and their limits have not been raised. The review saw that twice in 14 runs, with a third of each core stolen.

**What was tried first.** The first version let any member step aside on the crowded cores, and made the jumps up to three times. A tester who had not written it found both less strict than the old tests, and proposed the measurement.

**Cost.** On a host that takes the cores away, those two tests do not notice a healthy member that steps aside and comes back.

**Checked by a developer who wrote none of it.** The planting of faults and the choice of ports are as strict as before. The exception for a core that was away had a hole: where a real-time thread is refused,
as it is to an ordinary user, the test's own spinners delayed the measuring thread, which would have excused every run. That thread's waits for its core are now left out in that case.
The same check found the newer tests in `client/transactions.rs` and the transport's `stalls.rs` as strict as their former selves. In `client/callbacks.rs`, the case of an interrupted load was silently replaced by the other case
if connecting took 200 ms. It now always runs.

**A rare branch that the fixed seeds reached by luck.** The simulator's 1,000 fixed seeds had to make some coordinator give its proposal up. They did so twice, and not at all once the fixes of bugs 78 and 93 had changed the sizes of some messages.
The requirement has moved to `a_coordinator_that_a_rival_has_sealed_gives_its_proposal_up`, whose script reaches that branch in 45 runs of 48, under the same checks. No seed was changed.

**A power cut that was not over.** The checkpoint tests took a killed node for gone once it had one thread and no environment. On a loaded machine that thread may still be ending, and `farline up` then refused the directory as in use, once. They now wait until only its exit status is left.

**A split that showed nothing stale without C3.** The cut-off machine sometimes has etcd's leader too, and the failover then waits for an election. Two runs with the leader elsewhere had about 2,100 stale reads,
twelve with it had 411 to 1,321, and one with a slower election had none. The first guess was that R13 alone had stopped the far side's readers, but there were none without R13 either.
A client that reaches both sides becomes a ferry after about 1.9 s, and the far side is then sealed like the rest. The run now lacks both R13 and such a client, and a second run with C3 requires that nothing is stale.

One of those runs had a wait of 4.3 s after the cut had healed. The returning member of etcd, which had no `--pre-vote` there, left it without a leader for 3 s just as all had sealed.

## A search for races

The timed tests were run four or five at once on four cores, since a race that needs an unlucky moment shows sooner there. Those added since b1e808a7 were also read for races.

| Race | How it was found | What was done |
|---|---|---|
| `SIGSTOP` returns before the process stands still. A Python test stopped a node and took the next commit for proof that it trailed. | It failed on crowded cores. There a stop took 1 ms as a rule and up to 24 ms, and the update 6 ms. | It waits until every thread has stopped, and so do two Rust tests that assumed the same. |
| A port that a test had found free was let go, and nodes that ask for any port started meanwhile. | Reading. It was not seen to fail. | The test keeps the port bound without listening. The tests' etcd is no longer started again after a clash. |
| A test of Ctrl-C waited for ever where `SIGINT` is ignored, as in the background of a script. | It hung. | It sets the handler, as the others do. |
| A timer woke the nodes 0.2 s after a test had begun to check that a call still waited for them. | Reading. | They are woken after the check. |
| The tests' etcd lacked `--pre-vote`, without which the documents promise no 5 s. | The wait of 4.3 s above. | Every etcd of several members has it. |

**The run without C6 still rests on chance.** An update is lost only if a cut changes a shard in the moment when its copy ends. Six runs needed 26 additions, drains and restarts in all, and 60 s have about 30, so one run in 2,500 or so should miss.
All of 26 runs caught it, the slowest after 21 s. A grosser planted fault would ask less of the checker, and a longer run is a retry by another name, so neither was taken. The simulator shows the need for C6 from fixed seeds.
Three times the rate of operations gained nothing: six such runs caught it after 10 to 15 s, and so did four at the usual rate.

**A flipped bit was not always counted.** With twenty copies on four cores, `no_flipped_bit_passes_on_the_way_to_a_relay` twice waited in vain for the count, at bytes beyond the response. By our reading, a pong on its way to the
last case's client took the flip. A flip now belongs to its own case's connections. The failure did not come again in 60 runs before that change or 60 after it, so the cause is not proved.

**Two replaced checks, judged by a developer who wrote neither.**

- The split without C3 now lacks R13 too, but its twin lacks R13 alone, so the two differ by C3 only. The twin was checked only for stale reads, and must now pass whole.
  No run on real processes shows any more that the scene of the real system's run would catch the lack of C3. The simulator takes C3 out alone.
- The simulator excused the loss of any record that an inbox named before a salvage by D7. It now counts only active members' inboxes, and no change that its member goes on to apply.
  With a salvage that was changed to doubt the batches of known cuts too, the old check passed all of 960 runs, and the new one failed 6 of the first 600. Three of those are now in the suite.

**A wait that was none.** Seed 8041830504, one of 1,000 that need a salvage, failed for a stall. The update had ended as `Unknown`, which D7 allows for good, and the simulator went on timing the wait for its outcome.
The end of a run already excused it, so this showed only where a run went on for 5 s more. Both now leave out the same updates.
