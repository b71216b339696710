# Size limits

`bounded` is `moves` on condition that the target community is below its size limit, with the popular ones nearly full. The aim is
half the rate of `moves`, the slowest 1% within 50 ms, and a rate that grows with the machines. With a plain field it made about a fifth of the
rate of `moves`, and more machines could not help. **With a bounded counter, which is design 4 below, it makes about four fifths.**
This entry has the workload, the first measurements, five designs compared on paper, and then [what building one showed](#what-was-built).
Up to that section, it speaks of the store as it was before, and every figure for a design is arithmetic.

## The problem

No condition can test a counter, so the size has to be a plain field. A move then needs three locks: the vertex, the target, and the
source, whose size it only lowers. The most popular community is the target of 4% of all moves and the source of as many. Every batch
wants its lock, so it goes to the [combiner](hot-conditions.md), which must then also take the other two locks of each move that touches it.
It keeps those for 50 ms, which draws in further moves.

## The workload and its checks

The most popular tenth of the communities start at their limits, and any other may double. The popular ones end 99.3% full, and about a tenth
of the moves that are sent are refused for want of room.

That no limit is exceeded can be seen in each record. That no move is refused while there is room is harder, since a worker does not know the serial order.

| way to check it | verdict |
| --- | --- |
| Communities that can never fill must never refuse. | It says nothing about the last places, which is where a design would go wrong. |
| Each worker has private communities, whose sizes it knows. | It is exact, but no two writers ever compete, so it misses the path that matters. |
| The popular ones must end nearly full. | It is only statistical: with one worker's limits one too low, they still ended 99% full. It is reported as `popular_fill`. |
| **Count arrivals, and read the target again after each refusal.** | Chosen. The size seen before, plus the arrivals since, bounds every size in between. It judges the real load, and needs nothing from other workers. |

The chosen check was exact for 54% of the refusals in the runs below, because no member had left between the two reads. With one of two workers
sending limits one too low, it fired 61 to 145 times in each of 20 runs of 2 s. It costs a move one more addition, and a refusal one more read.

## The numbers

Eight cores of a machine that was busy with other work, 5 nodes, 4 workers, 10 million records, 10 s a run. The two workloads were run alternately,
in two series of three. The ratios say more than the rates. No run had a violation.

| `moves`, thousands a second | `bounded` | ratio | p99 of `moves`, ms | of `bounded` | refused for the limit, thousands a second | for the label |
| --: | --: | --: | --: | --: | --: | --: |
| 725 | 202 | 0.28 | 24 | 83 | 22 | 12 |
| 857 | 192 | 0.22 | 19 | 84 | 21 | 12 |
| 880 | 152 | 0.17 | 18 | 109 | 19 | 9 |
| 1,062 | 198 | 0.19 | 13 | 80 | 21 | 12 |
| 668 | 203 | 0.30 | 24 | 79 | 22 | 12 |
| 946 | 172 | 0.18 | 16 | 98 | 20 | 10 |

Single runs of 5 s show a fixed ceiling, with a queue before it. So the 50 ms can be had today by offering less, but the rate cannot be had at all.

| `bounded` with | thousands a second | p50, p99 ms |
| --- | --: | --- |
| `--workers 8` | 199 | 99, 157 |
| `--window 500` | 177 | 10, 17 |
| `--rate 150000` | 126 | 10, 21 |

## The bottleneck

It is the thread on the sequencer's node that runs the combiner, as expected. These figures are from `top -H` and `farline top`, in one run of each.

| | `moves` | `bounded` |
| --- | --: | --: |
| that thread, share of a core | 66% | **100%** |
| the same thread on the other nodes | 54% | 27% |
| updates decided a second | 1,050,000 | 228,000 |
| of those, by the combiner | 163 | 169,000 |
| lock conflicts for each update | 0.04 | 3.1 |
| a cut, ms | 1.8 | 7.5 |
| bytes on the wire for each move | 1,290 | 2,900 |

By `perf`, 62% of that thread's time is in the combiner's code, 23% in allocating and copying, 7% in the kernel and 4% in applying cuts.
The largest items are `Making::attempt` (25%), the heap of idle locks with `let_go` and `vacate` (14%), and `decide_blocked` (6%).

Two things were not expected.

- **A decision takes about 6 µs, ten times as long as in `contended`.** There the combiner holds all 1,000 accounts for good. Here nearly every move brings a vertex
  that it does not hold. So the move is copied and set aside, and the vertex's lock is sought, held, listed as idle and freed.
- **A move fails to lock up to four times before it is forwarded.** It tests and sets a label, so `is_a_race` takes it for a race, although what it misses is a community's lock.

Both could be tuned. But even at its speed in `contended` the combiner stops near 1.5 million decisions a second, and it would still make cuts late.
Half of `moves` is 1.8 million on [32 cores](measured-runs.md), and 3 million on 64 machines. `bounded` was not run on either.

## What any design must get right

Keeping under the limit is easy: count arrivals early and departures late. **The hard part is to refuse.** A refusal needs a point in the serial order at which the community
is really full. Two shortcuts break that.

1. *Refusing because the last places are reserved.* The moves that hold them may yet fail for their labels, or their writers may be evicted.
2. *Letting each target admit what it has room for at the start of a cut, and refuse the rest.* Say A and B each have one place. One move goes from A to B, one from B to A,
   and a further arrival at each is refused. Whichever move is first frees a place in its source, so that community is never full, and its refusal fits no order.

The benchmark can catch the first. It cannot catch the second, since the arrivals alone would have filled both. So a design must also pass
the history checker, in the simulator, with a few small communities that trade members.

Note too that `moves` itself has a p99 of [about 200 ms on 64 machines](cuts.md#on-64-machines). No design here shortens a commit. The 50 ms can be met on one machine;
on many, the question is how much a design adds.

## The designs

### 1. Counters with bounds, by escrow

The size is a counter again, and an arrival must first hold one of the free places. Places are either dealt out to writers ahead of time, or reserved at the target's
primary in the trip that locks the vertex. Dealing them out fails at once: a typical popular community has a few free places, and there are 512 writers. That leaves reserving.

- **Changes.** A bounded counter in the schema. An RPC for reserving, since the verbs have no fetch-and-add and CAS collapses on a hot word; `Batch::lock` would
  wait for a node's thread for the first time. Reservations and a queue of waiters on each primary, which eviction and each new epoch must clear.
- **Order.** An admitted move has a place whatever else happens, so it commits where it does today.
- **Refusals.** Only when the size after some cut is at the limit. If the last places are merely reserved, the move waits.
- **Cost.** None while there is room, and it scales. But a busy community is hardly ever full after a cut: members leave in every cut, and each place takes a commit to fill again.
  Its queue then grows until departures are held back too. That needs a gate at the source, and adds two or three commits to just the moves that this workload is about.

### 2. A combiner on each primary

Each primary runs the updates on its own hot records.

- **Changes.** A combiner, a writer id and a ring of outcomes on every node, in place of one of each. Forwarding by shard in `client/commit/queues.rs`.
- **Order and refusals.** Both are as today, if one combiner holds all three locks. But only one party may wait for a lock while it holds others, so
  several combiners need an order among locks, and must give up locks that they are keeping.
- **Cost.** A move ties two communities, which on *n* machines have the same primary once in *n* times. The hot locks would travel between combiners, once a commit at best.
  That is the way of [turns](hot-conditions.md#the-ways), which lost by 21 times. If departures take no lock instead, the target's combiner does not know the size, and is back at shortcut 2.
  It would suit hot records that fall into separate groups, which these do not.

### 3. Every node decides in the cut

As in deterministic databases, the cut fixes the order first, and the conditions are tested as it is applied.

- **Changes.** Conditions travel in the inboxes, and the appliers exchange what they find.
- **Order and refusals.** Both are exact, in the order (writer, batch, position).
- **Cost.** An arrival at a full community depends on an earlier departure, which depends on that move's target on another machine, and so on. The number of round trips in a cut has no useful bound.
  Sending every move to every node avoids them, but then each node does the whole cluster's deciding. Replay from one shard's log would no longer be enough, either.

### What designs 4 and 5 share

The writer locks only the vertex and tests the label, as in `moves`. The size is a counter, with one new kind of condition. The writer posts the move's changes as *guarded* entries,
and somebody else gives the outcome, which travels in a cut. The witnesses store it with the cut, so a failover keeps both or neither. An applier skips the edits of a refused
move and still frees its lock. The log takes only the edits that were applied, so replay stays as it is.

- `model/update.rs` and the client's `Update::require` allow a bound on a counter. `wire/inbox.rs` gains guarded entries, and the protocol a new version.
- `client/commit/batch.rs` cannot sum guarded additions, so posts grow. It must also keep a second update of the same vertex for a later batch, since it no longer knows the first one's outcome. So must the combiner.
- `node/applier/plan.rs` looks up each guarded entry's outcome. Session outcomes must keep those that an evicted writer has not fetched, and the Spin models need the new step.

### 4. The sequencer decides, from the sizes alone

With its ready line, a batch sends the sequencer about 16 bytes for each move: the source, the target and the limit. `Sequencer::draft` runs through them in the cut's order, with a table of sizes, and puts one bit for each in the cut.

- **Changes.** Those above, and the table. Every change to such a counter, loads included, must pass through it. A missing entry is filled from the value that the writer read in its locking trip, which is good if no entry
  was dropped since the cut at which it was read. So a new sequencer starts empty, and needs no extra trip.
- **Order and refusals.** Both are exact, by one serial pass. The label cannot change meanwhile, since the writer holds its lock. Any number of bounds in one update will do.
- **Cost.** No more trips than `moves`. A move costs two prefetched lookups, with no lock, copy or allocation. At a guessed 50 ns, 3 million a second take 15% of a core, and bring 48 MB/s to the sequencer.
  **It does not scale**: it moves the ceiling to perhaps 10 to 20 million, and loads the machine that is [already the wall at 128](cuts.md).

### 5. Each target's primary decides, by a rule that needs no exchange

Cut *k* names the batches to be decided. Each primary applies *k*, decides the arrivals at its own communities, and returns the outcomes with its response. They take effect in cut *k* + 1.
Each community has a rank, which is a hash of its id and *k*.

| the community | its arrivals |
| --- | --- |
| is full | are all refused. |
| has room for all of them | are all admitted. |
| has room for some | are admitted only from sources of lower rank, oldest first. If that fills it, the rest are refused. Otherwise the rest wait for the next cut. |

- **Order and refusals.** The serial order has the first row's refusals first. Then come the third row's communities by rising rank, each with its admissions and then its refusals. The second row and all
  other updates come last. Whoever leaves a community of the third row goes to a higher rank or to the second row, and so leaves after that community's turn. Its size at its turn is therefore exactly what its primary counted.
  The updates of a cut are all unacknowledged until it closes, and reads see only whole cuts, so this order is as good as any.
- **Changes.** Those above; deciding in `node/applier/`; outcomes in the response to a cut; and moves that outlast their batch's cut, which inboxes, eviction and a change of map must allow for. An update may have only one bound,
  and a community's arrivals must agree on its limit. Anything else needs a slower path.
- **Cost.** No new messages, but one more cut for every move: about 2 ms here and 20 ms on 64 machines, during which the vertex stays locked. A move that waits has about an even chance in each further cut,
  so the tail is geometric and has no hard bound. **It scales**: the sequencer only passes outcomes on, and the busiest primary decides 4% of the moves more than the others.

## Which two to race

| | half the rate of `moves` | added wait | grows with machines | size of the change |
| --- | --- | --- | --- | --- |
| 1. escrow | likely | commits, near the limit | yes | large |
| 2. a combiner on each primary | unlikely | commits | no | large |
| 3. every node decides | unlikely | no useful bound | no | largest |
| **4. the sequencer decides** | likely | next to none | up to a ceiling above the aim | medium |
| **5. each primary decides** | likely | a cut, and sometimes several | yes | large |

**Race 4 and 5.** They share the guarded entries, which are much of the work, and differ in just what paper cannot settle: whether the sequencer's link or the further cuts cost more.
Build 4 first, since it is simpler and plainly right. Race them on one machine and on 16 and 64, each beside `moves`, which must not get slower. For 5, first count
how many moves fall in the third row and how often they wait, which a small model with no cluster can do. Choose 4 unless its ceiling shows at the sizes that matter.

## What was built

Design 4, as [the design](../docs/design/commits.md#bounded-counters) has it. Design 5 was not built, since 4's ceiling did not show on 64 simulated machines.

### The numbers

Four cores of a machine that was busy with other work, 5 nodes, 2 workers, 4 million records, 4 s a run. Each line is one run, so the ratios say more than the rates.

| build | workload | thousands a second | CPU a move, µs | p99, ms | bytes a move |
| --- | --- | --: | --: | --: | --: |
| before | `moves` | 309 | 9.6 | 22 | 969 |
| before | `bounded` | 92 | 32.1 | 82 | 2,226 |
| first version | `moves` | 300 | 9.9 | 22 | 975 |
| first version | `bounded` | 246 | 12.3 | 26 | 1,152 |
| with blind batches | `moves` | 369 | 8.5 | 17 | 969 |
| with blind batches | `bounded` | 283 | 11.4 | 23 | 1,148 |
| with blind batches | `tickets` | 1,177 | 2.1 | 13 | 5 |

With six nodes, and the sequencer killed after 3 s of 8, `tickets` gave 8.0 million values, each once and with none skipped. The longest wait was 362 ms. `bounded` had 115,000 refusals checked through the same fault, and no violation.

**What it costs elsewhere.** In three more alternating pairs, `moves` took 8.1 to 9.1 µs before and 9.3 to 9.4 after, and `contended` with a window of 2,000 took 8.2 to 8.8 before and 6.6 to 10.2 after.
That machine could not settle it. By `perf`, the functions that changed take 0.7% more of the CPU in `moves`, in forming and grouping a batch, and none has grown in `contended`.

**On 64 simulated machines** (`farline-measure moves --draws 2`, altered so that each move changes two bounded counters, and one in twelve is refused). The simulator charges nothing for the arbiter's own time.

| | M moves/s | move p50 / p99, ms | mean commit stage, ms | the sequencer's MB/s | of those, posts | cuts | reading values |
| --- | --: | --- | --: | --: | --: | --: | --: |
| `moves` | 4.01 | 79 / 183 | 30 | 64 | 33 | 6 | |
| with bounds | 3.07 | 99 / 269 | 50 | 128 | 86 | 20 | 0.9 |

The link has room, at 128 of 450 MB/s. The loss is in the commit stage. The guess was that nearly every batch has some community that is new to the arbiter, and waits for its value.
So commit `e5087c7d` reads the values while a batch is still being posted. On a later build, and the same two draws, that took the rate from 3.62 to 3.78 million, and the commit stage from 42 to 39 ms.
It also has the sequencer parse and look up most petitions once more, which the simulator does not charge. So it is not in the store.

### The choices

| question | chosen | instead of |
| --- | --- | --- |
| How does the arbiter learn a value? | It READs it, and the batch waits. A counter that is in use then costs nothing more. | A hint that the writer reads in its locking trip, as planned above. That adds two reads to every move, and the combiner and stale hints would need the READ anyway. Reading whole pages warms a dense table sooner, but communities are scattered among the vertices, so 99% would be wasted. |
| What does a load cost? | A batch that neither tests nor fetches waits for no value, and takes no memory. A later READ waits until its cut has settled. | The first version read and kept every counter that was changed. Two billion records would have gone through its table, and pushed out those in use. |
| How are refusals named? | A bit for each guarded update, up to the last refusal. The worst case is known, and the applier needs no search. | A list of gaps. At one refusal in ten it is about as long, and at worst eight times as long. |
| How does a writer get its ruling? | Nodes leave it in the batch's own place, and the writer READs it locally. | The ring of outcomes, which takes eight bytes a refusal and two polls of the sequencer. |
| What does the combiner do? | It asks the arbiter directly, in turns with the petitions. | Guarded entries, like a writer. By B3 a hot plain field beside a bound would then take one update a cut. |
| How is a fetched value returned? | On a receipt. | A new kind of `Outcome`, which would break every program that matches on it, and allow one fetch an update. |

### What went wrong

- A forwarded fetch that was refused never gave its room back, so a writer stopped forwarding after 455 of them. The first 280 seeds missed it, since few sessions last that long. One then stalled, and the count is now asserted.
- B7's test at first looked for a drawn seed that did harm, and an unrelated change of timing left it with none. B3 did harm in 1 drawn run of 20, and B5 in 2. With a script of their own it is 5 and 20, and B7 is now tested on the entries themselves.
- A client that tested 32 million counters once each, 131,000 at a time, had the map change ten times in 40 s on four busy cores, and never with ordinary counters. A member was set aside as late each time, and each new sequencer began with no values.
  With new entries made in steps of 2,048, it changed six times. `perf` then put half of the sequencer's thread in the table's lookups, since waiting batches were looked at again at every response. They now are once a cut, or when no value is being read.
  A change of map still discards every value, even if the sequencer stays.

## On 64 machines

The simulated fleet had said that `bounded` keeps three quarters of the rate. On real machines it kept an eighth, and updates waited for over 20 s with no fault.
The fleet charges nothing for the sequencer's own time, and scaling a run down hides every limit that is a count. Each row is one run of 14 to 25 s on its own draw, with 128 million records and a window of 2,048.

| What was added | `moves`, M/s | `bounded` | Its p99, s | Commit stage, ms | With the combiner, ms | Loading, s |
|---|--:|--:|--:|--:|--:|--:|
| Nothing (`a7a3bf1d`) | 5.16 | 0.66 | 14.5 | 431 | 555 | 35 |
| A waiting petition is parsed once, and a cut's work is bounded. A load's changes go in columns. Values come from the quickest replica. | 4.38 | 0.47 | 23.8 | 328 | 1,045 | 11 |
| The losers of races cannot flood the combiner, which refuses them without a turn | 3.9 to 4.2 | 0.67 | 20.7 | 410 | 17 | 12 |
| Writers free stale locks. The arbiter looks ahead, has four times the room in a cut, and reads columns of fixed width. The combiner's turns are rationed. | 7.28 | 2.92 | 0.9 | 186 | 0 | 5 |

- **Our first guess was the arbiter's backlog, and that mended only the loading.** Its cuts had taken half a second, so three sequencers in turn were set aside as late.
- **The collapse was the combiner's.** While the arbiter had no values, commits took long enough for the losers of races to give up. The combiner came to hold half of all moves, and decided 18,000 a second.
  It sat on the locks of the hottest vertices meanwhile, so their next moves gave up too. Scanning that backlog took 60% of the sequencer's thread.
- **A bound alone starved the moves behind stale locks.** Writers were evicted for holding locks too long, while it was the sequencer that kept their petitions waiting. Such a writer is no longer blamed.
- The last row's changes were not measured apart. That run made 3.6 to 4.9 M from its third second to its eighth. Then the roles moved to other machines, probably because long drafts made the sequencer look unsteady, and the new arbiter began with no values.

**What binds is the sequencer's thread, and not its link.** A move takes the arbiter about 125 ns when it has every value, and took about 420 while it was learning them. Design 5 would share that out, and has not been built.
