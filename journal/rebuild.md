# What a missing member costs

**The problem.** With two of 64 machines destroyed at full load, no wait should pass 1.5 s, the survivors should keep 80% of their rate, and every shard should have three copies within 30 s.
The simulated fleet kept 60 to 72%. A member that only trails costs nearly as much, since its shards have spares too.

All figures are from `farline-measure timeline --records 2000000000 --scale 64`, unless they say otherwise. Each is one run. *Quick* runs have `--workers 2 --window 8192`, and *full* ones `--window 2048`.
The fleet's table used to be so small that a copy took no time, so it now gets a second one that makes up the size.

## The spares

Each cut was first shown to the spares, which were 46 of the machines, and waited until the last had fetched its images. Cuts fell from 60 a second to 20.
An update paid for that about two and a half times: in the open cut, in its own, and in the next, which brings its acknowledgement to its own machine.

| Option | What came of it |
|---|---|
| Fetch ahead, and still show each cut | Tried earlier: 13% more, 8% more and 8% less. Among a thousand batches some one has always just landed. |
| Wait for the images only before a cut closes | Not built. A stored cut may become the last of its epoch, and the model's `WITHOUT_C8_STORE` loses an update. |
| Make the witnesses the spares | Not built. By arithmetic their images would fill the log's budget within seconds. |
| **Ask beside the cuts, and let a spare answer for whatever is whole in its inbox** | Chosen. The fetch then overlaps a batch's wait for its slowest holder. |

| Quick runs, M moves/s before the copies begin | seed 0 | seed 1 | seed 2 |
|---|--:|--:|--:|
| Each cut waits for the spares | 5.3 | 5.5 | 7.0 |
| They are asked beside the cuts | 5.8 | 5.8 | 7.7 |

| Full runs of seed 1, in the second to fourth second after the loss | M moves/s | of the survivors' share |
|---|--:|--:|
| No machine is lost | 7.36 | |
| As it is now | 6.46 | 91% |
| but spares answer only for what they are asked | 6.00 | 84% |
| but the spares are spread over 43 machines, and not 16 | 6.05 | 85% |

- **Several fetches under way at one source** came to 7.85 M against 7.55 in a quick run, but other changes landed between the two.
- **Nothing was gained** by asking two and a half times as often, by letting a spare answer before it has all that it was asked for, or by asking both sources at once.
- **The quick runs are biased against all this.** The fleet multiplied the bytes of every RPC's answer by its scale, and the spares' answers name hundreds of writers. It showed only when the first full run kept 36%. The full runs above came after that was fixed, and the quick ones were not repeated.

**The cost.** A post to a spare has one more flush. A spare looks at its inboxes 250 times a second. On more than 16 machines it has up to six shards where it had one or two, so where no node has room for them its log fills that much sooner.

**What went wrong.**

- The first idea was to hold a shard's floor back while a batch waits. A full log would then have kept out the very batch that held its images. So images are reserved one by one, and a full log stops no batch that has been asked for.
- A reserved image can outlast the log of its last change, and a salvage would have left it out. A seal now dates it anew.
- An idle cut, made while the spares were being asked, cost an update a third trip to a member that is far away.
- The question first named the last cut, in case a spare had yet to hear of a table. No story failed without that, since D1 rules it out for a batch that is asked for. It matters only for those that the spare finds by itself.

`model/lagging/images.pml` has the design as `AHEAD`, but knows nothing of reservations or half-written batches. The stories in `foresight.rs` do, and each fails without its clause.

## The copy

A READ shrank whenever it took over 50 ms, down to 64 KiB, and came from the replica that is not the primary, which is the less steady. So a source that was merely late got the smallest READs, and the map waits for the last copy.
A READ of one word now goes ahead, which tells the trip from the transfer.

| Quick runs, seconds from the loss to three copies | seed 0 | seed 1 | seed 2 |
|---|--:|--:|--:|
| Before | 25 | 17 | 19 |
| Now, with all the changes here | 10 | 11 | 10 |

Five of those pass before a silent member counts as lost. The full run took 11 s, and its longest wait was 1.2 s.

**The 80% is missed while shards are being copied.** The full run keeps 71% then, since each new replica is its shard's spare, and they are spread over 43 machines. A second in which the map changes keeps about as much, and that of the loss a quarter.
Our guess was that the copies' bytes were to blame. But holding each to 50 MB/s, from up to 240, made 5.50 M moves a second against 5.44, so they are not held back.

## On 64 real machines

With 2 billion records, the sequencer's machine and another were destroyed at about 4.3 M moves a second. The survivors kept about 90% while they copied, and had three copies after 31 s. The last copier had three shards, and took them at 20 to 35 MB/s.
The median machine's longest wait in the failover was 2.6 s, and 2.0 s across the two maps that called the members lost.

**Then updates waited up to 12.9 s**, and the rate was 0.2 to 2 M until the next map. It began as most copies ended, so we first looked there. But the sequencer's log shows 1,116 evictions for dropped tables at about that time.
A drop evicts every writer with all its locks in hand. A writer freed a stale lock by itself only if that was of an earlier epoch, so these all had to go through the combiner.
A writer that joins is now told the oldest incarnation whose locks stand. A story shows the cause and the cure, but the run has not been repeated. Where many writers die and an older one lives on, their locks still go to the combiner.

## What the logs of 64 real machines said

These correct [sixty-four.md](sixty-four.md).

- **Applying is not why cuts grow.** A lane used 1.0, 2.0 and 5.5 ms of processor in cuts of 20, 26 and 47 ms. That is 14 ns a move with no fixed part, and no more with 2 billion records. So nothing was done to the applier, and planning ahead stays off in large clusters.
  `top -H` showed the node's own thread at 100%, which misled us: it gives the whole process on that line.
- **The machine that was replaced had not fallen behind for first touches.** It lost about 55% of its time to its host for 70 s of the loading. The long rebuild was mostly its 12 GB moving back, 2 GiB in each map.
- **Waits of 4 to 5 s also came with no change of map.**

## Posts that wait only for their own holders

This was neither built nor simulated. On real machines one member is the last in 40 to 70% of the posts, for 15 to 45 s at a time. It holds a part of 13% of the moves, so those would wait for it under any design, and they are far more than the slowest 1%.
By arithmetic the others would save about 20 ms of 150.
