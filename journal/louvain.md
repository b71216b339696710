# Louvain on the store

`farline louvain` must reach the modularity of sequential Louvain while many processes move vertices at
once, with labels and totals only in the store, on machines that share no disk. Unless a section says
otherwise, figures are from one 32-core machine that other jobs were using (load average 6 to 35), so the times are rough.

## How it works

- A level is a table of 16-byte records, one line each: label, number on the next level, total. Weights
  are integers (fractions are scaled to sum to 2^51), so totals are exact. Whenever a level settles, each
  total is compared with its members' sum, and a difference fails the run.
- A worker owns a range of vertices and keeps their edges. It visits them in blocks of at most 4,096: one
  read for the labels, more at the same state for the totals that the choices turn on, then one update for
  each move. A block's later visits see its earlier moves. No label or total outlives the block.
- Between sweeps a worker keeps only what says whether and when to visit a vertex: a few bits, and a 16-bit
  hash of where it left it.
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

## Catching up with plain memory

The aim was three times PLM's time on that graph. These are from 32-core machines (AMD EPYC) that ran nothing
else: five nodes, default settings (16 workers), every run.

    farline louvain --vertices 2000000 --seed 1 --write-graph big.txt
    tools/plm/plm.py big.txt
    farline louvain big.txt --json

| | seconds | PLM at the same time | modularity | records read | CPU seconds |
| --- | --- | --- | --- | --- | --- |
| design A (`51cda9f`), one run | first level unfinished at 62 | | | | |
| design B, before | 11.9, 10.3, 11.4 | 2.9, 2.7, 3.3 | 0.6988 | 380 M | 243 |
| steps 1 to 7 | 6.6, 7.0, 6.1 | the same | 0.6988 | 225 M | 138 |
| **and step 8** | **5.2, 4.9, 4.9** | 2.3, 3.2, 2.8 | 0.6988 | 194 M | 116 |

That is 1.7 times PLM by the medians, and 2.2 in the worst pair. PLM's modularity was 0.6983 to 0.6986. The last row
read the file (7.5 to 8.6 s, timed apart) and the others generated the same graph. It also had another, quieter
machine and other changes to the store, so step 8 alone explains less than the whole gap.

The first profile was flat: nothing took over 8%, and most of it was paid for each record read. So the steps read
fewer, and touch less memory. Steps 1 to 7 were not timed one by one.

1. **Only the totals that matter.** A community's score is at most the weight to it. A visit asks for its own total
   and the heaviest ones, and for more only if one could still win. The choice is the same as with all of them.
2. **Blocks of 16,384 links**, not 65,536, to fit in the cache. A block no longer waits for its moves' receipts;
   they count towards the limit in flight instead.
3. **Vertices in the order of their communities**, so that neighbourhoods overlap. With step 1, one worker read
   3.4 M records in the second sweep and 2.5 M in the third, for about 3.7 M links.
4. **Coarsening follows each edge once**, from one end, and reads only labels. The next level's numbers are
   written and read only for the communities that have members.
5. **A sample on the way down.** That sweep visited 2 M vertices to make 110 moves. It now starts with a
   sixteenth, and stops if the gain, scaled up, is too small. Small levels are still swept whole.
6. **Packed dealing.** A link travels in five bytes, through buffers that are used again, and straight into its
   row. Weights of one are neither sent nor kept. The time before the first sweep fell from 2.1 s to 1.2.
7. **Less work for a record.** A small hash table that does not branch on whether a key is new; a long read skips
   the client's search for repeats; the agent has a short way for a READ of one line.
8. **Firm vertices sleep.** One with most of its links inside its community is woken only when a neighbour leaves
   that community. Visits fell from 6.3 M to 5.2 M.

What did not help: **more workers**. After step 7, 24 took 6.4, 6.7 and 6.4 s, and 32 took 6.6, 6.7 and 6.7, reading 236 M and
251 M records, since each holds less of a community. The default stays at half the cores.

The real graphs lost nothing that five runs can show. With 16 workers, least and median by igraph: soc-slashdot
0.350, 0.351; email-enron 0.616, 0.618; astro-ph 0.737, 0.737. Before step 8, with 32 workers, the least were 0.349,
0.610 and 0.735.

What is left of 4.9 s: 1.1 dealing, 2.5 in the first level, 0.5 coarsening, 0.8 above and on the way down. Nearly a
third of the CPU is the kernel's. A record of 16 bytes crosses the socket as a line of 64.

## Many parts

Side by side on the one busy machine, before step 8, with four workers in each part:

| nodes, parts | vertices, edges | seconds | modularity | largest worker, node |
| --- | --- | --- | --- | --- |
| 16, 16 | 8 M, 125 M | 32 | 0.6999 | 99 MiB, 779 MiB |
| 32, 64 | 4 M, 62.5 M | 104 | 0.6994 | 39 MiB, 693 MiB |
| the same, with fewer messages | | 42 | 0.6992 | 48 MiB, 626 MiB |

With 256 workers the kernel took more time than the program: every trip and every look at a barrier was a small
message to each node. Now a block grows with the number of workers, up to 60,000 links, and a waiting worker
watches one absent member, not all. The machine's load differed between those two runs, but the parts' CPU time fell
too, from 489 s to 376.

A billion edges take this on machine *n* of 16. A worker should need about 0.8 GiB, at the 52 bytes an edge seen above.

    farline louvain --cluster CLUSTER --run billion --parts 16 --part n --workers 4 \
        --vertices 64000000 --edges 1000000000 --seed 1 --json

## Not tried

- Separate machines. Several parts have run only side by side on one.
- Fetching only the half of a line that holds a small record, skipping through older versions, or another allocator.
- Dealing vertices out again by community, so that a worker holds whole ones.
- The bits that wake neighbours cost each worker two for every vertex of the graph in each sweep.
  That is 16 MB at 64 M vertices, but would need a sparse form long before 2,000 M.
