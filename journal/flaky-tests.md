# Tests that fail now and then

**The problem.** One such failure costs a whole landing. These had failed at least once by `acc21263`. **None of the tests with real processes failed again, so none of their causes was found or fixed.**
The simulator's new seeds gave one new bug, which is fixed, and three mistakes of a judge.

## Real processes

Each run had four cores to itself, while compilers at idle priority filled the machine. No test was changed.

| Test | Runs, all of which passed | What is known |
| --- | --: | --- |
| `many_clients::the_sequencer_freezes_and_another_node_crashes` | 12 | The longest waits were 1.2 to 2.1 s of the 5. [Its misses](a-second-look-costs-a-failover.md) were queues for cores and for locks of the kernel. So few runs say little of a miss in 36, but their medians then were 2.6 s and more. It was not tried beside busy loops. |
| `salvage::a_partial_replica_that_may_have_missed_the_last_cut_serves_nothing_stale` | 6 | It asks a node for its tables between two maps, where `NotNow` and `Blocked` are right answers. The rig has asked again since `f50ab276`. |
| `faults::a_member_that_is_stopped_in_any_call_and_wakes_late_does_no_harm` | 3, each with 21 stops | No log of its failure is left. `4ee2ef90` added a member's exit status to the message, which suggests one that ended without a word. Neither the client nor the group library ends a process, so that would have been a signal. This is a guess. |
| `crowd::every_one_of_many_writers_that_are_stopped_learns_its_outcomes` | 6 | It is the former test of 128 writers. It still needs 120 of its 160 to have outcomes to learn at the stop, which depends on the scheduler. |

**Modularity.** The bound that [is a matter of chance](fewer-meetings.md) is the 0.005 of `--from` on real graphs, and no test has it. The tests ask for over 0.67 on a planted graph, or for 99% of a run with no faults.
On that graph, 17 runs each of `louvain` and `leiden` gave 0.6912 or 0.6913. So without faults the margin is wide. Runs with faults and with `--from` were not measured.

## The simulator's new seeds

A draw has 804 new seeds. 666 are from the older ranges, 120 have 8 to 16 machines, 12 have disks, and 6 end in power cuts.
Any edit of the five crates that are hashed draws them anew, and the same code always gets the same verdict. **So the simulator's tests should be run on the very sources that are to land.**

| Cause | How often it has shown | Seeds of a draw | Chance that a draw fails |
| --- | --- | --: | --- |
| [Bug 467](bugs/bug-467-silent-keeper-has-dropped-the-log.md), which is fixed | Once in 200 seeds from 5,000,700,000 | 80 | It was up to a third. That is from one case, and was probably far less. |
| One of the last three machines loses a post | Once in [about 14,000](audit-under-e.md#new-seeds-on-the-new-core) | 120 | About 1%. It is open. |
| [An unreadable disk passes for empty](bugs/bug-411-unreadable-disk-passes-for-empty.md) | Once in 3,000 | 6 | 0.2% |
| The three mistakes of the disks' judge, which are fixed | Three times in 3,000 | 6 | It was 0.6%. |
| Waits after an overload | Three times in 100 | 0 | None, since no new seed is drawn from that range. |

So the open bugs that are known fail about one draw in a hundred. The unknown ones matter more, and these sweeps are too small to bound them.

| Build | Seeds | Failures |
| --- | --- | --- |
| `acc21263` | 1,560 from nine older ranges, and 150 with power cuts | Bug 467. |
| With the fixes | One whole draw of 804, and 400 from 5,000,700,000, 200 from 7,000,700,000, 60 with stewards and 350 with power cuts | None. |

The overload is a risk of another kind. Its 164 fixed seeds and 64 scripted runs are drawn anew by any change to their traffic, and [about one scripted run in 160](bugs/bug-401-inventories-crowd-out-updates.md) has passed the 5 s. They all passed with the order by age.

**Wrong guess.** Seed 5000700051 ended as a stall of 5.02 s, among pauses and slow nodes, and looked like one more wait just over the limit. The cluster had been stuck for 21 s, and the later faults had kept excusing that.

## The disks' judge

A tester's patch mended three false alarms. It was checked by somebody who had not written it.

| Part | Verdict |
| --- | --- |
| It waits for up to 60 s more for the script's own faults to end. | As strict. Only the script decides when they do, and the cluster has the same time afterwards. |
| It follows a recovery after crashes that have left no member. | **Weaker as it was given, and mended.** Those runs used to end with the checks of the 2 s and of the trades, which it skipped. It also never restarted a node whose restart was still due. It now does both, and requires all that was durable to come back. |

Such a run no longer has its workers go on until the end, as no run with a power cut does. It is rare, and none of the 350 seeds was one.
Seeds 31000400306, 31000401641 and 31000402887 now pass. 31000401803 still failed, as it should while its bug is open.

## After a failure in CI

At `a657b990` CI failed in one test, on a machine that lost 5% of its time to its host. Here that is imitated by a busy loop on each core, at nice -20, in bursts of 10 to 300 ms.

### The evicted writer's updates

`hot_conditions::updates_that_wait_in_the_combiner_when_their_writer_is_evicted_happen_once` played its scene until a drop had evicted a writer whose updates were in the combiner. There were two causes, both in the test.

| Build | First scenes that had the case | Later scenes on the same cluster |
| --- | --- | --- |
| `acc21263` | 4 of 4 | 35 of 36 |
| `a657b990` | 152 of 154 | **0 of 36** |
| With the new test | 300 of 300, and 150 of 150 with a quarter of the time stolen | It has none. |

- **A scene could miss.** The client's own thread joins again for a program that is away, and sends the updates anew. It sometimes did so before the test had looked. The writer now has an observer, with which it moves only in calls.
- **No later scene could succeed.** Since [the order by age](oldest-first.md), every drop but an epoch's first waits for the combiner's earlier work. The holder was evicted after 0.8 s, and the updates then went first, as they should. Each scene now has a new cluster.

**Wrong guess.** The first miss was put down to a change of map. A check that a miss has such an excuse failed twice in 150 runs, and showed the race.
