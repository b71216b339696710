# Bug 90, still open: with most machines far away, updates wait for over 5 s

The check against the promises found it. Nothing is lost or wrong. **It is mostly fixed:** the wait is now over 5 s in about one run of six.

**How it shows.** Three machines of five are 180 ms away. Two step aside, and the third has to stay. The longest wait was over 5 s in five runs of six, and 8.2 s at most. At 25be620 it was 2.9 s, in one run.

**Likely cause.** It came mostly with the fix of [bug 17](bug-17-whole-records-on-spares.md), before which one run of three took that long. While a shard has a spare, each cut takes up to two more round trips, and here all of them cross the slow member.
A contended update needs several cuts. That fix stays, since the old bug lost data.

**What the writers' batches show.** At 180 ms a cut takes 0.72 s, which is four round trips, and a batch takes 1.2 to 2.2 s. Two things then add up.

- Cuts of over 200 ms shrink each writer's share to a sixteenth ([bug 70](bug-70-overload-feeds-on-itself.md)), though it is distance that makes them long. A loader's window stayed at 1.1 MiB, and 2,000 updates queued behind it.
- An update that misses a lock waits for its own batch, then for the holder's, and then for the combiner's. That is six cuts or more.

**What was tried.** Neither change was kept.

| Change | Longest waits, in seconds |
|---|---|
| None | 4.3, 4.8, 6.0 |
| A long cut shrinks the shares only if it had over 1 MiB for each member. | 4.2, 5.5, 6.1, 6.5, 6.9 |
| After a slow trip, an update goes to the combiner at its first miss, however large its batch. | 7.3 |
| Both | 4.7, 4.7, 6.7, 8.0 |

With both, the run that was traced had no queue in the client, and a forwarded update still took 4.4 s. So the cuts themselves had to be shorter.

## Shorter cuts

| Cause | Fix |
|---|---|
| The far member had the only serving replica of shard 0, and so was the sequencer. Every ready line, acknowledgement and step of the combiner crossed its link. | The map names any witness as the sequencer, even a spare (`map/placement.rs`). A prompt spare makes that map itself, since to a far machine all others look far (`node/reconfig/selection.rs`). |
| The far witness was asked to store a cut, and a trip later to apply it. | The last witness is asked to apply it as soon as the two others have stored it (`node/sequencer/head_start.rs`). |
| A spare fetched its images only when it was told of the cut. | While its fetches are slow, it begins as soon as a batch is in its inbox (`node/recovery/foresight.rs`). |
| Sometimes nobody stepped aside. To a far witness the two others are exactly twice as far as the near machines, which was just allowed. Cuts then took as long, with no spare at all. | Where responses hardly vary, 25 ms more than is usual are overdue (`node/delays.rs`). |

A cut now takes two round trips to the far member, where it took four.

**Tests.** `protocol/tests/stories/cluster/three_far_away.rs`. One of its stories compares every image with what was added, while batches follow each other closely.

**Cost.** The map has one more field. A machine that is steadily more than 25 ms further away than the others may now step aside, even if that is less than twice as far. A spare whose sources are slow looks at its inboxes every 10 ms, and keeps up to 512 KiB more.
Neither that nor the head start begins until a fetch or a cut has taken 50 ms.

## Two waits in a takeover

- After [the fix of bug 67's hang](bug-67-needed-member-always-silent.md), a takeover from the last two waited up to 2 s longer if they had been slow. It no longer needs them to be *missing*, only silent.
  The story is `a_takeover_does_not_wait_longer_for_witnesses_that_were_slow_before_they_stopped`.
- After a takeover in a small cluster, updates waited until *both* old witnesses had been restarted. But a read needs every witness of its map, so one is enough (C9).
  The story is `updates_go_on_once_either_of_the_last_two_has_been_restarted`. `model/trailing/takeover.pml` finds no stale read with the new rule, and the simulator now requires updates after one restart.
  Two older stories required that one restart bring no cuts. They now require that while neither has been restarted.

## What is open

In six runs of the audit's `slow-three` the longest waits were 3.2, 3.2, 3.4, 3.6, 3.9 and 5.8 s, so it is still expected to fail now and then.
In the runs over 5 s that were traced, just before the last of these fixes, the far witnesses were still changing the map when the distance doubled. Each such change takes about a second, and the updates under way start again.
A far coordinator goes by its own verdicts, and may even take a far member back. Having it ask the near members for theirs has not been tried.

## Two of three turn slow while others wait to join

Seed 2812056735 found it. Two members of three take 0.3 to 0.4 s over each turn, and two well nodes apply. An update waited for over 5 s under 38 of 100 seeds.

**Cause.** We expected too many round trips in the failover, and there were not. The member that was well never suspected the two others, since two of three set what is usual.
Members that trail can lower that, but applicants could not. So all was left to the slow sequencer, whose clock stands still while it does. The applicants' 0.5 s of probation took it 3.6 s.

**Fix.** While at most three machines are active, applicants count as members that trail do (`node/detector/mod.rs`). With more, two slow machines never pass for usual, and many idle newcomers could make busy members seem late.
The longest wait under 200 seeds is now 2.5 s.

**Test.** The simulator's `two_of_three_members_that_turn_slow_give_way_to_nodes_that_wait_to_join`.

The waits that are left here were taken up again as [bug 219](bug-219-slow-machines.md).
