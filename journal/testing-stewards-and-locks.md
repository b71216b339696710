# Testing the stewards and the locks from outside

**The problem.** After 66a5396a the core gained stewards, locks of two words, updates in columns, overlapping cuts, few trios, sliced updates,
turns and an arbiter that looks ahead. Most of that runs only from 8 or 16 members. A tester (a model) that wrote none of it read the code, and recorded
real clients while nodes and workers failed. **It found no lost update and no wrong answer.** One lead from reading became [bug 400](bugs/bug-400-value-read-during-a-drop.md).

## What is promised, and what judged it

| Promise | Judged by |
| --- | --- |
| 1. A read shows one committed state, also of some fields, at a snapshot, or in an export. | The recorder, the examiner and `bench`. |
| 2. An acknowledged update survives any two crashes. | The same, and `verify` at the end. |
| 3. A read that starts after an acknowledgement sees it, from any worker or machine. | The recorder and the examiner. |
| 4. A stopped writer's update appears within 2 s or never. | The same, from the moment of each signal. |
| 5. No call waits over 5 s after the last fault. | The recorder. |
| An update happens once at most, an error or an `outcome` tells the truth, and a refusal names a false condition. | The recorder and the examiner. |
| A bounded counter passes no limit, a fetch gives the value before, and a transaction is serial. | The recorder, and for counters the examiner. |
| Nothing is read or changed in a table that has been dropped, while others are created, grown and renamed. | The recorder. |
| No update of an earlier generation passes a group's fence, and a keyed update happens once. | The examiner. |

The *recorder* is an earlier tester's, and is not in this repository. Each update adds a mark of its own to a record, so a read of all those records
says exactly which updates a state has. The judge replays them, and compares every read with the result. It caught all nine errors that were
planted in one of these records, and the examiner missed none of its own.

## The runs

Each node had a network namespace of its own, with TLS and a real etcd, and all shared four cores of a busy machine. In most runs three machines had
three pipelined workers each, which used their nodes' relays and stewards. Below 16 members that took `FARLINE_STEWARD=always`. The stewards' threads
showed processor time, but the share of updates that they carried was not counted. Most runs had no redo log.

Workers were killed, or paused for up to 10 s, throughout. Nodes were killed, paused, drained and cut off, and had their packets dropped or reset. These faults were new:

- A debugger holds one steward's thread for up to 3 s, while the rest of its node runs.
- A node stands still, and its workers are stopped or killed meanwhile, or all of them stand still with it.
- Up to a third of the members stand still for 50 to 400 ms, and two others are then killed at one moment.
- The pipes get send buffers of 2 to 20 KB, so that parcels and notices stop halfway.

| Nodes' commit | Runs | Members | Updates | Faults of nodes | Longest wait |
| --- | --- | --- | --: | --: | --: |
| 67e632e4 | 12 of the recorder | 5 to 17 | 2,953,868 | 543 | 2.07 s |
| 67e632e4 | 3 of the examiner, with 93 generations of a group | 5, 8 and 16 | 717,261 | 213 | |
| 67e632e4 | `bench` with `moves`, `bounded` and `contended`, and harsh disorder | 16 | about 19,000 a second for 95 s | 223 | 1.92 s |
| aa2d1790 | 9 of the recorder | 5 to 24 | 2,804,038 | 460 | 2.18 s |
| cc6ea5da | 3 of the recorder | 5 and 16 | 567,800 | 45 | 1.64 s |
| cc6ea5da | 1 of the examiner, with 23 generations | 9 | 166,067 | 51 | |

A wait counts from the last fault, and was not judged in the two runs whose faults overlapped freely. In one run only workers failed, and no running client then waited for a second.
Of the reads that fell between two known states, about one in six had too many updates near it to be checked in full. That is 2% of all reads.

The judge complained of two things besides mistakes in the rig.

- A transaction ran twice though nothing that it had read had changed. That is by design: after a queue, the next transaction asks for its turn without sending
  its first run. The judge now allows that for a first run which shares a record with its client's last transaction.
- In a run with two stops, one update ended as `Unknown` after 18 s of its 30, at the moment that the cluster came back. No promise forbids that. Why it had no outcome before the stop was not traced.

## The lead

When a table was dropped, the arbiter forgot every value, and also the last cut that a lookup must wait for. But R14 spares a writer with a scope, and the arbiter now looks ahead
while the drop's cut is open. If such a writer's first batch had just been put off without being filed, its next post could have a value read too early.

That was not shown. Four runs drew 143,559 tickets from one counter, by clients that kept joining, beside large updates and 556 drops. None came twice.
The fix, 4f7dc666, came after the last run. The tester has read it and agrees with it.

## What was not tried

- Machines of over eight cores, which have several stewards, and clusters of over 24 members, with crowds, trees and grids.
- A salvage, a restore or an etcd that goes back, while updates are entrusted.
- Python or C workers through the stewards, and workers that fork.
- Enough bounded counters for the arbiter to forget some, and anything near the customer's rate.

## Fault tests that changed after b26e2f8c

Those of the redo log are left out, and [an earlier entry](changed-fault-tests.md) has the ones before. No test was newly ignored.

| Change | Verdict |
| --- | --- |
| The story of a member that stops together with the holder of a lock is deleted, and so is the assertion that those who wait for that lock have a fifth of 2 s to spare (c0fb4436). | **Weaker.** The limit of 650 ms that they tested has gone, but nothing replaces them with a looser bound. On cc6ea5da, one of 16 nodes stood still with its workers seven times, and the others waited 1.27 s at most. |
| The history checker takes a fetched value as evidence that an unanswered update happened (ee96ef38). | As strict. That update must then fit the order and the 2 s, and a fetch of one that was refused still fails. |
| A test of `survivors` sends more updates if the map makes no cuts (227bf092). | As strict. It only makes sure that the member is back before its partners are killed. |
| Four files of stories give `wants_turn` to their joins, and the simulated fleet can make blocking calls. | The checks and the default workload are the same. |
| The simulator fails on a post that a node calls lost without cause, and the fleet audits the posts of each cut (db921a21, aac1832c). | Stricter. The audit of cuts keeps its conditions. |
| `faults-on-one-machine` has two workers on each machine, with relays and stewards. | Harder. |
| The test of `top` looks for time in the combiner, and no longer in the locks (6793320a). | It has no faults. It now says nothing of the other figure. |
