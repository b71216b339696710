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
