# A job that survives

## The problem, and how we knew

The store outlived a machine, but `farline louvain` ended with any of its workers, and every machine has workers. By arithmetic it also stopped at about 0.6 billion vertices on the customer's machines:
a parent held every name that it saw, every worker held two bits for every vertex of the graph, and the generator listed every planted community.
[docs/communities.md](../docs/communities.md) describes the result. Figures marked (A) are arithmetic. The others are from five nodes and the workers on four cores of a busy machine.

## Stages

The run is a sequence of stages, and the group commits a small state after each. Three old steps could not be done twice:

| step | why not | now |
| --- | --- | --- |
| Inheriting labels | It overwrote the labels from which it found the coarse vertex. | Each vertex's record has its own coarse number, which stays. Contraction reads that directly too, and needs no map of labels. |
| Splitting communities into pieces | Half-written, old labels and new ones would be mixed, and a second try would cut communities in two. | The pieces go to a second table. A third field would have been read by every visit. |
| Solving a level again after collisions | It made a copy of the level on half the workers, which doubled their memory. | The workers keep their rows and take turns. |

## What is kept of the edges

| option | verdict |
| --- | --- |
| Every level's rows, by partition | Recovery would be quickest. But the 30% of a generated graph's edges that cross communities are on every level, about 3 GiB a machine for each (A), and every calm run would pay for writing them. |
| Only the input, and every level built again after a loss | It repeats every contraction. |
| **Only the input, and only the lost partitions built again** | Survivors keep their rows. For a higher level, only the vertices below that belong to a lost partition are visited. A generated graph is generated again, as a file would be read again. |

Later the first option turned out to need no extra write, and the pieces no second table: see [fewer-passes.md](fewer-passes.md).

A sweep is not begun again. Survivors remember whom they have visited, and only an inherited partition is woken whole.

## Parents do nothing that others wait for

Parents used to read, number and write, in a group of their own. Two groups would each have had to notice a loss, and a parent that was stopped alone would have held up its living workers for ever.
Now workers do all that, and a parent only holds its part's place and restarts workers. The price is that a pipe is copied to a temporary file, since it can be read only once.

## Output

No rename can switch files on several machines. Files with the run's name in theirs, and a manifest as the only switch, would be the cleanest, but scripts expect the lines in `--out`.
So the survivors write theirs again with the lost lines, and the manifest says which files count. It is a hidden file, or `cat out*` would take it for communities.
`--levels` is off for the same scripts' sake.

## Reading in parallel

| option | verdict |
| --- | --- |
| Ranges of bytes | They cannot cut gzip, UTF-16 or a quoted line break, and lose the lines' numbers. |
| **Every worker goes through all lines, and parses only its turns of 4,096 rows** | Every file works as before. Passing over the others' rows is about 1% of a whole run's CPU with four workers. Each worker unpacks a gzipped file again, so with a file for each worker they take whole files. |
| Taking integer ids as they are | It would save the names' exchange. But ids may be sparse, and it would be a second path. Not built. |

The doubts about a file used to look at all its names. Now each worker surveys its own for the few that are in question. Names that are nearly the same hash to one home, which can so still warn of them.

From 27 million edges to labels on four cores, the time before the clustering fell from about 13 s to 7.8 s. On soc-slashdot it rose from 0.21 s to 0.37 s, which we have not traced. Keeping the graph in the store is new work there.

## Memory

Each worker has 250,000 vertices and 1.25 million edges in every row. The figures are the peaks of resident memory in MiB, from one run each.

| workers, vertices | from a file before: parent, largest worker | from a file now | generated now |
| --- | --- | --- | --- |
| 2, 0.5 M | 109, 120 | 13, 107 | 13, 90 |
| 16, 4 M | 718, 127 | 13, 119 | 14, 112 |

Three workers with 3.9 million vertices each, which is the share of one of 512 at two billion, took 555 MiB while dealing, 650 on the upper levels and 940 in the last step. That run took 128 s, and read 13.7 records an edge.
So a machine of the customer's needs about 7.5 GiB for workers, 12 for the tables and 3.4 for its node (A).

A first measurement showed a worker of 625 MiB among 16. It was a node of the temporary cluster, which is the command's child too.

A hub's row is read in pieces, but still lies with one worker.

## Leiden

Cells must stay connected although moves overlap. Conditions on the target would take a lock on every hub, and splitting the cells afterwards would cost the last step's many meetings on each level. Neither was built.
Instead the vertices are visited in eight rounds, and none joins a lone neighbour of its own round.

Modularity was recomputed by igraph 1.0 from the output, and no community of any run was disconnected. Our cells are the range of four runs with one worker and four with four. igraph's are ten runs of its default two iterations.

| | soc-slashdot | email-enron | astro-ph |
| --- | --- | --- | --- |
| igraph's Leiden | 0.3517 to 0.3583, median 0.3536 | 0.6215 to 0.6297, median 0.6248 | 0.7376 to 0.7412, median 0.7394 |
| always two passes | 0.3519 to 0.3617 | 0.6195 to 0.6309 | 0.7382 to 0.7436 |
| **passes until one gains under 0.2%** | 0.3550 to 0.3630 | 0.6189 to 0.6310 | 0.7381 to 0.7427 |

So the worst run has 99.1% of igraph's median, and 98.3% of its best. These small graphs take 1.4 to 8 s, since each pass has about eight levels.

## Faults at random

Three parts of two workers ran astro-ph 18 times, while workers were killed or stopped and parts ended and restarted, 9 to 21 times a run. 17 runs gave a whole output with the printed modularity, from 0.7345 to 0.7421.
In the other, a part ended before the group had begun, and a worker was killed five times while the rest waited for it, so its part gave up as it should.
While looking into that we saw in the code that the others waited 3 s for a worker that died in the midst of a change. Reporting a death now reopens the change.

## The cost of a loss

Two parts of two workers read 6 million vertices and 30 million edges from two files. One part alone took 87 and 76 s for both files, so the bound of 1.5 times that and 15 s is 129 s at least.
These are whole commands, once each, and all ended at a modularity of 0.7027 or 0.7028 with no table left. A fault meant for the writing came too late.

| fault | during | seconds |
| --- | --- | --: |
| part 0 killed | reading; contracting | 107; 84 |
| part 0 stopped | moving | 84 |
| part 1 stopped | dealing | 85 |
| part 1 killed | connecting | 76 |
| the first worker killed | coming down | 57 |
| the sequencer killed; stopped | moving; contracting | 57; 56 |

## The time left

It is a fixed curve over the stages, scaled by the time so far. In the run of 128 s above, level 0 had settled at 63% of the time, level 1 at 77%, and level 0 again at 86%. The curve says 56%, 73% and 90%.

## Speed

These are medians of seven alternating runs of `louvain` on soc-slashdot with three workers. Single runs differ by more than the rows do.

| | `seconds` | the least | the whole command |
| --- | --- | --- | --- |
| b1e808a7, which does not connect its communities | 1.38 | 1.20 | 1.68 |
| in stages | 1.41 | 1.25 | 1.81 |
| and reading only labels or totals, moves as columns, no tally for a vertex that surely stays, and commits that ride on the next meeting | 1.50 | 1.20 | 1.91 |

So those four changes gained nothing that shows on this graph, and they were not timed one by one. The first is kept for the bytes that it saves between machines. Connecting still takes about 0.2 s.
The last made a test miss the stage that it was waiting for, since the committed number could now rise twice between two of its looks.

On 2 million vertices and 27 million edges with power laws, on four cores and once each, NetworKit's PLM clustered in 10.6 s and we in 18.1 s, at a modularity of 0.6637 and 0.6638.
The whole commands took 39.4 s, which includes PLM's measuring of its result, and 27.1 s. The profile is flat, with nothing over 8%.
