# Failures at peak traffic

There were four goals for 64 machines at the customer's rate. While a member is frozen, or the sequencer and another are destroyed, nobody else waits for over 2 s. The rate is back to 80% within 5 s.
Two billion records have three copies within a minute. And a member that trails costs at most 15%. [The first look](going-round-on-64-machines.md#failures-at-peak) had waits of up to 2.1 s, and a later load of 2 billion records saw 24 changes of map.

Figures that were taken while `59e06fec` and `227f0d8e` were written have been lost. Those below were taken afterwards, so the changes of those two commits have not been timed one by one.

## What a trailing member costs

One of seven nodes that trailed took a third of the rate, and one of 16 a quarter. Every batch waited for every spare, which was asked for its images only once the batch was ready, and so each batch missed a cut.

| Change in `59e06fec` | Why |
| --- | --- |
| The sequencer asks the spares every 4 ms while batches keep coming, and not only for those that are ready. | A spare has usually fetched the images while the batch waited for its other posts. Its answer is then there first. |
| A batch waits for no spare to which it was not posted. | Small batches concern few spares. |
| A spare names only the batches that are news. | It is asked much more often now. |
| Images are in a hash table, and are looked up 64 at a time. | Each look misses the cache, and in a tree it misses several times. The ids are sorted only when somebody lists them. |

Rule C8 is unchanged. To fetch images after the cut would take them off the commit's path, but an acknowledged update would then be whole on only two machines.

`scripts/trailing` freezes three members in turn for 4 s, and compares the last 2 s with the calm before. These are release builds in turn on 32 quiet cores, with 4 million records and 8 workers. "After" is `b26e2f8c` on an earlier commit, so it has the new engine too.

| Nodes | | Calm, M moves/s | Share kept | Longest wait, ms |
| --: | --- | --- | --- | --- |
| 16 | `66a5396a` | 1.32, 1.35, 1.43 | 92, 86, 93% | 570, 535, 532 |
| 16 | After | 1.33, 1.35, 1.38 | **94, 95, 95%** | 127, 140, 121 |
| 7 | `66a5396a` | 2.45, 2.34, 2.62 | 50, 56, 55% | 325, 323, 328 |
| 7 | After | 2.77, 2.60, 2.66 | **59, 66, 67%** | 347, 339, 327 |

**The 15% is met on 16 nodes, and missed on seven.** There the member's own share of the work is 14% already, three sevenths of the changed records need an image, and the holders begin to keep a log, which a large cluster always does.
A profile of the seven is flat. Looking images up and applying changes to them is about 6% of the nodes' time, and logging 2%.

## How long a member may stand still

After the first look, any member that was silent for 450 ms was set aside. The worst of 64 machines often is, above all during a load, and each time costs two changes of map.
With locks of two words, nothing waits for one stopped member until the writers' places run out. So `59e06fec` gave it back its second, unless it is a spare, one of two stopped replicas, or the like.

That overlooked the workers. When a whole machine stops, its writers' locks stay until their eviction has settled, which is only after the change of map. With the full second, 64 machines had waited 1.6 to 2.1 s.

| Option | Verdict |
| --- | --- |
| 450 ms whenever a lock is awaited. | Under `moves` some lock always is, so that is the old rule with its changes of map. |
| Let an eviction free the locks at each replica that has applied it. | It is the real cure, and design E allows for it. It changes D8 and E12, and was not modelled or built. |
| 650 ms while the combiner waits for a lock, and otherwise a second. | Built, and [taken out again](#on-64-machines). It was meant to leave a fifth of the 2 s spare, while a load, which takes no locks, kept its second. |

## Fewer changes of map

- **A member that wakes during its own setting aside stays out of that map** (`227f0d8e`). To take it after all threw away the copies of the tail, and waited for the member to apply that.
- **A node that a cluster of over 32 has replaced for being too slow stays out for ten minutes** (`227f0d8e`). Idle, it looked prompt and joined again. Each try cost six changes of map and two copies of its shards.
- **A member that is replaced during a pause stays in the map** until it wakes or is lost (`59e06fec`). It had been dropped just as it woke, which was seed 22,500,000,256.
- **Evening out takes no replica from a member that has only its share** (`59e06fec`). That left holes for later maps, and seed 30,000,001,348 took eleven maps to fill them. Both scripts are kept, and pass.
- **A coordinator that waits for its last swap is not overtaken**, until the store has been silent for a second. It used to stop saying that it was proposing as soon as it had drawn the map.
  In a rehearsal on crowded cores, a rival began again after 0.45 to 0.5 s in three changes of seven, and twice that doubled the time for which the members were sealed.

## The rebuild's schedule

Two lost machines of 64 leave 96 shards of 250 MB to be copied. The witnesses and the least steady quarter are passed over, so the busiest member copies three of them. In the simulated fleet it had 654 MB left just after the rebuild began.
Each lost member's shards have [about eleven sources](trios.md), which send a little over 1 GB each. So few trios still spread a rebuild widely enough: over 35 s that is 30 MB/s of a source's 225.

The danger was the pace. Beside updates, a copy halves its READs whenever a transfer takes longer than four of the quickest trips. On a crowded machine most do, whatever their size. At the smallest size of 64 KiB and a trip of 20 ms,
a copy makes about 2 MB/s, and would take five minutes. This is calculated, and has not been seen on real machines.

| Option | Verdict |
| --- | --- |
| Go by the usual trip, and not by the quickest. | On a narrow link the usual trip is the load's own queue, so the transfers would be long again. |
| Do not give way in a large cluster. | The sources would be as busy as they could be, just when they are the only replicas of their shards. |
| Give way only while the copy would still end in 35 s, or makes 24 MB/s. | Chosen. A small rebuild gives way as before, and a large one takes no more than it must. |

**A wrong guess.** A copy that was behind at first merely went back to the pace of an idle cluster. That keeps transfers no longer than trips, and took 47 s in the unit test's model. One that is behind now allows itself 50 ms.

## The simulated fleet

`farline-measure timeline --go-round --workers 1 --window 16384 --records 2000000000 --scale 64 --budget 200 --destroy-after 2` destroys the sequencer and another of 64 machines that keep being late. This is one draw.

| | M moves/s | Longest wait, s |
| --- | --: | --: |
| Before | 13.1 | 0.4 |
| The two trail, from 0.5 to 5 s after | 7.7 to 10.5 | 1.1 |
| The rebuild | 6.7 to 9.4 | 0.7 |
| Afterwards | 10.9 to 12.6 | 0.7 |

It took four changes of map: to set both aside, to begin the copies, to end them, and to even out. **While the two are missing the cluster makes about 72% of its peak,** because every batch waits for the spares.
So the 80% holds only where the offered load leaves a tenth of the peak unused. The fleet's copies ran at about 300 MB/s, which no such machine could do, so it says nothing of the minute.

## On real processes

`scripts/faults-on-one-machine` rehearses the run under TLS, and `scripts/faults-table` gives its figures. Both runs had 18 nodes on four cores that compilers were using too, so they show that it works, and not how fast.
Neither had a violation. The first had no relays or stewards, and neither had the fix for the last swap.

| Build | Fault | Longest wait of others, s | 80% after, s | Three copies after, s | Changes of map |
| --- | --- | --: | --: | --: | --: |
| `f4fb3a5a` | One is frozen for 3 s | 2.3 | 2.9 | 4.3 | 2 |
| | The sequencer and another are gone | 3.5 | 13.8 | 11.4 | 4 |
| With stewards and the 650 ms | One is frozen for 3 s | 2.5 | 2.0 | 4.0 | 2 |
| | The sequencer and another are gone | 6.4 | 11.9 | 12.6 | 4 |

The frozen member was suspected after 1.1 s in the first run, and after 0.8 s in the second. The two that were gone were set aside within 0.75 s. There the rebuild's copying took the cores from the load.
A rehearsal with 34 nodes on 32 quiet cores printed nothing within 130 s, with the older build too. Its logs were not kept, and the cause is not known.

On a draw of 64 machines that lost 26% of their time, five runs with the second of standing still set no member aside, through loads of 128 million records and 12 to 36 s of moves. The earlier build took 11 maps in its one run there.
One of those was begun again by a rival. With no fault at all, the median machine's longest wait was 1.5 to 2.9 s, so such a draw cannot show the 2 s.

## On 64 machines

These are single runs of `aa2d1790` with 2 billion records, in a closed loop. The worst machines lost 40% of their time. Neither run had a violation.

| Fault | Longest wait of others, s | The rate | Three copies after, s |
| --- | --: | --- | --: |
| A member is frozen for 3 s | **3.1** | 80% for a second after 2.2 s | |
| The sequencer and another are destroyed | **3.2** | 63 to 67% while they trail, and **35%** during the rebuild | **67** |

**All three targets are missed.** The 650 ms did not bring the 2 s. The rebuild began 5.4 s after the fault, and its slowest copy took 61 s, although by then it no longer gave way. Evening out ended after 94 s.
During the rebuild a commit took 121 ms, where it takes 27 in calm. We take the cause to be that each new replica is its shard's spare, so that every batch waits for most of the cluster again, and behind those members' copies. That was not traced.
The simulated fleet had forecast twice that rate. The next thing to build is a way round a slow spare, such as two spares of which either will do.

Five minutes with no fault made 7.4 to 8.3 million moves a second while nobody trailed, and the load set nobody aside. But three slow machines were then set aside five times:

| Cause | Times | It trailed for, s | M moves/s meanwhile |
| --- | --: | --- | --- |
| It stood still for 672 ms while a lock was awaited. | 1 | 10 | 1.4 to 3.8 |
| Its probes were slow for a second. | 1 | 33, as a relapse | 2.6 to 4.1 |
| It was a second behind the cuts. | 3 | 3, 3, and 31 as a relapse | 4.6 to 6.8 |

So a member that trails costs far more there than the 5% of one quiet machine, and more than a slow member that stays. Three things were changed for that, and had not been run on many machines when this was written.
The 650 ms are gone. Among over 32 members, one that still answers may lag for 2 s. And where such a cluster goes round, a relapse no longer keeps a member out for 30 s.

## The memory that kept rising

In a soak of 15 minutes a node had grown from 77 to 117 MiB, and was still growing by 1 to 2 MiB a minute. Two soaks of five nodes were run to see whether that ends.

| Load | A node's resident memory, MiB |
| --- | --- |
| 20,000 moves a second on a million records, for 25 minutes | 231 to 234 after two minutes, and at most 0.9 more at the end. |
| 105 rounds in eight minutes, under TLS. Each makes and drops a table, pauses a node for 0.5 s, kills a worker and takes a checkpoint. | 81, 131 and 164 after rounds 1, 2 and 4. Then 166 after round 10, 167 after round 40, and 169 at the end. |

The quick rise is the ring of older versions for ordinary reads. Its pages are touched as it first fills, and it stopped at exactly its 128 MiB. A light load takes an hour over that, and the first soak had not yet added as much.
So we take that rise for the ring, and not for a leak. The 25 KiB or so of each later round are in the allocator's memory, which also fell at times. Eight minutes cannot tell that from a very small leak.

## Thousands of clients: an attempt that was dropped

`many_clients::the_sequencer_freezes_and_another_node_crashes` misses its 5 s about once in 36 runs. The guess was that a fair scheduler keeps a client that has just opened its links waiting behind all those that have been served already.
So a client that was woken over 40 ms late counted itself as starved, in the memory that [a machine's clients share](shared-back-off.md). While 64 were, a client with nothing under way put its next operation off, for up to 1.5 s.

That adds a wait for everybody, and three constants. To show a gain on a miss that rare takes some hundreds of runs on quiet cores, which were not made. So it was dropped, and the test can still fail.
