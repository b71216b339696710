# Where a move's cycles go

**The problem.** On five local nodes `moves` made 3.6 million a second at 6.8 CPU-µs each. The aim was 6 million at half of 3f631199's 7.7 µs, and [columns](updates-in-columns.md) had gained little.
Nor had the rows of `tools/interfaces` been timed against 3f631199.

**The outcome.** The aims for a move were missed: its cost fell by about 4%. Three rows of the interfaces had become slower. Two are mended, and the third's last change has not been timed.

The figures are from a virtual machine with 32 AMD EPYC cores that ran nothing else, in three series with the builds in turn. It has no hardware counters, so misses are inferred from the instruction at which samples stop.
In the third series its host took much of the time, and one build's rate differed by three quarters.

## The profile

| Where | Before, % | After | What it waits for |
| --- | --: | --: | --- |
| The kernel | 31 | not summed | Waking threads is 8 points, and copying 4.4. The rest has no peak. |
| The applier's `Lane::step` | 15.6 | 12.7 | Half was the first prefetch of each slot, and so the page tables. |
| The agent's GATHER, with its prefetching | 8.3 | 9.3 | The same, and the lines' locks. |
| `Plan::make` | 3.6 | 3.8 | Branches on whether a record has come before. |
| The benchmark's drawing and checking | 5.3 | 3.7 | |
| All else | | | No function has over 3. |

Each column is one profile. The twelve workers are always busy, and take half of the time. More of them make a move dearer: 16 made 3.2 million at 8.0 µs, and 20 made 2.9 million at 8.9.

## What each change gained

| Change | By itself |
| --- | --- |
| The addresses of a burst of 128 slots are worked out first, and then prefetched in a loop that does nothing else. | In a C program with 3 GB, 34 ns a slot against 100, of which about 17 were its padding. In the applier, 2 to 3 points of the profile. In the agent, nothing. |
| The benchmark prefetches the next answer, compares in registers, and has one branch less in a draw. Every check stays. | 1.6 points, of which some have moved to its loop. |
| Those two together | 3.52 to 3.72 million at 6.6 to 6.9 µs, against 3.38 to 3.64 at 6.8 to 7.3. By the relay under TLS, 1.71 to 1.99 million at 10.1 to 10.6, against 1.72 to 1.76 at 9.6 to 10.2. |
| The client prefetches three small tables. | `find_or_make` went from 0.9 points to 0.6, and forming a batch from 3.0 to 2.7. |
| 1,024 updates or more ask for their locks when they are submitted. | Rust's `moves` in calls of 4,096: 554, 592, 604 and 586 thousand a second, against 435, 484, 543 and 503. |
| A cluster without a redo log says so at once. A restore had waited 200 ms for that. | `restore`: 2.3 to 2.4 million records a second, against 1.6. |
| The like records of a long update share one search for their column. | `load`: 2.0 to 2.2 million against 1.7 to 1.8. `varying`: 250 to 323 thousand against 265 to 286. The tighter prefetching is in these too. |
| A batch keeps each form's columns, and a long update's arrays are prefetched. | Not timed. The lines that it removes had about 14% of the client's time in `varying`. |
| An idle redo log sets no timers of its own. | Not timed. They were 10 to 20 of a node's 190 wake-ups a second. |

## What gained nothing

| Trial | µs a move | Without |
| --- | --- | --- |
| A poll [receives first, and then writes once](other-paths/one-write-a-poll.patch) to each node. | 7.0, 6.4, 6.6 | 6.9, 6.6, 6.9 |
| The same by the relay under TLS | 10.3, 11.1, 11.1 | 10.6, 10.1, 10.1 |
| With that, cuts at least 2 ms apart | 7.1, 6.4, 6.7 | 7.0, 6.4, 6.6 |
| With that, twice the window and twice the answers between polls | 6.7, 6.6, 6.7, at a p99 of 18 to 20 ms | the same, at 9 to 12 |
| With that, one thread applies all but very large cuts | 7.5, 7.0, 7.3 | the same |
| Huge pages for the heap | 6.8 | 6.9 |
| The agent reads each burst of 128 at once, and none ahead. | Its share rose to 10.1%. | 9.3% |

We had expected a tenth from half as many messages. It seems that what larger messages save is lost in the cache.
Two trials gave no answer. Readers that skip the lines' locks, which breaks R2 and was caught as torn records, took 6.8 to 9.1 µs beside 7.5 to 9.3. A build with fat LTO did not finish in seven minutes.

## Against 3f631199

"After" is 5cde7ae7, which lacks the early locks and the two changes that were not timed. Both series used `tools/interfaces/table.py --seconds 0.25`. Six clusters ran at once, on five or six cores each. These are all the cells whose median of three runs was below 90% in either series.

| Row | Before, % | After |
| --- | --- | --- |
| `restore`: Rust, C, Python, the command | 73, 80, 83, 75 | 104, 102, 103, 101 |
| `load` of a million: Rust, C, Python | 89, 94, 82 | 106, 108, 113 |
| **`varying`, 16,384: Rust, C, Python** | 82, 96, 83 | **86, 94, 85** |
| In Python: `read` of one, by threads with one client, by asyncio, and `all_reduce` of one | 87, 87, 109, 112 | 109, 119, 87, 84 |
| `snapshot` of 100,000 in Rust, and in C `transact` of 1,000 and `all_reduce` of 10,000 | 88, 88, 89 | 110, 113, 115 |
| The command: `read` of one, `range` of 16, and `update` of 10,000 | 109, 111, 92 | 85, 85, 88 |

The last three lines are low in only one series, and runs often differ by a fifth. Most other cells were at 100 to 160%.

- **One Python worker's `moves` in calls of 4,096** was at 117%, where 200 are wanted. In Rust the client's own CPU is two thirds of that time, and a fifth of it is the kernel's copy of the responses.
- **A lone move** took 0.72 to 0.84 ms against 1.07 to 1.21 in the first series, and 0.88 to 1.01 against 0.98 to 1.02 in the third. By the relay under TLS it was 1.45 to 1.61 against 1.79 to 1.85. No hand-over was taken out.
- **Five idle nodes** with a redo log took 74, 69 and 81 ms a second, against 73, 67 and 71. They wake a fifth less often, but each turn runs more code from a cold cache.
- **`moves`** made 3.62 and 3.77 million against 2.85 and 3.33 in the first series. In the third it made 1.9 to 3.4 million against 2.8 to 3.1. We put that down to the host, but have not shown it.

## What is left

Half the cost needs fewer misses and fewer instructions everywhere, and no one change gives more than a few percent. The largest that remain are a lock that lies in its own line, and a build that is guided by a profile.
