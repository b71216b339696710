# Locks apart from batches

**The problem.** A batch took its locks, and the next could not start until the slowest primary had answered. On 64 shared machines that is the wait for the last one, which a move then paid twice: in the queue, and for its own lock.
A loser waited for its batch's post before each of four tries, and then went to the combiner. With Zipf's law at 0.74, 7% of the moves are refused even among 2 billion records, so the losers are well inside the slowest 1%.
These are steps 3 and 4 of [the plan](lagging.md).

## Choices

| Question | Chosen | Instead of | Why |
| --- | --- | --- | --- |
| When a batch is formed | When the last wave has only stragglers left, and a few updates wait for company for a sixth of a commit | As each answer comes | A batch costs a request to every member. Calm machines answer within the margin of 1 ms, so a wave's updates stay together there. The ratios were not tuned. |
| A lock that two updates share, of which one is late | The first batch takes it, and the other tries again | Keeping it from batch to batch | The applier frees a lock by its holder alone, and a chain of updates could keep one for ever. |
| How a refusal gets out early | The witnesses' answers to the batch's own posts, with `closed` | A read by the reader, or requests of its own | It needs no further request where the batch goes to the witnesses anyway, and no timer. A read takes longer than a trip. Neither was built. |
| A race's loser | Tries again with each wave, for four commits | Four tries, and then the combiner | It is refused as soon as the holder's change shows. The combiner can only wait for the same, and its trips come out of the sequencer's budget. |
| Meeting one's own acknowledged lock | A loss like any other | No loss, as the plan had it | Patience is now a time, so it matters little. |
| How a read names its locks | A call of its own, `reserve` | An option on every kind of read | It is a hint with no result, and the reader need know nothing of it. |

## What each change gave

**A simulated fleet**: `farline-measure moves --records 2000000000 --window 2048 --draws 2`. Other work landed meanwhile, so compare only rows within one group. Two draws of 2 s are few, and a p99 moves by 10 ms with any change of the traffic.

| | M moves/s | move p50 / p99 ms | queue | lock | post | commit | combiner |
| --- | --: | --- | --: | --: | --: | --: | --: |
| *One draw of 1 s, at `--scale 2`, all bytes scaled* | | | | | | | |
| before | 7.17 | 101 / 223 | 8.8 | 28.3 | 29.2 | 36.8 | 0 |
| own locks, and the losers' path | 6.88 | 100 / 155 | 6.6 | 22.7 | 28.0 | 39.4 | 0.2 |
| *With steady witnesses* | | | | | | | |
| own locks | 5.58 | 124 / 297 | 6.5 | 25.0 | 45.8 | 48.3 | 6.4 |
| and reserved | 5.76 | 117 / 348 | 4.8 | 9.4 | 46.2 | 57.9 | 8.7 |
| *With GATHER for reads, floors, and the slow miss mended* | | | | | | | |
| own locks | 6.53 | 111 / 227 | 7.8 | 24.7 | 46.8 | 36.6 | 0.1 |
| and reserved | 7.10 | 96 / 217 | 5.7 | 7.4 | 46.7 | 41.2 | 1.0 |
| *With joins that close early* | | | | | | | |
| reserved, 8 batches in flight | 7.08 | 97 / 227 | 6.0 | 7.4 | 46.5 | 42.5 | 0.8 |
| 16 | 7.26 | 94 / 194 | 3.3 | 6.4 | 47.1 | 42.1 | 0 |

Own locks and the losers' path were built together, and not measured apart. They bought the tail and no rate: the client made 1.8 times as many requests, and reads began to queue for a round. The relay still gathers those into the same sweeps.

**64 real machines**, 128 million records, a window of 2,048, 8 batches in flight, single runs of 15 s whose rate drifts by 12%: 5.83 M at 117 / 220 ms unreserved, and 5.54 M at 120 / 235 reserved.
The lock fell from 27 ms to 13, and the queue, the post and the commit took that back. So reserving has not been shown to gain anything there.

**Real processes on four cores of a crowded machine.** These say little, and "before" lacks some other changes too.

| | before | own locks | and reserved |
| --- | --- | --- | --- |
| `moves`, CPU-µs a move, three runs | 6.6, 6.7, 7.2 | 7.0, 6.9, 7.3 | 7.5, 7.7, 6.1 |
| its p50 / p99 ms, in the last | 14.8 / 32 | 14.5 / 30 | 11.5 / 25 |
| 16 nodes that keep being stopped, 20,000 offered, one run | 10.9 / 35 | 14.0 / 49 | 10.0 / 30 |
| `lone`, a second | 368, 521 | 348, 739 | 777, 910 |
| `contended`, thousands | 113, 141 | 153, 145 | |
| `bounded`, thousands | 106, 113 | | 113, 112 |
| `louvain` of soc-slashdot, s | 2.05, 2.07, 2.29 | 2.14, 2.50, 2.34 | |

**Words, not lines, behind the CAS.** A move tests one word, and fetched two lines for it. A GATHER of that word and its stamp took `moves` from 1,298 bytes a move to 1,153 on one machine. Any change of CPU was lost in the noise.
A reservation cannot know its update, so it fetches the words that earlier updates have needed of that table.

## What went wrong

- **The first fleet run was half as fast as before.** The fleet charged every byte eight times, cuts and ready lines too, so more batches saturated the sequencer's machine. At `--scale 2` the loss was 4%. Only the bytes of records are scaled now.
- **We then blamed the combiner's lingering for the tail.** A count of why updates were forwarded showed the rule for slow nodes instead: one slow miss sent all of a writer's updates to the combiner for 3 s, while it had at most 64 *outside its batches*. With short queues that was always so. It now counts all.
- **Each try asked for the cut that had closed just then**, which a primary that always lags a little never has. Any cut since the hand-over will do (`floors.rs`).
- **Holds cost more than a batch's list did**, 15% of the samples against 10%, though the first figure has some of the reader's in it. They live longer and are touched in the order of their primaries, so each touch missed the cache. Prefetching and a chained index took back about half.
- **A worker that ended with a reservation kept another waiting for 0.94 s.** A client now gives its locks back when it is dropped.

## What is left

The post is now the largest stage with the commit, and makes the tail. A batch is ready only when its slowest holder has it, and all earlier batches too.
Letting batches be ready out of order would help the median. It would not help the slowest 1%, since a seventh of all moves touch any one machine of 64. That needs a post that may skip a holder.
