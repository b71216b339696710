# The race: design A against design B

**The problem.** Design A, the one first asked for, [stops on hot records](design-a-limits.md). Its writers lock every
record that they change, and its readers fetch and then validate. In design B, counters take no lock, changes reach
the records in cuts, and readers follow older versions. Only one was to stay.

**B is kept.** It wins wherever there is load. A is better for one update at a time.

A is commit `51cda9f`, and with its remedies `3b51eda`. B is commit `5271301`.

## One machine

Medians of three runs, timed alternately on 32 cores, each at its own defaults: 16 workers with windows of 1,024 for A,
and 12 with 2,800 for B. [measured-runs.md](measured-runs.md) has every run.

| workload | A, moves/s | B, moves/s | B over A | A, move p99 ms | B, move p99 ms |
| --- | --: | --: | --: | --: | --: |
| `moves` | 64,274 | 2,507,311 | 39 | 3,288 | 17.8 |
| `uniform` | 1,048,412 | 2,690,554 | 2.6 | 32.6 | 13.8 |
| `hot-total` | 14,579 | 2,784,428 | 191 | 4,161 | 16.1 |
| `contended` | 10,757 | 639,499 | 59 | 3,439 | 4.2 |
| `contended --workers 8` | 17,064 | 547,303 | 32 | 1,061 | 3.5 |
| `contended --workers 64` | 3,072 | 717,108 | 233 | 11,005 | 21.5 |
| `big-reads` | 60,194 | 2,050,575 | 34 | 3,238 | 22.2 |
| `lone` | 1,734 | 973 | 0.56 | 0.61 | 1.2 |

| | A | B |
| --- | --- | --- |
| a lone move, median | 0.34, 0.32, 0.31 ms | 0.93, 0.85, 0.78 ms |
| a lone read, median | 0.24, 0.22, 0.22 ms | 0.18, 0.16, 0.14 ms |
| a million records under load, median | never finished | 235, 219, 228 ms |
| bytes on the wire for a move of `moves`, and of `uniform` | 25,111 and 4,707 | 1,323 and 1,296 |

`louvain`, also timed alternately, on another such machine:

| graph | A, seconds | B, seconds | A, modularity | B, modularity |
| --- | --- | --- | --- | --- |
| astro-ph | 1.31, 1.44, 1.33 | 0.42, 0.43, 0.46 | 0.736 to 0.737 | 0.735 to 0.740 |
| email-enron | 3.05, 3.64, 3.88 | 0.54, 0.56, 0.55 | 0.620 to 0.622 | 0.614 to 0.627 |
| soc-slashdot | 4.87, 5.32, 4.96 | 0.80, 0.78, 0.74 | 0.356 to 0.358 | 0.348 to 0.355 |

On 2 million vertices B takes 6.2, 5.6 and 5.1 s, and [A did not finish](louvain.md).

## How fair it is

- B has been [tuned](one-machine-speed.md), and so has its Louvain; A has not. As first built, B gave 1.3 to 1.5 million
  on `moves`, which is about A's rate without skew. So the gain on `uniform` is mostly tuning, and that under skew is design.
- The host was busy during A's first two turns. On the other machine, A's medians were 86,124 on `moves`, 1,228,662 on
  `uniform`, 16,936 on `hot-total`, 11,148 on `contended` (17,337 with 8 workers, 3,440 with 64), 65,914 on `big-reads`
  and 1,664 on `lone`. Against those, B's gains are 29, 2.2, 164, 57 (32, 208), 31 and 0.58.
- A's best remedy gave 137,333 on `moves`, 42,000 on `hot-total` and 42,239 on `contended`. B is 18, 66 and 15 times those.

## Where A is better

- **A lone update** takes 2.6 times as long in B, which must wait for a cut that every node applies, and then look for its receipt.
- **A slow node** holds up every commit in B, until it is dropped. In A it holds up only the updates that touch it.
- **It is simpler.** It has no sequencer, no applier, and no rings of older versions to spend memory on.

The job is millions of moves a second on skewed data, so half a millisecond on a lone update is the smaller loss.

## Many machines

Moves a second, one run each. [A's runs](design-a-limits.md) were on machines of 4 cores, and so is the first row of B.

| machines | design | `uniform` | `moves` | `hot-total` | `contended` | lone move |
| --- | --- | --: | --: | --: | --: | --: |
| 16 | A | 705 k | 17 k | 4.2 k | 1.4 k | 2.1 ms |
| 16 | B as first built | 1,973 k | 1,425 k | 1,611 k | 408 k | 5.6 ms |
| 16 of 8 cores | B | 3,989 k | 4,739 k | 4,582 k | 605 k | 6.8 ms |
| 64 | A | 1,635 k | 34 k | 5.0 k | | |
| 64 of 8 cores | B, window 2,048 | 9,758 k | 6,772 k | | | |

B's `uniform` on 16 machines of 8 cores met a stall of 2 s. On 8 such machines, with none, `moves` reached 86% of
`uniform` and `hot-total` 88%. On 64 the row is from before [races were kept from the combiner](many-machines.md); with
2,000 M records `moves` has since reached 11.8 M. A's Louvain timed out on 8 and 16 machines, and B's took 76 s for a
billion edges on 32.
