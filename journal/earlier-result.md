# Starting a run from an earlier result

## The problem

Running the same graph again moved 17 to 35% of the vertices out of their community, so a daily run reported mostly noise. The aim was at most 5% with a tenth of the edges new, within 0.005 of a fresh run's modularity.

## The design

The first stage matches the file's names with the graph's, at the worker that a name's hash picks, and keeps each vertex's earlier number in the store. So shares may change, and a lost worker needs the file no more.
A label stays a vertex throughout the run. Only the output turns labels into numbers, by the greatest overlap.

## Options for keeping vertices in place

These ran with two workers on busy cores, on astro-ph, email-enron and soc-slashdot. Each cell has the old vertices that moved, and the modularity against the mean of as many fresh runs, whose own spread is up to 0.004.

| Rule | Draws | `louvain` | `leiden` |
| --- | --: | --- | --- |
| Only start from the labels | 4 | 2.0 to 7.5%, -0.002 to +0.009 | 3.6 to 15.2%, -0.007 to +0.006 |
| A price of 0.1 for moving every vertex, capped by 0.4 of a vertex's degree | 2 | 0.8 to 1.9%, -0.004 to +0.008 | 1.4 to 2.7%, -0.008 to 0.000 (not on email-enron) |
| The same with no cap, on soc-slashdot | 2 | 1.8 to 1.9%, -0.003 to +0.004 | 2.6 to 2.8%, -0.008 to -0.002 |
| A price of 0.2, not on soc-slashdot | 2 | 0.2 to 0.4%, -0.008 to -0.002 | 0.6%, 0.000 to +0.001 (astro-ph) |

The cap gained nothing, and went. A price of 0.1 left room below 5% and lost too much for `leiden`, so the price is 0.07. It was chosen on these three graphs.

## What the chosen price gives

These are four draws of each graph and method, with two workers on busy cores. The modularity is against the mean of four fresh runs, whose own spread is 0.001 to 0.006.

| Graph | `louvain`: moved, modularity | `leiden` |
| --- | --- | --- |
| astro-ph | 0.8 to 1.0%, -0.002 to 0.000 | 1.7 to 1.9%, -0.002 to +0.001 |
| email-enron | 0.9 to 1.2%, -0.008 to +0.004 | 1.3 to 1.5%, -0.006 to +0.005 |
| soc-slashdot | 2.3 to 2.5%, -0.004 to 0.000 | 3.5 to 3.7%, -0.017 to +0.001 |

So the 5% hold, and the 0.005 are missed in 6 runs of 24. On a generated graph of 30 million edges and 32 quiet cores, `louvain --from` clustered in 2.66, 2.62 and 2.73 s against 4.17, 4.21 and 4.18 s,
at the same modularity. That is 64% of the time, where the aim was half.
