# Speed on one machine

**The problem.** `moves` should reach 20 times Redis, about 2.8 million moves a second, with the slowest 1% within 20 ms.
Design B as first built (`24eb36e`) gave 1.30, 1.54 and 1.51 million.

**Where it ended.** Steps 1 to 4 reached 2.5 million, which was 18 times Redis. Steps 5 to 7 reached 3.6 million, or 25
times: see [measured-runs.md](measured-runs.md).

Rates here are millions of moves a second, on virtual machines of 32 AMD EPYC cores. Each series had another machine,
and machines differ by more than most steps gain, so compare figures only within a series. "12 × 2,048" is workers by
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
many updates are under way as are waiting, since a few retries used to make a whole batch of their own. All in one series:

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

That 2.90 never came again. In the next two series 12 × 3,072 gave 2.36, 2.60, 2.43, 1.90 and 2.32, all at a p99 over
20 ms, so the default window is 2,800. Louvain lost nothing: 6.1 and 6.5 s before this step, and 6.3 and 5.8 after.

An earlier, noisier series had pointed the same way, with a window of 2,048: one lane gave 1.15, 1.30, 1.31; three gave
1.47, 1.26, 1.38; two, with two agent threads, 1.51, 1.46, 1.57; and fewer trips and looks as well, 1.47, 1.43, 1.66.

## What did not help at that stage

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
16 real ones. Step 6 has more on this.

On a machine whose host was very busy, every setting gave 0.6 to 1.0, and a cut took 4 to 7 ms.

## 5. Memory in the order in which it is used

At 2.6 million the workers were 85% busy, and no thread waited for a core. A profile by line showed that the workers
were waiting for memory more than computing: what 2,800 visits touch does not fit a core's cache.

- A round's buffer is laid out by answer, not by read, so each answer is copied to one run of memory.
- An update's steps go in a list that is used again, not in a new box, and each pass prefetches four updates ahead.
- Submitted operations take their deadlines from the kernel's coarse clock.
- A number becomes a step without a call to `memcpy`.
- The benchmark draws from Zipf's law without a branch, and uses its tags in order. It checks what it did before.

That gave 2.59, 2.70 and 2.73 against 2.36. But the misses had partly moved to the caller's first look at each record,
so taking a completion now prefetches a later one's records. With a branch taken out of the applier's planning, that gave
2.79 in the next series. None of these was timed alone.

## 6. Polling between answers

Now a window of 3,600 gave only 2.84, at a p99 of 21 ms, and no thread was over 85% busy. We first blamed the cuts, for
waiting behind clients' requests in the agents. That was wrong (the express thread, below). The benchmark was taking
every completion before it polled again, for milliseconds on end, and each of a commit's four trips waited for that.

| window, answers between polls | rate | p99 ms |
| --- | --- | --- |
| 3,600, all | 2.84 | 21.0 |
| 3,600, 256 | 2.80 | 16.9 |
| 3,600, 700 | 3.06 | 17.2 |
| *another series, with step 7; only runs in which the host took at most 2%* | | |
| 4,096, 700 | 3.54, 3.57, 3.68, 3.71, 3.75, 3.61 | 15.7 to 18.2 |
| 3,500, 600 | 3.61, 3.72, 4.04, 3.84, 3.55 | 13.4 to 14.6 |
| **2,800, 500: what ships** | 3.08, 3.74, 3.70, 3.58 | 11.0 to 14.4 |

The host took 4 to 20% in three more runs, which gave 2.58 and 2.99 (2,800) and 1.93 (3,500). The wider window shipped for
a while (`0892194`). The old one leaves more room under 20 ms, and changes nothing for other machines. This step changes
the benchmark's loop, not the store, and the guide tells users to do the same. Waits are now timed by the poll before
their answer is taken, so they include more of the worker's own delay than they did.

**Why more workers lose.** With 12 the busy threads number 32, and each changes cores about twice a second. With 13, an
agent's thread did so 100 to 200 times a second and a lane 60, and they waited for a core 1 to 2% of the time. Cuts, which
wait for the slowest lane, fell from about 550 a second to 350, and the rate from 3.63 and 3.54 to 3.13 and 3.04. A third
agent thread (3.03) or lane (3.09) cost as much, against 3.32 to 3.93. Pinning the 13 workers gave 2.99 and 3.06, and
pinning the lanes too 3.30, so changing cores is at most part of the cause.

## 7. A lone move

It is about a dozen wakings of a thread, one after another. The sequencer now writes its own node's cut without the
agent, and a writer no longer pauses between looks at its receipt if cuts are quick. The second alone took the median
from 0.93 ms to 0.86, and both from 1.13 to 0.95 on a slower machine.

If every agent, node and client spins for a millisecond before it sleeps, a move takes 0.18 ms instead of 1.06, on 16
cores instead of 2. With only the agents spinning it takes 0.53, on 11. That is too much to spend on one client.

## What did not help in steps 5 to 7

| tried | with | without |
| --- | --- | --- |
| An express thread in each agent, for the nodes' own links (`348cb92`) | 2.74 | 2.79 |
| One warm buffer for all of a thread's answers (`d5d8bfe`) | 3.32, 3.93, 3.46 | 3.60, 3.54 |
| Receiving before sending, for a tenth fewer messages (`2f6b769`) | 3.63, 3.54, 3.49, 3.67 | 3.66, 3.65, 3.42, 3.31 |
| The agent spins for 150 µs, on three more cores | 3.79, 3.69, 3.91 | 3.48, 3.87, 3.88 |
| Reno in place of BBR | 3.36, 3.70, 3.55 | the same |
| Forwarding a race after 12 lost locks, not 4 | 3.76, 3.82 | the same |
| After 12, but at once if the combiner has the lock | 3.59, 3.70, 3.80 | the same |
| Prefetching ahead in bursts of 4 to 8; or singly | 2.59; 2.36 | 2.59, 2.70, 2.73 |
| No line locks on replicas that are not primary, which would break R2 | 2.67 | the same |
| Eight looks for a receipt in the usual wait, not three | 2.78 | 2.84 |
| Full link-time optimisation, in one unit | 2.82 | 2.84 |
| A core for each thread, by pinning | 2.52 | 2.60 |

Those with no commit were a few lines each, switched at run time, and were not kept. Louvain did not change with these
steps: 7.7, 6.9, 6.5 and 6.7 s against 8.4, 6.9, 7.0 and 6.4, alternately on a busy host.

## Not tried

Overlapping cuts; running the combiner beside the lanes; avoiding the trip back for hot totals; io_uring; smaller steps.
Shared-memory queues would serve only a worker's own node, and here a worker has none.
