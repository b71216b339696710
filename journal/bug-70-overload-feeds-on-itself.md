# Bug 70: overload stretched a failover, and long waits went on after it had ended

Found by the review of 25be620. **It is much rarer now, and still open.**

**How it showed.** With two nodes killed under a flood, other clients waited for 22 s. After the fix for [bug 42](bug-42-burst-never-drains.md), 20 of the simulator's first 1,600 overloaded seeds still failed.

**Causes.** We counted each machine's queue and the requests of each kind, for every half second of the failing seeds.

| What the counts showed | What was changed |
|---|---|
| The map changed about every 0.6 s. Each change threw away the updates under way, and their fresh start made another member late. | A change that can wait leaves the last one time for 16 of its longest cuts, and at most 4 s (`node/strain.rs`). |
| Machines were fully busy with no operation open, or with a few. Probes, polls and requests for the map or the log all grow when things are late. | Whoever has waited long asks less often. A member that trails probes every 400 ms, once it has reached the others. |
| A crashed sequencer was noticed after 3.9 s. A monitor's clock counts at most 50 ms for each turn, and its turns were 500 ms apart. | A member is also silent if it refuses, or if another has answered a probe that was sent much later (`node/rounds.rs`). |
| Up to 64 rounds of each reader were repeated to a dead node every few milliseconds. Reads that waited for a cut kept the nodes from finishing it. | Failures halve the rounds in flight, repeats thin out, and such reads pause for longer. |
| After a change of map, each stale lock was freed by a request of its own, and the writers' backlogs then fought over the same locks. | One request frees those of a member. Updates that have waited 1 s go straight to the combiner, if all the writers have at most about 16,000. |
| Hundreds of equal requests for a pin were each sent again. | They share a call. |
| On real processes the failover took 0.4 s, but each cut took about 0.5 s, and a commit needs several. | Long cuts shrink every writer's share (`node/sequencer/room.rs`). |

**Tests.** The stories in `cluster/under_overload.rs`, and `shares_shrink_while_cuts_are_long_but_only_so_far`. The simulator's `overload_breaks_no_promise_and_service_returns_after_it` is no longer ignored,
and takes the place of `overload_costs_only_time`, which ran the same 160 seeds and threw the stalls away. Its 80 new seeds would fail now and then, so they run among the tests that are expected to.

**Measured.** Of the first 800 seeds, 10 failed and 21 had a wait of over 4 s. Now 1 fails, and no other has such a wait. Of 800 that were not used in this work, none fails, and the longest wait is 4.0 s. Of 300 more, run after other fixes had been merged, 6,000,020,179 fails. It has not been traced.
On real processes and three cores, the audit's `overload-ends` held, and `overload-kill-two` had a longest wait of 5.01 s before shares could shrink, and of 4.41 s after. That is one run each, so there is little to spare.

**Open.** Some backlogs are simply about 5 s of work: seven workers with 400 operations each, on three machines that take over a millisecond for a record. Only refusing operations at the client would bound that, and the API has no such error.
In seed 6,000,000,566 the sequencer crashes while the others have queues of 0.7 s, and each of the steps of the change waits in them. The review's script with a log of 1 KiB still has waits of up to 4.95 s.

**Cost.** A member that is only slow, one that comes back, and the end of a rebuild may each wait up to 4 s after a change of map, if cuts are slow. With cuts of 5 ms it is 80 ms.
The mean of the longest waits in 300 seeds with several slow members rose from 0.92 to 1.03 s. A client that has waited for 1 s learns of a new map up to 75 ms later. Beside a member that makes
every cut take over 200 ms, writers have a sixteenth of their shares. The protocol's version rose. Nothing was measured on many machines.

**What failed.** Having the writers say in their heartbeats that they are behind gained nothing over timing the cuts. Nor did eight rounds of reads in place of 64, or forwarding an old update only after it has missed a lock.
Putting changes off in the very first map kept a slow member for too long, which a story showed.
