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

A sweep is not begun again. Survivors remember whom they have visited, and only an inherited partition is woken whole.

## Parents do nothing that others wait for

Parents used to read, number and write, in a group of their own. Two groups would each have had to notice a loss, and a parent that was stopped alone would have held up its living workers for ever.
Now workers do all that, and a parent only holds its part's place and restarts workers. The price is that a pipe is copied to a temporary file, since it can be read only once.

## Output

No rename can switch files on several machines. Files with the run's name in theirs, and a manifest as the only switch, would be the cleanest, but scripts expect the lines in `--out`.
So the survivors write theirs again with the lost lines, and the manifest says which files count. It is a hidden file, or `cat out*` would take it for communities.
`--levels` is off for the same scripts' sake.
