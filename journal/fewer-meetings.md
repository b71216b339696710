# The job with fewer meetings, sweeps and reads

## The problem, and how we knew

On a bad draw of 64 machines, 125 million vertices and 625 million edges took 102 s, and the target is 60. Dealing took 26 s, level 0 28, level 1 22, coming down 9 and connecting 16.
On one machine of 32 cores, 30 million edges with skewed degrees took 4.0 to 4.2 s, where NetworKit's PLM took 2.9.

We counted from the code what a run on 64 machines waits for. A meeting is a commit and a read, and the last of 512 workers sets its length.

| What | Before | Now |
| --- | --: | --: |
| Meetings for a sum or a gathering of short values | 2 | 1 |
| Meetings between two stages of a run in parts | 4 | 1 |
| Commits of the progress that all others wait for, between two stages | 1 | 0 |
| Trips to the sequencer to find a level's table | 1 or 2 a stage | 1 a level |
| Reads in a row to withdraw a worker's eight partitions | 16 | 2 |
| Windows of the exchange that connects, each with its meeting | 3 | 1 |
| Meetings in a run, about | 110 | 65 |
| Records changed for a vertex, up to the end of the first sweep | 4 | 2 |

All of that is arithmetic. On one machine a meeting takes a millisecond, so none of it can be timed there. We meant to add delay, but that machine's kernel has no `netem`.

## What a model said of the sweeps

A sequential model in memory, in which a move shows only a sixteenth of a sweep later, tried the rules before any was built. It counts how often the links are followed on level 0, and the totals that are asked for
for each link. The skewed graph is from `tools/plm/skewed.py`, with 2 million vertices and 30 million edges. The planted one has 4 million and 20 million. Each cell is one run.

| Rule | Skewed: sweeps, totals, modularity | Planted |
| --- | --- | --- |
| As before | 3.89, 0.47, 0.6224 | 3.17, 0.51, 0.7026 |
| **Vertices enter, and sleep until their calls are twice their lead** | 2.15, 0.13, 0.6272 | 2.51, 0.28, 0.7028 |
| Until they are four times their lead | 2.10, 0.13, 0.6271 | 2.39, 0.28, 0.7008 |
| The chosen rule, and hubs go first | 3.00, 0.28, 0.6272 | 3.03, 0.37, 0.7023 |
| And only two of the tied totals are read | 2.13, 0.06, 0.6271 | 2.84, 0.20, 0.7027 |
| And only a neighbour that leaves makes a call | | 2.34, 0.27, 0.6931 |
| And the second sweep makes no calls, but leads of up to two stay awake | | 2.62, 0.28, 0.7022 |
| And a sweep must gain 0.003 | | 2.51, 0.28, 0.7026 |

Each rule ran by itself on smaller graphs of the two kinds, with 9 and 7.5 million edges.

| Rule | Skewed: sweeps, modularity | Planted |
| --- | --- | --- |
| As before | 3.75, 0.6180 | 3.84, 0.6996 |
| Entering alone | 2.88, 0.6186 | 3.46, 0.7013 |
| Sleeping by the lead alone | 2.73, 0.6179 | 2.87, 0.6995 |
| The same, until the calls equal the lead | 2.97, 0.6180 | 3.13, 0.6996 |
| The first sweep follows 8 links of a vertex, or 16 | 3.71, 0.6180; 3.73, 0.6186 | 4.18, 0.6946; 3.93, 0.6942 |
| Four sweeps follow 8, 8, 16 and 32 | 3.99, 0.6186 | 4.06, 0.6951 |

**Sampling the links of hubs was our first guess, and gained nothing.** What one sweep saves, the next ones spend.

**Entering** was meant only to save the load of the first labels. The table starts as zeros, and a vertex's first move sets its label and adds its degree to one total. We expected to pay for that, since a neighbour that has
not entered looks empty. But it took fewer sweeps. Near ties go to the largest community, which used to be the nearest hub, in whatever community that belonged. Now it is one that others have joined. That is our reading, and was not tested.
A label of zero means blank, so nobody may join vertex 0 in that sweep. The records are as they were, so the stored runs of earlier releases go on, and a resumed sweep finds from the labels who is left.

**The lead** is how far the best community's score exceeds the weight to any other. A call used to be a bit, and nearly every hub was called in every sweep. Now it is an amount, and they are summed.
Small graphs keep the old rule. With a rule between the two, `leiden` on astro-ph fell from 0.7427 to 0.7404 in four runs each. That may have been chance, since six runs with the old rule then gave 0.7414.

## Passes in which nothing moves

Contracting, measuring and connecting read a label for each edge. Each owner has just read its own labels for the check of the totals. So where a level has at most three vertices for each edge of one worker, they pass those round instead.
No visit decides by them: a visit that may move a vertex still reads the store, in a block of at most 4,096. On 64 machines a level is too large for this, and the passes are as they were.

With all labels at hand, each worker finds all pieces by itself. One inner link of each vertex is passed round, and then the few edges that join anything more. The first version searched for roots at each of those 2 million links,
and took 0.36 s on 32 cores, since all workers missed the cache at once. Now most of those links lead to a lower vertex, and one pass in order numbers the trees.

## Less work for a visit

A block numbers its communities once. Tallies and totals are then arrays, where each link and each candidate had taken a search of a hash table, twice or three times over. Links are sorted by counting.

## On 64 machines

This is one run of `66003892`, which has all of the above but the numbering of trees and the sort by counting. **It was a far worse draw than that of the 102 s.** A quarter of the time was stolen, and `moves` made half as much.
So the 108.7 s do not say what was gained, and the earlier build was not run on that draw. The modularity was 0.7025. `RUST_LOG=farline_graph=debug` gave each step's time in every part.

| Step | Seconds | A part's own work: median, slowest | What it waited for |
| --- | --: | --- | --- |
| Depositing 5.3 GB | 15.6 | | A slow member was set aside for 9 s of it. |
| Withdrawing and building rows, and making the table | 5.7 | 1.2, 3.7 | The slowest machine read 44 MB/s. |
| The first sweep | 16.8 | 9.0, 16.0 | Five slow machines, and three changes of map. |
| The second | 8.6 | 5.3, 7.2 | Partitions had been lent by then. |
| Five more | 10.0 | 3.5, 5.8 | Each ends in an exchange of 0.8 s or more. |
| Contracting and dealing level 1 | 12.9 | 3.7, 6.9 | Twelve meetings. |
| Level 1's two sweeps | 13.3 | 8.5, 10.8 | Its own trips. Even the quickest took 6.4 s. |
| Measuring that, and coming down | 9.2 | 2.4, 3.8 | Meetings. |
| Connecting | 16.5 | 2.7, 5.5 | An exchange of 2.2 GB took 5.3 s, and the last 22,730 moves 5.2. |

A meeting took about 0.45 s there, and a small exchange 0.9. Four changes followed. The next run had them all, so none was timed by itself.

- A worker had 371 of level 1's vertices in flight, which made one block, so each read and commit waited for the last. Lanes are now opened by links too. The same number of vertices is in flight.
- Three of the five slowest in the first sweep had been the slowest to withdraw. So the parts are judged once before that sweep.
- Partitions then changed hands five more times, for 0.7 to 1.5 s each by the estimate, which is about what it takes to fetch them. A large run now waits for 10 s of work before it judges again.
- A worker that had waited 8 s slept for half a second at a time, and the next meeting waited for it. Among 512 it now sleeps for 128 ms at most. Mail of up to 128 KiB travels with the arrival, where it was 32.

To store each edge once, for both of its ends to read, would halve the deposit. By arithmetic a worker would then read eight times its share, which costs a slow machine as much. It was not built.

Level 0 now leaves level 1 a little more to gain. In one local run of 32 workers that was enough for a third level, which took a third of the time and gained 0.0003. So a level must now gain 5% and not 3%, by its share of the edges.

## A second run on 64 machines, and a giant that was none

One run of `aa2d1790` took **78.6 s**, with 13 to 16% of the time stolen, and ended at a modularity of 0.7027. The machines were quicker than before, so that is no measure of the changes either. We have the logs of 62 parts.

| Step | Seconds | A part's own work: median, slowest |
| --- | --: | --- |
| Dealing and making the table | 10.6 | Depositing took 5.5. |
| The first sweep | 9.6 | 5.8, 9.3 |
| The second | 7.9 | 3.1, 6.8 |
| Five more | 5.9 | |
| Contracting and dealing level 1 | 6.8 | |
| Level 1's three sweeps | 7.1 | |
| Measuring that, and coming down | 8.2 | Choosing the heirs took 4.7, in five meetings. Of that a part worked 0.4, 1.0. |
| Weighing and exchanging the inner edges | 5.6 | |
| **Finding the pieces** | **13.9** | 0.2, 0.4, in 45 meetings. The run before took 1.2 s in one. |
| Strays and loners | 3.1 | |

**Only the forest has so many meetings**, so this run had a giant and the one before had none. A giant was any community with more than half of one worker's links. Among 512 workers that is a thousandth of the graph,
or 1.2 million links, which its owner would have judged in a tenth of a second. So the more workers, the smaller the community that sent all of them the long way. We do not know how large this one was. We suppose that it grew in level 1's third sweep.

The rule had weighed only the owner's load, and not what the other way costs. Now a giant must also have 128 links for each pair of workers, counted in whole sixteens, up to 33 million. That is 2.7% of this graph. At the rate of the
0.2 s above its owner takes 3 s for so many, beside the time to read 50 MB. At 2 billion vertices it is less than the 39 million that each worker has anyway. Below 16 workers nothing changes, so the tests still go through the forest.
A true giant still takes those meetings. To join the last few pairs at every worker would save perhaps a third of them, and was not built.

On four cores, 64 workers found Slashdot's pieces in 1.5 s and 40 meetings under a lower bound, and in 0.08 s and one under this, once each. In two runs of a planted graph with 15 million edges, the largest community had 0.7% of the links.
That share would be 9 million links here. One of those runs lost two workers, and ended at 0.7017 where the other had 0.7023. A separate script found every community of all these runs connected, and the same modularities.

Three small changes came with it. **What any of the four gains on many machines had not been timed when this was written.**

- The parts were judged by their withdrawing, and were then not due again until 10 s of work. The first sweep took 9.3. Of its five slowest parts, four were among the five slowest in the second, and were relieved only after the seventh.
  A judgement by the withdrawing now does not count as the first, so the next comes before the second sweep.
- The heirs and their totals are written in one load, where they took two.
- The communities are counted in the meeting that sums the modularity.

The last sweeps of the two levels took 2 s and gained 0.001. We kept them.

## On one machine

These are 30 million edges from `tools/plm/skewed.py`, on which the rules were chosen, and 32 cores that ran nothing else. They are single runs in turn, with 16 workers.

| Seconds | Dealing | Level 0 | Contracting | Above and back | Connecting | All | Records read | Modularity |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Before | 0.84, 0.82 | 1.86, 1.82 | 0.41, 0.32 | 0.41, 0.40 | 0.71, 0.59 | 4.22, 3.95 | 230 M | 0.6271 |
| With the first search for roots, and small pages | 0.75 | 1.47 | 0.37 | 0.43 | 0.51 | 3.52 | 125 M | 0.6271 |
| The same with 24 workers | 0.76 | 1.29 | 0.34 | 0.45 | 0.55 | 3.38 | 126 M | 0.6271 |
| PLM, three times | | | | | | 2.92, 3.00, 2.86 | | 0.6249 to 0.6258 |

The final figures are of `e2e2cb40`, on a graph that nothing was tuned to (`skewed.py GRAPH 2000000 30000000 41 2.3 0.3`). They are three turns on another such machine, whose host took time from the first and the last.

| | Seconds | Modularity |
| --- | --- | --- |
| PLM | 3.26, 3.17, 2.60 | 0.6414 to 0.6429 |
| `louvain` | 3.37, 2.75, 2.69 | 0.6432 to 0.6433 |
| The same without large pages for `malloc`, as it now is | 3.45, 2.71, 2.65 | 0.6433 |
| With 24 workers | 3.58, 2.65, 4.84 | 0.6432 to 0.6433 |
| `--from`, with a tenth of the edges new | 2.46, 1.97, 2.56 | 0.6432 |

**So the two are level, and the target is missed by up to 6% in two turns of three.** Numbering the trees took finding the pieces from 0.36 s to 0.15. What is left is 0.6 s of dealing and 1.2 of two whole sweeps.

**`--from` misses its half by far**, at 72% in the calm turn. Dealing, the first labels, one sweep, contracting and connecting are all still there, and only the second sweep and most moves go. To pick the vertices that need a visit
from the labels that are passed round would save 0.3 s. But one read would then decide for far more than 4,096 vertices, so we did not.

Large pages had taken 4 to 15% off the user time in four pairs of runs on four crowded cores. That did not show on 32, so they went again. Blocks of 20,000 links showed no gain on those four cores.
There the clustering's CPU time fell from 72 to 40 s, once each. `leiden` of 9 million generated edges went from 11.8 and 11.4 s to 9.9 and 10.3, with a quarter fewer reads and the same modularity.

On the three real graphs, with four workers and six draws for each method, `--from` moved 0.8 to 3.8% of the old vertices. It was never more than 0.005 below the mean of six fresh runs, and once 0.0057 above.
Four other draws, with the rule between the two, had 9 of 24 further below, and the build before these changes had 5, so that bound is still a matter of chance.

Two runs of 8.4 million edges that the build before these changes had left in level 0 were restored from a checkpoint, and finished at the usual modularity.

One test failed once. Two parts resumed a run at its last stage, and the first finished before the second's worker had joined. The last stage now waits up to 10 s from a worker's start for a part that holds its place ([bug 395](bugs/bug-395-resumed-run-ends-before-a-part-joins.md)).
