# Members that may lag

**No cut closes without a member any more.** It cost a salvage acknowledged records, which is [bug 191](bugs/bug-191-salvage-gives-up-a-survivors-records.md). Of this design, only reading at any replica is left.

**The problem.** On 64 shared machines the median one answers in 5 ms, all but eight in 7, and the last in 26, with a p99 of 95. Which one is last keeps changing.
A read and its move waited for that last one about seven times, and the store made 1.4 to 2.3 million moves a second on machines that were two thirds idle.
Setting the slow ones aside does not cure that: the map changed 39 times in under four minutes, with two real faults, and each change stalled everybody.

**The plan**, design D, has five steps. Playing recorded round trips through each gave these figures for 64 machines. They are predictions, which know nothing of CPU, contention or changes of map.

| step | alone: M moves/s | with those above: read p50 / p99 ms | move | M moves/s |
| --- | --: | --- | --- | --: |
| the messages of b1e808a7 | 2.6 | 28 / 120 | 156 / 327 | 2.6 |
| 1. steady witnesses | 2.9 | 28 / 120 | 139 / 311 | 2.9 |
| 2. members may lag, and any replica is read | 3.5 | 22 / 74 | 110 / 234 | 3.8 |
| 3. each update waits for its own locks | 3.0 | 22 / 74 | 88 / 179 | 4.5 |
| 4. locks take no trip of their own | 3.3 | 22 / 74 | 69 / 148 | 5.4 |
| 5. each update waits for its own posts | 2.9 | 22 / 74 | 51 / 114 | 6.7 |

This entry is about step 2. It was built before step 1, because it changes what "late" should mean, and so what step 1 has to judge. [locks.md](locks.md) has steps 3 and 4.

## Before it: the split, and the stages

`node/sequencer/mod.rs` was split into sessions, commands, spreading and acknowledgements. On 400 seeds the simulator sent the same frames, byte for byte, before and after.
Each client now sums the time that its operations spend in each stage, which is how the tables below say where the wait is.

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| A read's state | `closed`, or the highest `applied` among the F + 1 lowest if that is less | `closed` alone | The replicas often answer before the sequencer does, so `closed` is newer than they are though nobody lags, and their records would be fetched again. With F = 0 it is the old rule. The model has it as `QUORUM`. Publishing each member's last missed cut was modelled, and not built. |
| Which replica | The primary, unless it is half as slow again as another, and 0.5 ms more | Always the quickest | Primaries are spread evenly, and if all went to the quickest, those would be so no longer. This is reasoning: the two were not raced, nor were the ratios tuned. |
| Inboxes | 32 places of 384 KiB, and six of 6 MiB | 32 of 6 MiB | That would reserve 384 GiB of addresses on each node, and a simulated fleet of 1,000 already takes three quarters of the address space. The sum stays at 48 MiB for each writer. Only six large batches can be under way, where eight could. |
| The bound on the tail | 64 cuts, and half of what is left of 16,384 entries | A fixed size for each epoch | etcd keeps every ending that a trailing member may have missed, in one value of 1.5 MiB. |
| A salvage with no witness and at most F active members | Serve nothing, and write all to the `perhaps-old` files | Serve it, and say that the last cuts may be lost | A note does not mend a wrong answer, and two survivors may have stopped at different cuts. It costs a cluster of five, of which four have died, the three fifths that it used to keep in service. |
| The first cut of an epoch | Waits for all | Closes like any other | A member may still be replaying the log. |

## What it gave, by itself

**A simulated fleet of 64** (`farline-measure moves --draws 4`), with the same seeds and the same simulator for both.

| | M moves/s (each seed) | read p50 / p99 ms | move p50 / p99 ms |
| --- | --- | --- | --- |
| before | 1.93 (2.84, 1.65, 1.26, 1.98) | 48 / 124 | 161 / 795 |
| after | 2.24 (3.26, 1.80, 1.62, 2.27) | 32 / 82 | 145 / 765 |

| mean ms in | first trip | later trips | queue | lock | post | commit | combiner |
| --- | --: | --: | --: | --: | --: | --: | --: |
| before | 39.6 | 13.6 | 12.0 | 34.5 | 41.8 | 85.7 | 15.5 |
| after | 27.8 | 7.3 | 13.8 | 35.5 | 43.6 | 65.5 | 17.8 |

That is 16% more, where 35% was predicted. A cut still takes about 28 ms there. The witnesses, which are whichever machines hold shard 0, and the sequencer's budget of messages are the likely causes, and that was not traced.
An earlier version of the simulator, which did not pack bytes, showed a loss: 1.74 M at 44 / 124 and 204 / 586 ms before, and 1.56 M at 34 / 95 and 212 / 924 after, with two changes of map in that run.

**32 real nodes on one machine, which keep being stopped** as those 64 machines were late, with the pauses cut to a quarter. 150,000 moves a second were offered for 12 s, and the builds took turns.

| run | build | moves/s | move p50 / p99 ms | read p50 / p99 ms | new maps | the host withheld, CPU s |
| --- | --- | --: | --- | --- | --: | --: |
| 1 | before | 91,600 | 61 / 134 | 2,332 / 4,362 | 0 | 183 |
| 1 | after | 139,400 | 39 / 84 | 29 / 175 | 0 | 402 |
| 2 | before | 142,300 | 21.5 / 87 | 6.5 / 74 | 4 | 164 |
| 2 | after | 142,600 | 16.3 / 42 | 4.9 / 14 | 0 | 7 |
| 3 | before | 141,200 | 23.6 / 90 | 7.1 / 72 | 5 | 29 |
| 3 | after | 142,700 | 17.3 / 44 | 5.2 / 16 | 0 | 22 |

The host was busy in the first pair, so that shows little. In the others the median move took 0.75 of its old time, its p99 0.49 and the median read 0.74. The aims for the whole design are 0.6, 0.75 and 0.7.
With no pauses those nodes took 10 ms for a move and 4.3 to 4.6 for a read, in both builds, when the host let them be.

## What it costs

Eight calm nodes on one machine of 32 cores, nine runs of each build in turn. The table has medians, and the range in brackets.

| | before | after |
| --- | --- | --- |
| `moves`, M a second | 2.81 (2.41 to 2.94) | 2.70 (2.25 to 3.07) |
| its median read, ms | 2.67 | 2.95 |
| `lone`, moves a second | 619 (508 to 701) | 617 (523 to 719) |
| `louvain` of soc-slashdot, s | 1.65 (1.51 to 1.76) | 1.54 (1.42 to 1.64) |

`moves` was slower in eight pairs of nine, so its 4% are probably real, though the medians lie within each other's range. Three replicas now save each old version where one did, and a round does more sums. It was not profiled.
For the same reason the recent ring comes round three times as soon, by arithmetic, and a read's free snapshot ends that much earlier.

**Against b1e808a7**, with all the other changes since, three runs of each in turn on a quiet host. The table has medians, and the range in brackets.

| | b1e808a7 | now | share | aim of the whole design |
| --- | --- | --- | --: | --: |
| 32 nodes that keep being stopped: median move, ms | 17.4 (17.2 to 18.2) | 13.5 (12.1 to 13.6) | 0.78 | 0.6 |
| its p99 | 64 (50 to 79) | 40 (37 to 44) | 0.63 | 0.75 |
| median read | 4.9 (4.7 to 6.4) | 3.7 (3.1 to 4.1) | 0.76 | 0.7 |
| with the pauses at full length: new maps in 10 s | 5 (3 to 6) | 3 (3 to 3) | | 2 at most |
| median read there | 15 (12 to 20) | 2.4 (2.3 to 3.0) | 0.16 | |
| five calm nodes: `moves`, M a second | 3.15 (2.99 to 3.15) | 3.07 (2.99 to 3.12) | 0.98 | 1 |
| `lone`, a second | 821 (798 to 885) | 805 (766 to 878) | 0.98 | 1 |
| `contended`, thousands | 528 (521 to 601) | 523 (489 to 546) | 0.99 | |
| `big-reads`, M | 2.34 (2.31 to 2.36) | 2.26 (2.20 to 2.30) | 0.96 | |
| `louvain` of soc-slashdot, s | 1.20 (1.17 to 1.23) | 1.61 (1.51 to 1.62) | 1.34 | 1 |

Lagging did not slow `louvain` by itself. That has also gained a step that makes its communities connected, which takes 0.16 s here, and has moved to the group library. It is ready about 0.1 s later, which was not traced.

**A salvage keeps less.** The simulator required that a record is lost only after three of its own holders have crashed. Three of some 12,000 new seeds broke that, each with every witness dead and only members left that may have lagged.
No F above 0 can keep it, since such a member cannot tell whether the batches in its inboxes were acknowledged. In that case alone the simulator now requires that a survivor has the update, in its table, an image or its inboxes.
At first such a salvage gave up every record, which was far more than it had to. By C1 a survivor's record is exact unless a batch beyond its last cut names it, so now only those are given up.
In the story, one survivor of five kept none of 256 records at first, and now keeps all of its own that the last update did not touch. The simulator runs that salvage, and excuses only the records for which a batch waited in a survivor's inbox. Three ways were weighed:

| Way | Why not, or why |
|---|---|
| Rescue the good records as images | Every record would pass through the coordinator, and be held twice on the stand-in. |
| One list of exceptions, which turns a record's fate round | A tail that is forgotten because all of it was rescued would turn its names into losses. |
| **A second list, of doubted records**, in the same pages | It is as long as the load that was under way. Replicas, logs and images simply take the unknown cuts for applied. |

Applying those batches instead is no answer. One may have reached this survivor and not another, or only in part.

## What went wrong

- **A round took a request for an older version for a late one.** In a hurried round whose window was full, it fetched from the table at an offset in the history, and returned another record's contents. A reader of the change found it before it shipped. `late_replicas.rs` has the story.
- **A salvage's preview did not know D7.** It would have named a few shards, and the salvage then given up all. Both now ask `Map::has_every_cut`.
- **Stopping an applier at any newer heading** let a writer's garbage end nodes. It now stops only where members may lag, and only for a later batch of the same session that belongs in that place.
- **Timing the witness that has a head start from its own request** made it look late, and changed the failure detector's stories. It is timed as if it had been asked with the others.
- **The doubt about the last cut was carried into the map that the salvage drew**, which then found no replica for any shard, and panicked.
- **The simulator's audit of copies** took an update in a laggard's inbox for missing, and failed 12 of 51 tests. It now counts the entries that are there. Its first version replayed them in the wrong order.
- **Stories that held a cut up by freezing one member** no longer did. They freeze two. One of them went on passing, with nothing left to test, until a reader noticed.
- **Only its story notices D5 being taken out.** A hundred seeds and the test on real processes do not. No test covers the wider `is_ahead` in `copying.rs`.
