# The job at two billion vertices

## The problem, and how we knew

`farline louvain` is to finish 2 billion vertices and 10 billion edges on 64 machines within 20 minutes. It had never left one machine, where it made 13.7 reads an edge and 1.8 moves a vertex.
On 64 machines, a 62nd of that graph was still connecting its communities when it was cut off at 130 s. The machines were three quarters idle.

Our first guess was that reads would bind, at the benchmark's 45 million a second. That was wrong: those are small sets of 96-byte records, and the job's sweeps later averaged over 200 million.
What binds is bytes. A machine's link carries 70 to 100 MB/s, and that of one which loses half its time to its host about 50. Every write waits for that one.
So each byte for an edge costs 2 to 3 s, and whatever goes through an exchange crosses the links four times.

## The budget

These are bytes between machines for each edge. The measured ones are from 4 million vertices and 20 million edges, with 16 workers and the relays of 16 local nodes.
The last column is arithmetic, with wider ids and no repeats within a block.

| stage | what it moves at full size, for an edge | before | now | full size |
| --- | --- | --: | --: | --: |
| dealing, and loading the table | 9 bytes exchanged, 0.2 records loaded | in the next row | 36 | 45 |
| level 0's sweeps | 6.5 reads, 0.27 moves | 200 | 82 | 98 |
| contracting | 1.4 reads, 4 bytes exchanged, 0.2 loaded | in the next row | 24 | 36 |
| higher levels | 1.5 to 2 reads | 66 | 6 | 23 |
| coming down | 0.6 reads, 1 byte exchanged, 0.2 loaded | 19 | 12 | 17 |
| connecting and measuring | 1.6 reads, 7 bytes exchanged, 0.2 loaded | 68 | 49 | 60 |
| all | | 355 | 209 | 280 |

The changes came in three steps, which left 271, 226 and 209 bytes. Where a change's own gain is known, it is given below.

## Fewer moves and sweeps

A vertex that is alone has one link to each neighbour's community, and in a large graph their totals hardly count. So the smallest won, and communities grew from pairs over many sweeps.
These are from a sequential model in memory, on the same graph. Its reads include a whole sweep on the way down, which the job only samples.

| who wins a near tie | reads an edge | moves a vertex | modularity |
| --- | --: | --: | --: |
| the smallest, as before | 16.8 | 1.79 | 0.7037 |
| the highest hash of the label, on all levels | 13.2 | 1.57 | 0.7028 |
| the largest, on all levels | 12.1 | 1.37 | 0.7030 |
| **the largest, on level 0** | 11.4 | 1.36 | 0.7031 |
| and a vertex that others have joined sits out the first sweep | 12.0 | 1.44 | 0.7030 |
| and the first sweep follows only 6 links, or 12 | 13.0, 12.1 | 1.69, 1.51 | 0.7029 |
| and low degrees go first | 12.2 | 1.54 | 0.7034 |
| and hubs go first | 9.7 | 1.14 | 0.7010 |

Hubs first looked best, but lost 2% of the modularity on a graph from another generator, where the chosen rule lost none.
How near a tie must be matters too. With no bound astro-ph fell from 0.737 to 0.717, with 1% to 0.733, and with 0.1% not at all. The bound is 0.2%.
Even so the real job read a fifth more of soc-slashdot, and lost 0.003 on 2 million generated edges. So the rule holds only from 8.4 million edges on.

The 30% of the edges that cross communities stay on every level, and each such level costs about 40 bytes for a gain of 0.001 or less. So in a large graph, a sweep or a level must gain in proportion to the links that it follows.
Together these rules cost 0.001 of 0.7035.

## Connecting

The [forest over all workers](connected-communities.md) takes dozens of exchanges, at about a second each on 64 machines. Now a community's owner is sent its members, with three neighbours of each, and that takes four.
The first version read those neighbours' labels to send only the inner ones. The owner knows who its members are, so sending all three is 4 bytes cheaper. The forest remains for communities that are too large for one worker.

Labels from a higher level were all low numbers. At full size four machines would have owned every community, so they are now spread out as they come down.

## Smaller things

| change | why, and what it gave |
| --- | --- |
| Every field is a counter | Only a vertex's owner sets its label, so the lock and the condition were a trip for nothing. The audit of the totals checks the same. |
| Mail is counters too | While edges were dealt, one machine took in half as much again as the others. We guess that pages whose locks were late went to the combiner. |
| Totals are read from the latest state | By arithmetic the recent ring lasts under a second at full speed. It also lets a hub's row be read in pieces. |
| Three times as many visits in flight in a large run, and larger reads | Sweeps then ran at 90 to 130 MB/s a machine. |
| Links are dealt in sorted runs | At full size a link takes about 4.5 bytes, where it took 7 (arithmetic). Sorting each window alone would have saved only one. |
| Each field has a word of its own, and loads set only some | A label takes 11 bytes to read, and not 15 (arithmetic). |
| A load has more in flight in a large cluster | Four steps would have taken 70 s for each pass over the table (arithmetic). With 2 MB for each worker a slow machine was set aside three times, so it is 1 MB. |
| Blocks of 60,000 links on any large level | On four cores the clustering took 5 to 18% less in three pairs of runs. On a level of 5,000 vertices they collided for 17 to 23 sweeps, so that keeps small ones. |
| A member watches the next eight | A lost part's second worker had been found in a change of its own. Eight small runs with a loss took 16.1 to 16.7 s, where they took 18.1 to 19.2. |
| Lost partitions go to ranks that are far apart | They went to the lowest ranks, so 16 machines got an eighth more. Now each has 66 or 67 where it had 64. |

The barrier was left alone. While all but a few of 512 workers waited at one, a machine sent 1 to 4 MB/s.
A hub's row still lies with one worker.

## On 64 machines

Does every stage fill the links? One machine cannot say, since there the cores bind. With the first step, a 16th of the graph took 92 s, at a modularity of 0.7028 that the separate count confirmed.

| | dealing | level 0 | contracting | level 1 | coming down | connecting |
| --- | --: | --: | --: | --: | --: | --: |
| seconds | 25 | 19 | 14 | 10 | 6 | 22 |
| MB/s a machine | 30 | 58 | 40 | 19 | 40 | 43 |

They did not. Each step of an exchange waited for the slowest machine, and was long enough for every writer to be evicted as idle and join again. At full size the steps are four times as large.

At full size we had forecast 190 s for the dealing and 220 for level 0. The dealing took 238 s, and the first sweep alone ended at about 505 s, with two machines destroyed at 355 s and taken over at 372.
Exchanges ran at 40 to 47 MB/s, loading the table at 17, and the sweep at 55 to 100. In its tail only the six machines that lost 35 to 60% of their time were still at work.

## What would cure the wait for the slowest machines

None of these was built for the first run. [fewer-passes.md](fewer-passes.md) has the third, and what else followed from that run.

| option | what it would give |
| --- | --- |
| A sweep ends when nine in ten workers are through, and the rest stay awake | It is small: a counter in the store, read now and then. It gains only as far as the slow machines change, which they do from minute to minute. A cut sweep must not count as settled. |
| Quick workers begin the next sweep at once | The first sweep sends no calls, so its barrier could simply go. The same limit holds. |
| Slow machines give up partitions between sweeps | It alone helps against a machine that stays slow. Rows would have to pass from owner to heir, where a loss now deals them again from the input. |

Exchanges and loads would gain nothing by any of them, since every write waits for the slowest holder.

## Against NetworKit's PLM

This is 2 million shuffled vertices and 29 million edges with power laws, on four cores of a crowded machine, with four workers, in turn. Both reach a modularity of 0.655.

| blocks | clustering, s | PLM's | file to labels, s | PLM's |
| --- | --- | --- | --- | --- |
| 16,384 links | 23.6, 22.9 | 15.3, 14.7 | 35.2, 34.1 | 46.6, 52.1 |
| 60,000 | 20.6, 21.8 | the same | 31.5, 33.4 | the same |
| **by the level's size**, one run | 17.1 | 15.4 | 29.3 | 54.4 |

Names that are small integers are now found by their value. Looking names up fell from 9% of a run's CPU to 5%.

## Memory

From one file, with 250,000 vertices and 1.25 million edges for each worker, these are the peaks in MiB.

| workers | 2 | 4 | 16 | 32 |
| --- | --: | --: | --: | --: |
| the parent | 15 | 14 | 15 | 16 |
| the largest worker | 97 | 106 | 110 | 128 |
