# Stewards

**The problem.** A round of reads, a wave of locks and a batch each cost a request to nearly every member, however little they carry. On 64 machines with eight workers each, a request had
a handful of records, and a move cost 50 to 100 CPU-µs where five local nodes need 8. One worker with the load of eight cost half as much. The relay already put a machine's requests in
one packet, but each was still built, sent, served and answered by itself, and the sequencer had 512 writers in each cut.

**The outcome.** From 16 members on, a machine's workers entrust their operations to two engines in its node ([the design](../docs/design/stewards.md)). With eight workers a machine, a move costs
about a quarter less CPU. With one worker it cost 6 and 25% more. Four limits that were made for one worker held a steward back at first, and finding those took longer than building it.

Unless a figure says otherwise, it is from 4 cores of a shared 32-core machine whose other cores were compiling, with TLS on, and with each group of workers under the host name of its node. *Off* is
`FARLINE_STEWARD=off` in the same build, and the two ran in turn. Most builds were the tests' own, at `opt-level = 2`. Differences under a tenth mean little. No run had a violation. Nothing was timed on a quiet machine.

## The options

| Option | Why it was chosen, or not |
| --- | --- |
| The relay merges the workers' requests. | Not built. Each worker would still build 63 requests and be a writer of its own, and those are most of the cost. |
| One worker leads the others. | Not built. Workers are paused and killed, and a paused one must hold up nobody. |
| Rings in shared memory. | Not built. A socket says when its other end has died, and keeps what was written when its writer is frozen. The pipes do not stand out in a profile. |
| The steward alone, with no engine in the worker. | Not built. A frozen node would stop its machine's workers for as long as it is frozen, and every failure would need a second way to the caller. |
| **An ordinary engine in the node, with the worker's own as the way out.** | Chosen. The steward only saves work. The price is the notices and the recall, by which a worker learns each outcome without the steward. |

The first three were weighed and not measured. `model/steward.pml` has seven ways to take a part of S1, S2 or S4 out, and each gives an update that happens twice or an outcome that is lost.

## What it gains

| Nodes, machines with workers, workers each | Load | Off: k moves/s (CPU-µs a move) | With stewards |
| --- | --- | --- | --- |
| 32, not recorded | `moves` | (62 to 66) | (38 to 49) |
| 16, 4, 8 | `moves`, window 512 | 115, 102 (34, 38) | 152, 124 (26, 31) |
| 16, 4, 8 | `bounded`, window 512 | 83, 77 (46, 51) | 87, 103 (45, 38) |
| 16, 2, 8 | `--call 4096` | 252, 254 (15, 15) | 294, 327 (12, 11) |
| 32, 2, 8 | `--call 1024` | 116, 111 (31, 33) | 144, 146 (25, 24) |
| 16, 1, 8 | window 4,096, trips of 10 ms, one node after another stopped for 300 ms | 72, 78 (28, 27); p99 629, 583 ms | 80, 102 (26, 22); p99 537, 367 ms |
| 16, 4, **1** | `moves`, window 2,048 | 139, 149 (26, 24) | 134, 129 (28, 30) |

`louvain` on 16 nodes, with 2 million edges and eight workers on one machine, took 6.1 and 6.0 s with stewards, and 9.4 and 5.7 s without, at the same modularity. So no gain was shown there. Its large reads and those at a snapshot
are not entrusted. Python makes the same calls as `--call`, and was not timed.

In the simulated fleet of 64 machines (`farline-measure moves --go-round --window 2048 --stewards`, one draw), the rate went from 8.3 to 9.8 M moves a second, the p99 from 304 to 263 ms, and a move from 621 to 441 bytes.
An average machine sent 145,000 frames a second where it had sent 465,000, and a cut took 13 ms where it had taken 27. The fleet has no CPU, and each of its moves stands for eight. So it showed none of the limits below.

With one machine's load of 180,000 moves a second, the steward of updates took 1.6 µs a move and that of reads 0.6, out of 17 in all. At 200,000 that is a third of a core.

## The threshold

| Nodes, each with so many workers | Off: k moves/s | `always` |
| --- | --- | --- |
| 5, 2 | 363, 369 | 297, 271 |
| 5, 8 | 226, 205 | 199, 257 |
| 8, 8 | 106, 124 | 116, 133 |
| 12, 2 | 168, 193 | 141, 171 |

The gain comes with the number of workers and of members. Below 16 members it is small with eight workers and a loss with two, so the threshold stayed at 16. A rule that counted a machine's busy workers would spare
the lone worker its loss. It is not built. Large columns of reads gain nothing either: with `always`, which entrusts them too, `--call 4096` with two workers a machine fell from 189 and 199 k to 169.

## The limits that held a steward back

Each showed as a flat rate with a long queue.

1. **The share of the cluster's load.** It was divided among all writers, and the 512 workers still had sessions. On 64 real machines that gave 1.9 M moves a second with 326 ms in the queue, against 4.4 M with no stewards.
   The first fix counted only the writers that had lately been busy, and we took that to be enough. It was not. The workers had loaded the table, and so counted for about 7 s. The next race was flat at 2.25 M for that long, and then
   stepped to 3.3 to 3.9 M, against 2.7 M with no stewards on that draw. With a window of 4,096 it stayed at 1.7 M. Our reading is that the steward handed its backlog back, which kept the workers busy and its share small. A share of 1/576 was 7,000
   to 9,000 moves, which fits those rates. A move also counted for nearly twice its load then. That was put right, and a writer now counts as busy for an eighth as long. Besides, a steward has its workers' shares, up to its machine's part. That rule has a unit test, and we could not reproduce the loop on one machine: 128 workers with so many moves in flight on four cores
   made no progress, with stewards or without.
2. **The window, and the size of a batch.** With trips of 30 ms and eight windows of 8,000, a steward made 95 k moves a second and its workers alone 148 k. We first blamed the wait for the last wave, and then the sixteen places for batches. A
   trace showed the window at its 64 MiB, which were 43,000 moves, with the sixteen batches nearly full too. It had also taken 1.6 s to grow from 4 MiB. The reserved locks expired meanwhile, so none was reserved for 4 s.
   With its workers' windows and batches of twice the size, it made 160 k, with a p99 of 354 ms against 445.
3. **Reservations did not gather.** A worker's leave with its rounds of reads. A steward of updates has no reads, so each message from a worker made a wave. In the fleet those were 44% of all frames. They now wait for half a trip. That was not timed by itself.
4. **One thread.** A steward does about a tenth of a move's work, so it would be the limit on a machine with over ten cores. There is now a pair for each eight cores, and the first are filled first. That was not timed.

## Bounded counters

They were left out at first, because a guarded update's outcome is not known from its batch alone. Now its notice has its bits in the ruling, and a recall brings the rulings. That showed a gap in S2: the ready line that lets the cluster forget a
ruling could leave in the turn in which the outcome was found, before that was in the pipe. Updates that fetch a value still go by the worker.

## Drops waited for idle stewards

A group's test of 300 rounds took 35 s through stewards, against 6. A drop evicts every writer, and the next drop waits for up to 1.5 s until those that have joined again have had an update decided. A steward joins again and then hands its updates
back, and a worker joins ahead in case it gets some. So neither might ever have one. A join now says whether it wants that turn, and the test takes 7 s.

## What the tests reach

The older tests of promise 4 pass with `FARLINE_STEWARD=always`, but that shows little. They stop a writer from `on_commit_step`, and such a client makes its own updates. So `writer_faults/entrusted.rs` stops real writers by the clock, and the simulator springs
the same traps at the steward's steps. The tests of the groups' fence do go through stewards, unchanged.

About 2,800 seeds ran with `--stewards`, from fourteen ranges and over half of them with `--bounded`. One failed, 31000009028, and the fault was the checker's. An update had fetched the addition of another, which was still unanswered when the power was cut. The checker
took such an update to have happened only if a *read* showed it. Now a fetch counts too. `farline chaos` with `FARLINE_ROUTE=shared` and `FARLINE_STEWARD=always` ran for 75 s on 5 and on 12 nodes, with 54 faults, no violation and no wait over 1.2 s.
