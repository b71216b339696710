# Measuring one large call at a time

**The problem.** `farline bench` kept a window full, so a late row held up only itself. Most programs read for many moves
in one call, and make them in another. Each call then waits for its last row, and no figure showed what that costs.

**The options.**

| | For | Against |
| --- | --- | --- |
| Submit the rows as before, and hold their answers back until all are in | The checks' own operations go on at their full rate. | It measures other calls than those that programs make. |
| **Call `read_each` and `update_each`** | It is what programs do. | The checks' operations start only between calls, and their answers lie untaken until a call is over. |
| The same, with the checks on a second client and thread | The checks are as frequent as before. | It doubles the writers, which changes the load. |

A visit that finds nothing to move waits for the next call of reads, or else the two kinds of call would overlap. A call's
timeout is cut to the end of the run, because a worker that is still blocked then is killed, and its wait would go uncounted.
No lock is reserved, since a program that is written in this way reserves none.

**What a call costs on one machine.** These are `moves` on 2 million records, with five nodes and two workers on four crowded
cores, in three turns. No run had a wrong answer.

| | Thousand moves a second | CPU-µs a move | p99 ms |
| --- | --- | --- | --- |
| `--window 4096` | 270, 269, 267 | 13.4, 13.1, 13.4 | 27, 34, 29 |
| `--window 4096 --unreserved` | 309, 273, 270 | 11.7, 13.0, 12.5 | 26, 29, 32 |
| `--call 4096` | 273, 211, 269 | 9.8, 12.0, 10.0 | 31, 37, 28 |

Where cores are what is short, calls lose little: they leave a core idle, but make larger messages. What they cost among
many machines, where a call waits for the slowest, does not show here.
