# Where design A stops

**The problem.** The target is 6 million moves a second on 64 machines. By arithmetic, design A misses that by
orders of magnitude on hot records. It was the design first asked for, so we measured it, and tried to help it.

**The answer.** On 64 machines it commits 1.6 million moves a second without skew, and 34,000 with it. The best
remedy raises that to 44,000. Most moves then still wait for seconds.

| commit | what it is |
| --- | --- |
| `51cda9f` | the baseline; see [baseline.md](baseline.md) |
| `882e9b6` | the same with shared links: the rows below that name no remedy |
| `50c0b8a` | remedies, each behind an environment variable (`client/tuning.rs`) |
| `3b51eda` | also the scout |

All four are in the history of `main`. The last three came in by the merge `ea7deab`, which keeps them for the record.

## On separate machines

Virtual machines of 4 cores, each with a node, 8 workers and 2 million records. Their network is tunnelled: a
round trip takes about 2 ms, the tunnels use the machines' cores, and processors can differ by a factor of 2.
**Each row is one run** of 5 s, after 1 s of warm-up. No run had a violation. An operation that is
*unfinished* 6 s after the end counts with its wait so far, so a wait of 12 s means "at least that".

| machines | workload | links | moves/s | records read/s | move p50 ms | move p99 ms | bytes a move | unfinished |
| --: | --- | --- | --: | --: | --: | --: | --: | --: |
| 8 | `uniform` | shared | 420,927 | 2,814,241 | 63 | 570 | 5,613 | 0 |
| 8 | `uniform` | direct | 435,934 | 2,913,877 | 62 | 501 | 5,539 | 0 |
| 8 | `moves` | shared | 13,476 | 99,287 | 1,300 | 11,987 | 113,097 | 26,103 |
| 8 | `moves` | direct | 12,945 | 95,310 | 1,334 | 11,984 | 114,137 | 26,497 |
| 8 | `hot-total` | shared | 3,280 | 27,337 | 1,242 | 11,989 | 480,865 | 55,741 |
| 8 | `hot-total` | direct | 3,424 | 24,622 | 1,980 | 11,986 | 466,016 | 55,443 |
| 16 | `uniform` | shared | 705,499 | 4,719,215 | 78 | 612 | 5,596 | 0 |
| 16 | `uniform` | direct | 600,905 | 4,015,276 | 87 | 780 | 5,659 | 0 |
| 16 | `uniform`, window 256 | shared | 504,535 | 3,368,455 | 27 | 154 | 4,846 | 0 |
| 16 | `uniform`, window 4,096 | shared | 613,935 | 4,142,197 | 480 | 2,953 | 7,333 | 0 |
| 16 | `moves` | shared | 17,111 | 118,945 | 3,087 | 11,984 | 135,577 | 78,360 |
| 16 | `moves` | direct | 14,416 | 102,367 | 3,355 | 11,974 | 127,230 | 78,235 |
| 16 | `hot-total` | shared | 4,223 | 26,254 | 6,409 | 11,984 | 541,042 | 122,783 |
| 16 | `hot-total` | direct | 3,769 | 24,934 | 7,617 | 11,977 | 630,379 | 125,137 |
| 16 | `contended` | shared | 1,366 | 4,103 | 11,409 | 12,002 | 220,119 | 28,957 |
| 16 | `big-reads` | shared | 15,787 | 106,707 | 3,607 | 11,984 | 143,984 | 83,236 |
| 16 | `lone` (1 M records) | shared | 225 | 1,509 | 2.1 | 3.1 | 7,824 | 0 |
| 64 | `uniform` | shared | 1,635,295 | 10,939,080 | 131 | 1,250 | 5,833 | 0 |
| 64 | `uniform` | direct | 549,229 | 3,684,867 | 430 | 2,970 | 5,682 | 0 |
| 64 | `moves` | shared | 33,877 | 227,357 | 8,087 | 11,976 | 149,515 | 428,217 |
| 64 | `hot-total` | shared | 5,029 | 23,634 | 11,978 | 11,978 | 1,182,047 | 514,862 |

In `big-reads` no set, not even of 10 records, was read under load.

`tools/wire-limit` on the same machines, with one link to each peer and one round at a time:

| machines | slots a request | slots/s, all machines | round p50 ms | round p99 ms |
| --: | --: | --: | --: | --: |
| 8 | 256 | 8.5 M | 1.5 | 4.6 |
| 16 | 256 | 22.4 M | 2.2 | 21 |
| 64 | 256 | 97.9 M (12.5 GB/s) | 7.2 | 62 |
| 64 | 1 | 0.6 M | 4.6 | 11 |

## What stops it

1. **Hot locks.** A lock is held for three rounds, and a loser's retries fill the network, which makes rounds
   longer. A move costs 26 times the bytes that it does without skew. Eight times the machines give 2.5 times
   the moves, and 1.5 times on `hot-total`.
2. **The skewed rates flatter it.** What commits is the moves that avoid hot records, while the others pile up
   until they fill the window. On 64 machines, the five seconds of `moves` committed 59,077, 37,453, 29,303,
   23,943 and 19,609, still falling. In `hot-total` a quarter of the moves aim at the hot community, but only 4%
   of those that committed did: about 200 a second.
3. **Bytes.** Without skew a move and its reads take 5.8 KB, where the target leaves 2.3. At 1.6 million moves
   that is 9.5 GB/s, three quarters of what `wire-limit` moved. We had guessed 4 KB.
4. **Messages**, unless links are shared. Sharing gave nothing on 8 machines, 17% on 16 and three times the
   rate on 64. So it is the default wherever a machine has a node.
5. **Reads that take locks.** `louvain` (50,000 generated vertices) failed on 8 and on 16 machines, when an
   operation timed out after 30 s. With reads that never lock it finished: in 10.4 s on 8 machines, and with
   the scout as well in 9.9 s on 8 and 15.8 s on 16, at modularity 0.692. The likely cause is its barrier,
   where every worker reads every other's record: once those reads lock, none gets all its locks.

## Remedies

`moves` on 16 machines, one run each: of 4 s without the scout, and of 5 s with it.

| remedy | moves/s | move p50 ms | bytes a move | unfinished |
| --- | --: | --: | --: | --: |
| none (combining in a batch, random back-off of up to 13 ms) | 18,105 | 2,483 | 147,985 | 67,549 |
| back-off 20 times as long | 25,898 | 1,409 | 41,476 | 79,424 |
| *together*: a writer's losers retry at one moment, within 0.8 ms | 19,041 | 2,668 | 148,336 | 79,929 |
| *persist*: a starved update keeps its locks and asks 4 more times | 14,638 | 3,674 | 141,134 | 62,337 |
| together within 16 ms, and persist | 16,704 | 3,037 | 143,182 | 80,271 |
| batches of 256 records, not 2,048 | 23,334 | 2,215 | 56,604 | 72,676 |
| reads lock after 1 loss, not 4 | 19,351 | 2,366 | 145,277 | 71,484 |
| reads lock after 64 losses | 20,982 | 2,164 | 136,253 | 75,377 |
| window 64 | 6,345 | 44 | 73,484 | 2,824 |
| *scout* and together | 28,463 | 1,686 | 17,985 | 34,234 |
| the same, and persist twice | 25,150 | 1,426 | 18,760 | 31,400 |
| the same, and reads lock after 1 loss | 30,538 | 1,300 | 16,755 | 27,074 |
| the same, and window 4,096 | 53,992 | 3,859 | 17,177 | 304,140 |

With the scout, a writer's losers queue behind the lock that they lost on. One CAS asks for it on behalf of them
all, and only if that wins do they ask for their other locks. It ends the retry storm: the bytes fall eightfold.
We expected more of persisting, but it holds locks longer, and lost. A larger window only leaves more room for
the pile. In every row the p99 is over 10 s. A fair queue among writers was not built: it would share the
waiting out, but a lock would still be held for three rounds.

Moves a second without any remedy, and with scout and together
(`FARLINE_SCOUT=true FARLINE_TOGETHER=true FARLINE_DOUBLINGS=3`):

| | `moves` | `hot-total` | `contended` |
| --- | --- | --- | --- |
| one machine, medians of three alternating runs | 78,961 to 137,333 | 14,491 to 42,000 | 11,195 to 42,239 |
| the three runs with the remedy | 112,941; 137,333; 160,967 | 26,292; 44,152; 42,000 | 27,902; 42,761; 42,239 |
| their p99, in ms | 1,585; 1,267; 1,116 | 2,139; 1,275; 1,342 | 1,057; 675; 675 |
| 8 machines | 13,476 to 23,275 | 3,280 to 8,398 | |
| 16 machines | 17,111 to 25,399 | 4,223 to 7,959 | 1,366 to 2,891 |
| 64 machines | 33,877 to 43,881 | 5,029 to 9,441 | |

It has a price. On one machine the median `louvain` went from 1.3 to 1.8 s on astro-ph, from 3.3 to 10.1 s on
email-enron, and from 5.0 to 5.5 s on soc-slashdot. We did not find out why.

## What follows

With its best remedy, `moves` reaches 11% of `uniform`'s rate on one machine and 3% on 64, where the aim is 80%.
Tuning cannot close that, as long as adding to a total takes a lock and reading it needs it to stand still.
Design B removes both.
