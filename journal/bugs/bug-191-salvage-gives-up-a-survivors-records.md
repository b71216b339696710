# Bug 191: a salvage gave up an active survivor's records if an update was on its way

**Who found it.** The manual admitted it. A model that tested 1839ed06 showed it on real processes.

**How it showed.** Four nodes of five crashed, and the survivor was active but no witness. The salvage kept none of its 600 records of a table for which one
further update had reached it. Only two of those records' holders had crashed.

**Cause.** A cut closed while a few members had yet to hear of it ([lagging.md](../lagging.md)). Such a member had the batch in its inboxes, and could not
know whether it had been acknowledged. So the salvage gave up every record that a later batch there named, and the simulator excused that.

**Fix.** A cut closes only when every active member has applied it (R5). The highest cut of any active survivor then has all that was acknowledged or read,
and a later batch can be dropped whole, and sent again by its writer. The rules D1 to D8 have gone with their code: doubted records, the leap of a salvage with
an active survivor, endings of several cuts, settling, the floors of refusals, and a read's test of each replica. Reads still go round a late replica.

| Other way | Why not |
|---|---|
| Delay only the acknowledgement, or only the reads | `model/lagging/salvage.pml` has a counter-example to each. |
| Wait only for the holders of a cut's records | Under load every cut touches every member, so it would gain only in a nearly idle cluster. The count of cuts would still have to leap, which was bug 232. This is reasoning, and it was not built. |
| Commit the batches that the survivors have | Their order is in the lost cuts, and so are the rulings on bounded counters. |
| Delay both, and make the next cut meanwhile | It holds in the model, and may be somewhat faster. Every commit would still wait for the slowest member, reads would return older states, and most of the D rules would stay. A rough build of it was given to the simulated fleet, which was ended before it had any figures. So it is unmeasured. |

**Tests.** The simulator's excuse has gone. Without the fix, `a_salvage_keeps_all_that_members_which_may_have_lagged_can_vouch_for` and
`members_that_may_have_lagged_still_have_every_update_when_all_the_others_have_crashed` then failed. The story
`a_salvage_keeps_every_record_of_a_survivor_that_lagged` fails with R5 taken out.

**What went wrong.** With cuts that wait for all, the failure detector kept a machine that was 250 ms late for over 3 s. It allowed twice for the same lateness,
by the spread and by a slack of 50 ms for each cut. Taking the slack away had a member that was 40 ms late set aside and taken back once a second.
The slack now shrinks as the spread grows.

**Cost.** Every commit waits for the slowest active member again.
These are three runs of 8b3a9ec8 and of b6f6917b in turn, on one machine of 32 cores. The 32 nodes were offered 150,000 moves a second, and kept up in every run.

| | before | after |
|---|---|---|
| 5 calm nodes, M moves a second | 3.03, 3.25, 3.08 | 2.94, 3.03, 2.93 |
| 32 calm nodes, median move in ms | 4.8, 4.6, 4.9 | 5.9, 5.5, 7.9 |
| its p99 | 8.3, 8.0, 8.7 | 10.6, 9.7, 14.5 |
| 32 nodes that keep being stopped, median move | 9.2, 8.2, 9.0 | 14.7, 14.7, 19.3 |
| its p99 | 28.0, 23.5, 28.8 | 40.6, 40.1, 49.8 |
| p99 of their reads | 8.0, 7.4, 7.9 | 8.7, 6.7, 21.4 |

**Two runs of the simulator took another course.** In `7005560219.ron` the first victim had become the sequencer, so the second is now named by its number.
In seed 426 a salvage left no node whose clock a worker had read, and its update ended as `Paused`, as the guide says. The simulator did not know of that case, and now allows just it.
