# Speed on one machine

**The problem.** `moves` should reach 20 times Redis, about 2.8 million moves a second, with the slowest 1% within 20 ms.
Design B as first built (`24eb36e`) gave 1.30, 1.54 and 1.51 million.

**Where it ended.** 2.51, 2.49 and 2.63 million, which is 18 times Redis: see [docs/performance.md](../docs/performance.md).

Rates here are millions of moves a second, on virtual machines of 32 AMD EPYC cores. Each session had another machine,
and machines differ by more than most steps gain, so compare figures only within a session. "12 × 2,048" is workers by
window. From step 2 on, each figure is one run of 2.5 s, so a difference under a tenth shows nothing.

## 1. Misses in the TLB

The applier spent 71% of its time in one prefetch instruction. Under nested paging a miss in the TLB is slow, and misses
far apart in the code did not overlap. So prefetches now go in bursts of 32, ask for the line to be writable, and a
slot takes one line lock, not two. Timed alternately, that gave 1.82, 1.85 and 1.89. With a window of 2,048, it went from
1.52, 1.61, 1.55 to 2.01, 2.15, 2.11, but at a p99 of 24 to 27 ms. 8 × 4,096 gave 2.0 to 2.1 on only 15 cores.

The profile was then flat: kernel 35 to 40%, client 18, applier 16, the benchmark 11, agent 9. Ten cores stayed idle.

## 2. Fewer workers with larger windows

A message costs about the same whatever it holds. 16 × 1,024 gave 1.49 at a p99 of 15.7 ms, and 12 × 2,048 gave 1.93,
1.96, 1.98 and 1.99 at 16 ms. This is a change to the benchmark's defaults, not to the store.

## 3. A small index for a cut's records

The hottest function was now the applier's planning, and its hottest line an insertion in a hash map. The client's
batch had the same. `index.rs` keeps four bytes a cell, and is sized to the last cut. Planning fell from 6.6% of the
machine to 2.6%, though step 4 also took away one of the three lanes that scan each cut. The agent now prefetches the
lines of a long WRITE, too. Neither was timed alone.

## 4. Fewer threads and fewer messages

Two agent threads and two lanes for each node, not three and three, so that the busy threads number 32. One round of
reads on its first trip, not two. Three looks for a receipt in the usual wait, not six. No new batch while four times as
many updates are under way as are waiting, since a few retries used to make a whole batch of their own. All in one session:

| 12 × 2,048 unless it says | rate | p99 ms | µs of CPU a move | ms a cut |
| --- | --: | --: | --: | --: |
| after step 3 | 2.12 | 14.6 | 10.1 | 1.2 |
| fewer threads, trips and looks; the cut sent early (below) | 2.44 | 12.9 | 8.6 | 1.0 |
| and small batches wait (under the profiler) | 2.36 | 14.0 | 8.6 | 1.2 |
| the same with one lane | 2.44 | 14.8 | 7.7 | 1.5 |
| the same with one agent thread | 2.41 | 14.2 | 7.6 | 1.1 |
| the same with 16 workers | 2.59 | 18.2 | 8.9 | 1.8 |
| **the same without sending the cut early: what ships** | 2.63 | 12.9 | 8.0 | 1.0 |
| 12 × 3,072, with batches that wait longer | 2.90 | 17.8 | 7.4 | 1.2 |

That 2.90 never came again. In the next two sessions 12 × 3,072 gave 2.36, 2.60, 2.43, 1.90 and 2.32, all at a p99 over
20 ms, so the default window is 2,800. Louvain lost nothing: 6.1 and 6.5 s before this step, and 6.3 and 5.8 after.

An earlier, noisier session had pointed the same way, with a window of 2,048: one lane gave 1.15, 1.30, 1.31; three gave
1.47, 1.26, 1.38; two, with two agent threads, 1.51, 1.46, 1.57; and fewer trips and looks as well, 1.47, 1.43, 1.66.

## What did not help

| tried | with | without |
| --- | --- | --- |
| Holding a client's writes while its link owes answers | 1.30, 1.36, 1.31 | 1.15 to 1.47, with one lane or three |
| The same, on top of fewer threads, trips and looks | 1.46, 1.50, 1.71 | 1.47, 1.43, 1.66 |
| Sending a cut before the combiner works | 2.36, under the profiler | 2.63 |
| One batch of the combiner for each cut | 2.55; 1.71 with 14 workers | 2.36, 2.60; 1.83 |
| Forwarding after nine lost locks, not two | 2.63; 2.67 at a p99 of 22 ms | 2.36, 2.63; 2.36, 2.60 |
| The agent spins for 40 to 60 µs before it sleeps | 2.75; 2.71; 1.79, 2.47 | 2.36, 2.63; 2.36, 2.60; 1.90, 2.32 |
| Spinning, and each node pinned to four cores | 2.10, 2.58 | 1.79, 2.47 |
| 14 × 2,560 | 1.83, under the profiler | 2.36, 2.60 |
| 14 × 2,560, spinning, with the workers at a low priority | 1.94 | 1.79 with 12 × 3,072 |

Spinning and pinning may each be worth 5 to 10%, which these runs cannot tell from noise. Spinning took up to two more
cores and did not make `lone` faster, and pinning suits only a machine that runs nothing else. Both were left out.

We expected the idle cores to take more workers. But with 14 or 16, a cut took 1.8 to 3.7 ms, and the sequencer's thread
was not saturated. Threads waiting behind one another for a core would explain it, as would 32 virtual cores that are
16 real ones. We proved neither.

On a machine whose host was very busy, every setting gave 0.6 to 1.0, and a cut took 4 to 7 ms.

## Not tried

Overlapping cuts; running the combiner beside the lanes; avoiding the trip back for hot totals; shared-memory queues;
io_uring; another allocator; smaller steps and fewer copies in the client.
