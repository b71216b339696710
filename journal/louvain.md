# Louvain on the store

`farline louvain` must reach the modularity of sequential Louvain while many processes move vertices at
once, with labels and totals only in the store, on machines that share no disk. All figures are from one
32-core machine that other jobs were using (load average 6 to 35), so the times are rough.

## How it works

- A level is a table of 16-byte records, one line each: label, number on the next level, total. Weights
  are integers (fractions are scaled to sum to 2^51), so totals are exact. Whenever a level settles, each
  total is compared with its members' sum, and a difference fails the run.
- A worker owns a range of vertices and keeps their edges. It visits them in blocks of at most 4,096: one
  read for the labels, one for those totals that the first did not bring, then one update for each move.
  A block's later visits see its earlier moves. Nothing read outlives the block.
- Between sweeps a worker also keeps two bits for a vertex: whether to visit it, and whether it just moved.
- Barriers and messages go through two tables. The same all-to-all exchange numbers a file's vertices,
  deals out the edges, wakes neighbours and carries coarse edges. Parts and workers both use it, so one
  machine runs the same code as many.
- `seconds` starts when every worker holds an arbitrary slice of the parsed edges. Dealing them to their
  owners, building the rows and creating the levels' tables are inside it. Reading back the modularity
  is not.

## Choices

These were measured before the store ran, against a stand-in in shared memory with half a millisecond of
delay, which is not kept. Each row is ten runs with 16 workers: median modularity, and median records read.

| | soc-slashdot | email-enron | astro-ph |
| --- | --- | --- | --- |
| **as chosen** | 0.355, 9.7 M | 0.621, 3.2 M | 0.737, 1.3 M |
| no sweeps on the way back down | 0.349, 8.1 M | 0.617, 2.9 M | 0.732, 1.1 M |
| every vertex in every sweep | 0.354, 16.1 M | 0.624, 7.6 M | 0.738, 2.9 M |
| stop at a gain of 0.001, not 0.0003 | 0.354, 8.6 M | 0.619, 3.1 M | 0.738, 1.3 M |
| stop at 0.0001 | 0.355, 10.4 M | 0.624, 3.4 M | 0.738, 1.4 M |
| no guard against swaps | 0.353, 9.6 M | 0.621, 3.2 M | 0.737, 1.3 M |
| no limit of an eighth of the vertices in flight | 0.349, 11.2 M | 0.620, 3.5 M | 0.738, 1.2 M |
| neither that limit nor the guard | 0.344, 23.9 M | 0.623, 3.9 M | 0.738, 1.3 M |

- **Going back down** buys about 0.005 for a fifth more reads.
- **Waking only a mover's neighbours outside its new community** saves 40 to 58% of the reads.
- **The limit in flight** roughly halves the moves (156,000 against 308,000 on soc-slashdot).
- **The guard** (a vertex that has just moved may next move only to a lower-numbered community, or else
  waits a sweep) was expected to matter, and with the limit it does not. Without the limit it cuts
  soc-slashdot's moves from 1.24 M to 0.31 M. It stays, because the few vertices awake in a late sweep are
  all in flight at once.

## On design A

Five nodes, `mild`, five runs for each cell. Modularity (least and median) was recomputed by igraph from the
output file, and agreed with the reported figure to 1e-9 every time. Then the median `seconds`.

| workers | soc-slashdot | email-enron | astro-ph |
| --- | --- | --- | --- |
| 1 | 0.347, 0.350, 3.4 s | 0.620, 0.622, 0.7 s | 0.737, 0.737, 0.4 s |
| 4 | 0.348, 0.350, 3.1 s | 0.613, 0.623, 0.8 s | 0.735, 0.737, 0.6 s |
| 16 | 0.350, 0.351, 4.0 s | 0.612, 0.622, 1.9 s | 0.738, 0.738, 0.9 s |
| 32 | 0.349, 0.352, 7.0 s | 0.605, 0.615, 3.6 s | 0.736, 0.738, 2.8 s |
| igraph, worst to best | 0.325 to 0.349 | 0.610 to 0.625 | 0.729 to 0.735 |
| needed: 98% of the worst | 0.319 | 0.598 | 0.714 |

More workers make it slower. In design A one move spoils every read in flight that holds one of its records.

## Two million vertices

`farline louvain --vertices 2000000 --seed 1` has 30 M edges and a largest degree of 8,495; `--write-graph`
writes it out for other tools. Parsing that file takes about 5 s. With 16 workers:

| | seconds | modularity | moves | records read |
| --- | --- | --- | --- | --- |
| NetworKit's PLM, two runs | 4.5, 2.8 | 0.6983, 0.6982 | | |
| the stand-in (stopping at 0.0001) | 5.7 | 0.6988 | 3.1 M | 387 M |
| design A, two runs | not finished | | | |
| design A, only sets of up to 64 taking locks | 61 | 0.6988 | 3.1 M | 376 M |

Design A got through the first level in 54 and 66 s, and then stalled on its way back down: one run was stopped
after nearly a minute there, and the other after about 20 s, every worker busy in that sweep. The sweep makes
only about 120 moves, but each block reads most of the 1,100 totals. A read that keeps losing takes the locks,
which makes every other read lose and take them too. With `LOCKING_RECORDS_MAX` cut from 4,096 to 64 the same
sweep took 2.3 s. That change was only a test of the explanation: it would leave middling sets to starve.

So the target for time rests on a store whose readers neither wait nor lock. Nearly all the work is reading:
about 120 records for each move, since a block of 65,536 links among 2 M scrambled vertices repeats few.

## Not tried

- Separate machines. Several parts have run only side by side on one.
- Ordering a worker's vertices by community before coarsening and on the way down, so that blocks repeat more.
- The bits that wake neighbours cost each worker up to a bit for every vertex of the graph in each sweep.
  That is 6 MB at 50 M vertices, but would need a sparse form long before 2,000 M.
