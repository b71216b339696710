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
| Meetings in a run, about | 110 | 60 |
| Records changed for a vertex, up to the end of the first sweep | 4 | 2 |

All of that is arithmetic. On one machine a meeting takes a millisecond, so none of it can be timed there.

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
Small graphs keep the old rule. With a rule between the two, `leiden` on astro-ph fell from 0.7427 to 0.7404 in four runs each.

## Passes in which nothing moves

Contracting, measuring and connecting read a label for each edge. Each owner has just read its own labels for the check of the totals. So where a level has at most three vertices for each edge of one worker, they pass those round instead.
No visit decides by them: a visit that may move a vertex still reads the store, in a block of at most 4,096. On 64 machines a level is too large for this, and the passes are as they were.

With all labels at hand, each worker finds all pieces by itself. One inner link of each vertex is passed round, and then the few edges that join anything more. The first version searched for roots at each of those 2 million links,
and took 0.36 s on 32 cores, since all workers missed the cache at once. Now most of those links lead to a lower vertex, and one pass in order numbers the trees.

## Less work for a visit

A block numbers its communities once. Tallies and totals are then arrays, where each link and each candidate had taken a search of a hash table, twice or three times over. Links are sorted by counting.

## What they gave

