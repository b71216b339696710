# The baseline: design A, measured

The baseline is commit `51cda9fb7bab90d0adb0f5978a521119e6ebd017`. It is design A: writers lock, log
and install, and readers fetch and then validate. It is batched and pipelined, the updates of a batch share
their locks, and losers back off at random. Every later version is measured against it.

**Without skew it commits 1.2 million moves a second. With the skew of `moves` it commits 79,000, which is
less than Redis, and its slowest 1% wait 2.7 s where the target is 20 ms.**

## All runs

One otherwise idle virtual machine with 32 AMD EPYC cores. `farline bench WORKLOAD` with its defaults: five
nodes, 16 workers, 10 million records, 10 s. No run had a violation or an unfinished operation.

| workload | moves/s | refused/s | records read/s | move p50 ms | move p99 ms | move max ms | read p99 ms | cores | bytes a move | torn reads caught |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `moves` | 78,961 | 2,713 | 574,849 | 3.9 | 2,768 | 12,998 | 1,250 | 24.3 | 23,880 | 901 |
| | 78,946 | 2,759 | 573,874 | 4.2 | 2,701 | 12,694 | 1,267 | 24.0 | 23,859 | 880 |
| | 83,986 | 2,876 | 613,800 | 3.6 | 2,718 | 13,074 | 1,124 | 25.4 | 23,372 | 998 |
| `uniform` | 1,213,624 | 882 | 8,097,839 | 6.1 | 28.3 | 169 | 17.4 | 25.7 | 4,728 | 2,391 |
| | 1,291,418 | 958 | 8,617,786 | 5.7 | 26.5 | 159 | 16.2 | 26.3 | 4,708 | 2,650 |
| | 1,182,068 | 848 | 7,887,080 | 6.4 | 28.7 | 175 | 17.6 | 26.1 | 4,705 | 2,212 |
| `hot-total` | 14,491 | 283 | 129,566 | 7.1 | 3,792 | 14,253 | 9,865 | 24.2 | 138,394 | 351 |
| | 14,659 | 298 | 130,412 | 7.0 | 3,993 | 15,247 | 9,731 | 24.1 | 135,825 | 381 |
| | 13,840 | 270 | 121,788 | 7.7 | 4,245 | 16,754 | 10,469 | 23.8 | 140,425 | 340 |
| `contended` | 11,452 | 6,938 | 57,131 | 7.8 | 3,288 | 11,419 | 4.9 | 25.5 | 34,723 | 311 |
| | 11,195 | 6,985 | 57,699 | 8.0 | 3,372 | 11,236 | 4.7 | 25.5 | 36,040 | 321 |
| | 10,724 | 6,746 | 57,485 | 7.2 | 3,674 | 11,850 | 4.7 | 25.4 | 36,912 | 329 |
| `big-reads` | 63,557 | 2,326 | 447,996 | 6.3 | 3,188 | 13,205 | 1,560 | 23.5 | 42,286 | 757 |
| | 63,172 | 2,289 | 448,999 | 6.3 | 3,238 | 13,065 | 1,560 | 23.6 | 42,089 | 758 |
| | 63,522 | 2,341 | 448,714 | 6.6 | 3,104 | 12,772 | 1,627 | 23.7 | 41,744 | 779 |
| `lone` | 1,594 | 0 | 10,662 | 0.35 | 0.64 | 4.0 | 0.60 | 1.9 | 7,388 | 0 |
| | 1,553 | 0 | 10,385 | 0.36 | 0.66 | 3.3 | 0.61 | 1.9 | 7,390 | 0 |
| | 1,610 | 0 | 10,774 | 0.34 | 0.64 | 7.4 | 0.60 | 1.9 | 7,387 | 0 |
| Redis | 135,917 | | 906,112 | 7.8 | 14.6 | | | 2.9 | | |
| | 136,166 | | 907,776 | 7.8 | 14.1 | | | 2.9 | | |
| | 141,158 | | 941,056 | 7.7 | 13.7 | | | 2.9 | | |

In `big-reads`, the sets of 10 records were read 1, 2 and 2 times under load. No larger set was read until the
moves stopped, nor were the 1,000 accounts of `contended`. A lone read takes 0.25 ms at the median.

Redis is `tools/peers/run.sh CPUS 10000000 10` (`redis-packed`), run after each round with the same 32 cores
open to it. Its job is somewhat easier: no label check can fail, its communities are less skewed, and a move
changes three records where ours changes four, with its receipt. Its one thread does not mind skew.

| `louvain` on | seconds | modularity, as it reports it |
| --- | --- | --- |
| astro-ph | 1.34, 1.30, 1.29 | 0.7385, 0.7378, 0.7360 |
| email-enron | 2.99, 3.37, 3.34 | 0.6211, 0.6178, 0.6148 |
| soc-slashdot | 5.93, 4.86, 4.96 | 0.3483, 0.3463, 0.3508 |

## Beside `44fef260`

The two commits took turns, three times, on one otherwise idle virtual machine with 32 AMD EPYC cores. Each ran its own
`farline bench WORKLOAD --seconds 4 --json` with its own defaults, on 10 million records. The baseline has 16 workers and a window of 1,024,
and `44fef260` has 12 and 2,800. No run had a violation, or an operation that failed, was unknown or was unfinished.

**By the medians, `44fef260` commits 39 times the baseline's moves with skew, and 2.8 times without.** Its worst run against the baseline's best gives 35 and 2.6 times.
With skew, the slowest 1% of moves wait 15 to 19 ms, where the baseline's wait 2.6 to 3.3 s. The median move is no faster, and a larger share is refused: 8% against 3%.

| workload | commit | moves/s | refused/s | records read/s | move p50 ms | move p99 ms | move max ms | read p99 ms | cores | bytes a move |
| --- | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `moves` | baseline | 83,885 | 2,930 | 608,753 | 4.2 | 2,584 | 6,849 | 1,393 | 24.6 | 22,998 |
| | | 59,500 | 2,147 | 419,511 | 8.1 | 3,305 | 6,944 | 1,938 | 20.8 | 25,394 |
| | | 78,452 | 2,734 | 567,478 | 4.9 | 2,684 | 6,832 | 1,493 | 23.6 | 23,336 |
| | `44fef260` | 2,952,470 | 269,942 | 21,604,899 | 7.0 | 18.7 | 62 | 7.5 | 22.8 | 1,045 |
| | | 3,247,574 | 294,373 | 23,731,667 | 6.4 | 14.5 | 48 | 6.3 | 23.6 | 1,043 |
| | | 3,092,012 | 281,427 | 22,599,701 | 6.8 | 15.1 | 55 | 7.1 | 23.4 | 1,043 |
| `uniform` | baseline | 1,138,664 | 823 | 7,598,093 | 6.5 | 30.5 | 165 | 19.3 | 25.8 | 4,675 |
| | | 980,789 | 726 | 6,544,186 | 7.6 | 35.9 | 173 | 22.3 | 25.5 | 4,707 |
| | | 1,058,587 | 773 | 7,063,325 | 7.0 | 33.0 | 158 | 20.7 | 25.3 | 4,742 |
| | `44fef260` | 2,938,234 | 7,799 | 19,689,829 | 8.6 | 17.8 | 32 | 6.8 | 22.1 | 969 |
| | | 3,074,734 | 8,101 | 20,601,220 | 8.2 | 16.2 | 31 | 6.9 | 22.6 | 970 |
| | | 2,935,095 | 7,783 | 19,647,121 | 8.7 | 17.0 | 29 | 6.6 | 22.1 | 969 |

The machine's cores waited for their host for 9, 18 and 11 s in the baseline's turns, and for 3, 1 and 3 s in the others, so the baseline's second turn is probably too slow.
`0dc8cf44` made 3.61 to 3.77 million `moves` with the slowest 1% at 9 ms, with no redo log and on another such machine. The two were not run in turn, so the cause of that gap is unknown.

## Is the default window fair to it?

Single runs of 2 s on a busy machine, as moves a second and the p99 in milliseconds:

| window | 16 | 128 | 256 | 1,024 (default) | 4,096 |
| --- | --- | --- | --- | --- | --- |
| `moves` | 19,015; 215 | 35,807; 910 | | 69,949; 2,802 | 81,889; 4,161 |
| `uniform` | | | 661,793; 11 | 1,049,255; 37 | 1,480,329; 135 |

None of these brings `moves` near the bound of 20 ms. Beyond 1,024, the wait grows faster than the rate.

## Known faults of this commit

- Reads that keep losing take locks, and large ones then lock each other out. `louvain` does not finish on 8
  or 16 machines; see [design-a-limits.md](design-a-limits.md), which also has remedies that give it 1.7 to
  3.8 times these rates under skew.
- It has no failover. After a node is lost, an update's error may say "the key is not granted" instead of
  naming the node.
- The tests that stop a writer at each step of a commit were written after it, in `59a0fa3`. They pass at
  `3b51eda`, whose commit and repair are by default the same.
