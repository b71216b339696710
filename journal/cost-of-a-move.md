# What a move costs

**The problem.** On 32 cores a move cost 7.2 to 7.7 µs of CPU, where b1e808a7 took 7.6 to 8.6. The aim was 1.6 times the rate of b1e808a7, and 1.6 times its moves for each second of CPU, by both routes.
**That was missed by far.** The bytes were another matter: see [packing.md](packing.md#templates).

## Where it ended

These are six runs of each build in turn, on 32 quiet cores of an AMD EPYC without AVX-512, by `farline bench moves --seconds 2`. Each cell has the median and the range. No run had a violation.

| Route | Build | M moves a second | µs a move | p99, ms | Bytes a move |
| --- | --- | --- | --- | --- | --: |
| Default | b1e808a7 | 3.13 (2.40 to 3.17) | 7.9 (7.7 to 9.6) | 12.8 (12.1 to 18.7) | 1,425 |
| Default | 461683e6 | 3.19 (2.65 to 3.43) | 7.7 (7.2 to 9.1) | 10.1 (9.7 to 11.7) | 1,031 |
| `FARLINE_ROUTE=shared` | b1e808a7 | 1.54 (1.38 to 1.65) | 10.7 (9.8 to 12.0) | 24.8 (22.5 to 28.6) | 842 |
| `FARLINE_ROUTE=shared` | 461683e6 | 1.77 (1.61 to 1.87) | 11.2 (10.5 to 11.9) | 18.1 (17.0 to 23.1) | 551 |

So the rates are 1.02 and 1.15 times those of b1e808a7, and the moves for each second of CPU 1.02 and 0.96 times.

## Where the time goes

This is a7a3bf1d by the default route, with five nodes and four workers on four cores of a crowded AMD EPYC virtual machine. It is one `perf` run, at 7.4 µs a move.

| | µs |
| --- | --: |
| The kernel, of which sending is half. No other call is over a tenth of it, and page faults are under 0.01. | 1.9 |
| The applier: waiting in the prefetch of slots | 0.4 |
| The applier: planning, editing, history and line locks | 0.8 |
| The agent: waiting in the prefetch of slots | 0.35 |
| The agent: the rest | 0.6 |
| The benchmark: two misses in the cache for each answer | 0.25 |
| The benchmark: drawing, checking and counting | 0.5 |
| `memmove` and `malloc` | 0.35 |
| The client's engine and the node's own thread, with no line over 0.06 | 2.2 |

Most of the user time is waiting for memory. On that machine a random slot among 2.5 GB takes 100 ns without prefetching, and 49, 18 and 13 ns in bursts of 8, 32 and 128. On small pages it takes 44 ns at best.
In the store it takes about 50, and we did not find out why.

## What each change gave

Two runs of one build differed by a tenth. So each pair ran at the same time on the same four cores, which brought that down to about a twentieth. Smaller effects are given by their share of the profile.

| Change | By itself |
| --- | --- |
| The benchmark takes 25 completions at a time, and prefetches what it keeps for them | Its two misses went from 3.5% of the profile to under 0.5. It checks what it did before. |
| A gathered line stays in registers | Its copy went from 2.1% to 0.3, but the whole GATHER stayed at 8 to 9. |
| Neighbouring shards share a huge page | Not measured alone. Huge pages for everything took 2 points off the agent and the applier, and this gives three fifths of those on five nodes, and hardly any on 64. |
| A round's settled reads get its buffer, and the few others are copied | Nothing that could be told: 8.1, 8.1, 8.8 and 8.2 µs against 8.5, 7.9, 8.6 and 8.5. |
| All four | 9.4, 7.9 and 8.3 µs against 9.4, 8.4 and 8.7. |

## What was not kept

| Tried | With, µs | Without | |
| --- | --- | --- | --- |
| The client prefetches 12 updates ahead, not 4 | 10.9, 8.8 | 9.9, 8.8 | |
| Bursts of 96 slots, not 32 | 10.2, 9.6 | 10.3, 10.1 | |
| The last free buffer is used first | 8.2, 9.8 | 9.5, 9.4 | |
| Huge pages for the heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 8.3, 9.4 | 9.2, 10.0 | It seems to gain. A library cannot choose its program's allocator, and what it costs in memory was not measured. |
| Shared memory between a worker and its relay | 12.5, 12.2 | 12.5, 12.0 | See below. |

On 32 cores, in single runs, more workers only made a move dearer: 12, 16 and 20 made 2.28, 2.23 and 2.12 M a second, at 9.0, 10.1 and 10.8 µs. With one lane or one agent thread for each node, 16 to 20 workers made 1.9 to 2.3 M.

A worker that takes 1,000 answers between polls, and not 500, saved a tenth on four cores, and we expected the same on 32. There it made 3.03 M a second against 3.19, and 1.74 against 1.77 by the relay, in six runs each.
With 16 such workers it was 2.73 and 1.82, the second at a p99 of 24 ms. So the defaults stay. The branches `cost-trials`, `cost-trials-2` and `cost-trials-3` have these settings.

## Shared memory

The branch `cost-shm` has it working: two rings in a sealed memfd, with a Unix socket for the handshake and the wake-ups. We expected 0.65 µs from it, and two pairs of runs showed none.
Our reading is that the wake-up is what costs in a virtual machine, and the rings still need one for nearly every message, and still copy twice. It does shorten an idle round trip, from about 155 µs to 40 to 110.
It would also take a worker's link out of reach of every test that disturbs TCP. So it was left out. The one series on 32 cores was useless, because the host took over half of the time.
