# Knowing what is on the disks

## The problem

The redo log puts chains on every disk, but a chain by itself promises nothing. A recovery needs one cut that every shard reaches, and must be able to tell
from whichever disks are left that it has not missed a later one. And nothing may be deleted until somebody knows which cuts could still be asked for.
Rules P5 to P8 had been modelled (`model/redo`), and not built. [The design](../docs/design/redo-log.md#durable) has them as they are now.

## Decisions

### How a receipt gets to the disks

The plan was for probes to spread the whole receipt. With 256 members its file takes 27.7 KB, and a probe goes to every member every 384 ms. These ways were weighed. Only the last was built.

| Way | Why not |
|---|---|
| The whole receipt in every probe | The sequencer would send two rolls to each member in each round, so its traffic would grow with the square of the cluster. |
| Its head in every probe, and the rolls in a call to those who lack them | It needs a further round of probes for each receipt, which is 384 ms among 256 members. |
| Receipts numbered by epoch, in no cut | A new sequencer would first have to read a majority of the disks, to learn the former roll. |
| A cut carries the difference, and each active member makes the whole from its metadata | Chosen. Members that trail get no cuts, so they are sent the whole in a call, but only if the receipt is not in force after a second. |

These are from the stories' rig, in which a message takes 1 ms and a disk no time. The bytes are the most that were added under load, and messages are rounded up to eight.

| Members | Probe | Answer | Cut with a receipt | The label | `durable` is behind by, p50 / most |
|--:|--:|--:|--:|--:|--:|
| 5 | under 8 | 88 | 16 | 677 | 225 / 338 ms |
| 64 | under 8 | 104 | 16 | 6,789 | 228 / 388 ms |
| 256 | under 8 | 112 | 16 | 27,699 | 623 / 861 ms |

Answers stay small because they leave out the cuts before the receipt in force. Chains that go on then all reach the same cuts, and are one list of shards.
Among 256 members the probes' interval is most of the lag, so little of the second is left for slow disks there.

### A majority was not enough

By the first P7, `durable` rose as soon as a majority had the receipt. In a cluster of three that is two disks, and the promise is that any two may go.
Asking for three disks before a receipt is *in force* would have been simpler. But then one bad disk of three would stop the floor, and the other two would fill.
So a majority still lets nodes delete, and only the publishing of `durable` waits for three machines. That only delays a step which the model allows at any later time.

### The former roll must not linger

A new sequencer cannot know that the last receipt came into force, and so asks both its rolls again. A cluster that has grown from three disks to five and then fallen idle
would keep the three as its former roll, and the loss of two of those would stop `durable` for good. So one more receipt follows every change of roll.

### An idle cluster

It makes ten empty cuts a second while it has a writer. A receipt is issued only if it says something new, and disks write empty cuts only up to the cut that the sequencer wants.
To issue none without a change would be wrong, though. An idle cluster can have all its members replaced one by one, and the receipt's cut would leave with them.
So a receipt is also issued when its cut is no longer covered.

### A disk that is full

Only a new receipt lets a node delete, and a new receipt needs room for a second file. If most disks filled with the log itself, none could ever take one.
Writing the label in place would need no room, and a power cut could then destroy it. The label therefore keeps a file of twice its size in reserve.

### Which disk a member has

The plan had the map name each member's disk. A node would then have to read its disk before it could join, and a disk that hangs would keep it out.
The id goes in the answers to probes instead, and the rolls have the address beside it.

## The simulator

The disks were not given events of their own. A step of the writer happens at once, and the node hears of it when its syncs would have returned. Meanwhile a power cut finds the disk as it was before
one of that step's calls, drawn at random. So every disk can be in the middle of a step, and the runs of older seeds are untouched.

The judge cuts the power only in thought, so one run gives some thirty trials, each with every pair of machines. What it compares with is taken from the replicas' memory, stamp by stamp.

| Found | By | Cause |
|---|---|---|
| Durable cuts were deleted. | 8 of the first 20 seeds failed, and the three that were studied all had this | One failed read, in the daily rereading, made the writer forget a chain, and then delete it as useless. Such files now stay until `durable` has passed them. |
| After a repair, the chains of the receipt's cut were deleted. | Reading, and then a story | They are of the earlier history, and a claim let everything of another history go. |
| A node reported another cluster's chains as the new one's. | Reading, and then a story | It had the new map, and its log had yet to follow. |
| After a repair, the word still had the last history's `durable`. | Seed 30000002211 | Nothing cleared it when its sequencer resigned. That cut was still on the disks, but in no chain of the new history. |

Three failures in 600 seeds were the simulator's own. In two, a new process read from the cache what a failed sync had dropped, though the real files bypass that.
In the third, the judge had missed a version, since its only replica applied it in the turn in which it gave the shard up.

Seed 30000001348 failed for another reason, which [has been fixed since](failures-at-peak.md#fewer-changes-of-map), and did so without any disks too. Six nodes on four machines take eleven maps and 23 s to even out their shards after a restart, and the simulator allows 20 s.

Each of P5 to P8 was taken out, and a story and a simulated run then fail. So does a story without the floor's rising (the disk grew from 32 to 132 KB, and otherwise stays at 43),
without the receipt after a change of roll, without the one for a cut that is no longer covered, without the call to members that trail, and if a change of the tables counts as none.

## On real processes

`scripts/durable-lag` asks `farline status` some ten times a second under `moves`. *Behind* is the sequencer's own figure. The *bound* goes by the script's clock and the cuts' numbers alone, so it includes the gaps between questions.
These are of five nodes and two workers on three cores of a machine with a load of over 100, all on one virtual disk, in the dev profile, with two million records. Every answer was checked.

| Moves a second | Behind, p50 / p99 / most | Bound, p50 / p99 / most |
|--:|--:|--:|
| 95,598 | 308 / 402 / 414 ms | 408 / 541 / 575 ms |
| 95,543 | 284 / 404 / 425 ms | 392 / 531 / 601 ms |
| 95,690 | 260 / 400 / 410 ms | 352 / 527 / 573 ms |

That is about what the timers add up to: 100 ms to a sync, 50 to a probe, 200 to a receipt, and 50 to the probe that confirms it.

## What is left for recovery

- A salvage begins no history yet. Its cut then has two states, and a dead member's disk may have later cuts that were undone.
- If most disks of the former roll are gone for good, `durable` stays where it is until they can be struck from the rolls.
- A drain does not wait for `durable` to do without its disk.
- A node that joins another cluster takes that one's receipt, and then deletes the old log.
- After a repair, nothing is deleted until a cut of the new history is covered.
