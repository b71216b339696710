# A dropped node's copies still count

> **Superseded** by [trailing.md](trailing.md) and [failure-detector.md](failure-detector.md). A member that trails keeps its shards and follows a log, so relics, heirs and the rescue are gone.

**The problem.** The brief promises that an acknowledged update survives any two of its three machines crashing. We had narrowed that: a node that was merely *dropped*
counted as one of the two. [On ten overloaded machines](overwork.md) that lost 13 shards, though a live node still held every one of them. Thresholds had made such drops rarer.
They cannot make them harmless, and a pause or a partition needs no overload at all.

To see it at will, the simulator got seeds (from 5000000000) that have one to three live nodes dropped, and then crash the whole replicas of a short shard.
**Of the first 2,000, 1,319 lost a shard** after only two crashes.

**What was chosen.** The dropped node keeps its tables, as a *relic*. Its replacement, the *heir*, has every change since. If the whole replicas go, the heir merges the two by stamp.
`docs/design.md` of commit `6db93a7` has the steps. Of 12,000 such seeds, none now loses a shard to two crashes, but three in ten need an operator's [rescue](#when-there-is-no-heir).

## Designs that we weighed

None of the losers was built.

| instead | why not |
| --- | --- |
| Do not drop a node until its shards are rebuilt. | No cut closes without it. We had [tried draining a laggard](overwork.md#what-was-tried), which only works if it still runs. |
| Keep a log for the dropped node to replay. | It grows with the time away. Images grow with the shard at most, and the heir gets them anyway. |
| Send the heir's images to the dropped node, and make that whole. | Less to copy, but it makes a primary of the node that was just found slow. |
| Fetch the shard as a step of the change of map. | A step may take 1.6 s before a rival overtakes it, and a shard can take longer. Beforehand, the cluster is merely waiting, as R9 always had it. |

## The two ends of a stretch

Merging by stamp is the easy part. All the trouble is in the last cut of each epoch, which may not have closed.

**The relic may be a cut ahead.** A sequencer applies its cut before anybody else has it. If it is then cut off, the others use that number again, and its records hold changes that never happened.
That is no corner: the 2,000 seeds undo 3,337 such cuts.

| option | cost |
| --- | --- |
| The sequencer waits for another member before it applies. | A trip in every commit, and it does not help if that member is dropped too. |
| The survivors send images of all that is posted and in no cut, and the heir ignores the relic there. | Nothing in a commit. But they may crash before they have sent them. |
| Every replica saves whole old slots, as a primary does. | An addition of 18 bytes to a record of 4 KiB would save 5 KiB. |
| **Every applier notes the words that its last cut replaced.** | 16 bytes for each edit and each record, in a buffer that is used again. At most 1% on `moves`, [below](#what-it-costs). |

**The heir may lack the last cut's images**, since the primary died before sending them. Undoing that cut everywhere is no way out, because nobody may know whether it was acknowledged.
So writers now post to heirs too, which keep the edits and apply them once they have the version before. A stamp tells whether that is still needed.

That gave something that we had not aimed at. A shard that one heir has streamed to its end now counts as whole at once. Before, it waited for the slowest rebuild in the cluster and for a
change of map with a closed cut, and any failover in between started it again.

**The heir may be dropped too.** So the map speaks of stretches of epochs, and any that join up will do. Only epochs that took updates count, which lets a node that was left out of a map of
two machines pair with an heir that comes much later.

## Memory: a wrong first guess

At first a relic was frozen, and a node that was taken back got fresh memory beside it. If both did not fit, the relic went. That seemed a small limit. The independent check then had one of three nodes
dropped and taken back three times, with tables of 275 MiB in 1 GiB, and killed the other two. **All 128 shards were lost.** Any cluster of three that was over half full would have done that the first time.

Now the new tables *are* the relic's memory. An older version does a replica no harm, and a newer one does an heir none, unless its cut is still open. That one is hidden, by the notes that serve for undoing.

**That opened a hole, which 4,000 seeds did not show.** A node undid its last cut only if the map listed what it had held. But it may miss the map that drops it, and hear of a later one that needs only an
*older* relic. The lost cut then stayed in the shared memory, and outranked the true version when the node was next sent that shard. A reviewer found it by reading, and showed it in a story.
The simulator reaches the first step once in 240 seeds, and never got to the last. A node that is not told now undoes its last cut anyway.

## When there is no heir

With only two machines, or no room, a short shard gets no heir. If both its replicas crash, there may be no member left to claim an epoch. We weighed letting a dropped node do it, and did not:

- The two may only be cut off, and go on serving reads. Nothing would have sealed a replica of shard 0 (R7).
- Its ledger may lack the verdicts of the last cut, so an update could happen twice.

But such a map takes no updates, so nothing is changing. `farline rescue` writes that state as a checkpoint, which is safe whoever is alive, and `restore` does the rest.
Its first version took only whole relics. A review showed that it would refuse in 195 of the 798 runs that needed it, and whenever a member held some of the shards. It now merges as an heir does.
A second review found that a table which only some had dropped could be saved in part, or as zeros. Such a table is now left out.

## What the tests catch

Each of twelve steps was taken out in turn.

| without | 1,500 seeds | `stories/inheritance` |
| --- | --- | --- |
| undoing edits; the heir's own deferred edits; the test for a gap between stretches | wrong answers within 200 | |
| making up a missed cut; a relic's deferred edits | wrong answers within 1,100 | |
| undoing images; keeping one that came late; installing the backlog, in two places; passing the relic's last cut on; the claim's own test of R9 | **nothing** | fail |
| keeping a dropped table for one more cut | not tried | fails |

The new seeds also found two stalls of over 5 s. An heir fetched 128 shards one round trip at a time, and now fetches 16 side by side (5000001850). And a slow node was taken as the third machine, ahead of two prompt ones,
on an application that was two maps old (5000011302). Our first cure ignored such applications, which shut out for good a node that cannot reach etcd. It is now sent the map.

A third seed (5003010776) took over 20 s to take its nodes back. Each had been dropped so often that it had to answer well for 4.8 s first, and every node that joined started that again for the rest.
The time now carries over a change of map. That deals the seed other faults, so its passing shows little; a story fails without the cure.

## What it costs

`farline bench moves` on an idle machine, timed alternately against the commit before (b1729cc):

| | before | after | ratio of medians |
| --- | --- | --- | --- |
| million moves a second, six runs (ca8dd4d) | 3.70 to 3.81 | 3.67 to 3.90 | 0.99 |
| the same, five runs (6e0ebfc) | 3.43 to 3.62 | 3.37 to 3.75 | 1.01 |
| longest stall when two of five are killed, 2 million records | 0.60 to 0.65 s | 0.59 to 0.71 s | |
| until three copies are back | 0.99 to 1.27 s | 1.03 to 1.25 s | |

With 60 million records under load, twelve shards of 60 MB were inherited in under a second, and the longest stall was 2.8 s. That is one run, over loopback. The customer's shards of 250 MB have not been tried.
At 64 nodes and 512 writers, a drop adds 8 KB to a map of 56.

## What is left

- A cluster of three that loses two while the third is away needs an operator, and its workers must start again.
- A node that comes back with other shards, and has no room for both, gives its old ones up. The map does not know, and goes on naming it.
- If the dropped node has really crashed, the part of a shard that an heir has is still [seldom saved](salvage.md#what-falls-short). Its deferred edits would now allow that.
- The Spin models do not have any of this.
