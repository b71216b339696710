# Forms and columns

## The problem

A move cost 6.9 µs of CPU, and the profile was flat. A move is ten steps, which the client built, checked, copied and walked
one update at a time. Prototypes had saved 0.48 µs by analysing an update's shape once, and 0.35 µs by handing over 64 read sets together.
Python had no way to send updates of varying length but one call for each.

## What was chosen

- **A form** is an update less its places and operands. The engine takes only filled forms. A single update finds its form in a cache of 256 cells, and forms of over 256 steps are not kept.
- **A column** of updates has its form worked out once for the call. It is checked once, and takes the client's lock and clock once. Rows of varying length go through the cache.
- **Each row has its own completion.** One completion for a whole column was the prototype's way, and was not built for pipelined Rust or C.
  A column would wait for its slowest row, and about 5% of moves meet a held lock. A new kind of `Completion` would also break every program that matches on the two kinds.
  The price is that each row still has a token and a queue entry. The blocking calls and Python's `result` gather the rows above the engine.

## What it gave

All figures are from four cores of a machine whose load average was over 100, with five local nodes. So small differences show nothing.

**`moves`: no gain was shown.** These are CPU-µs a move, with 1 M records, 2 workers and runs of 2 s, in six alternating rounds.

| Build | Runs | Median |
|---|---|--:|
| b1e808a7 | 5.95, 7.13, 6.13, 6.94, 7.07, 6.45 | 6.7 |
| Forms in the writer, just before columns | 5.75, 7.23, 7.68, 7.52, 8.85, 6.91 | 7.4 |
| Columns, with the new locks and reads too | 6.40, 7.90, 7.07, 8.59, 7.71, 7.23 | 7.5 |
| The same with `--unreserved`, last three rounds | 10.71, 9.09, 7.26 | 9.1 |

The third build cost more than b1e808a7 in every round. Columns were not measured by themselves, so this does not say what they save or what the
other changes cost. To find out, compare 183fed5f with its third ancestor on a quiet machine. The worker has not been profiled since, and the benchmark's own 0.6 µs is as it was.

**`farline load`: 1.9 times the rate, where the aim was 3.** Four million records of 96 bytes took 7.0, 6.0 and 6.1 s with b1e808a7, and then 3.3, 3.1 and 3.3 s.
Earlier, on a calmer machine, b1e808a7 had taken 4.0 to 6.1 s, so the ratio is uncertain. Three changes were measured only together: the load's updates share one form,
neighbouring NumPy columns are copied as one, and up to four clients each load a share of a piece. The command's own CPU time fell only from 4.0 to 3.3 s, so most of the gain is
from the threads. A record is still twelve edits, which the writer gathers and encodes and three appliers parse. An edit for a run of words is the next thing to try.

## Every interface

`python tools/interfaces/table.py --seconds 0.4` printed this. Each cell is the median of three turns. The command's times include starting and connecting.
The script takes the place of the benchmark that [python.md](python.md) describes.

Items a second, and in brackets for each second of the worker's own CPU.

| Feature, and items in a call | Rust | C | Python | Command |
|---|--:|--:|--:|--:|
| `read`, records: 1 | 7,460 (13,300) | 7,420 (14,200) | 3,810 (7,610) | 99 (142) |
| `read`, records: 1, 8 threads, own client |  |  | 5,930 (3,790) |  |
| `read`, records: 1, 8 threads, shared client |  |  | 5,320 (3,710) |  |
| `read`, records: 100,000 | 10,900,000 (18,200,000) | 11,200,000 (19,200,000) | 9,520,000 (15,400,000) | 483,000 (507,000) |
| `read`, records: 100,000, 8 threads, own client |  |  | 23,400,000 (13,600,000) |  |
| `read`, records: 100,000, 8 threads, shared client |  |  | 10,000,000 (10,800,000) |  |
| `read_each`, sets of 7: 16 | 90,200 (165,000) | 98,100 (163,000) | 61,300 (102,000) |  |
| `read_each`, sets of 7: 4,096 | 1,290,000 (1,960,000) | 1,130,000 (1,750,000) | 589,000 (732,000) |  |
| `snapshot`, records: 1 | 1,360 (14,100) | 1,300 (9,760) | 1,120 (4,890) |  |
| `snapshot`, records: 100,000 | 8,300,000 (15,300,000) | 8,170,000 (13,400,000) | 6,220,000 (9,980,000) |  |
| `update`, changes: 1 | 1,260 (3,220) | 1,190 (3,160) | 1,080 (2,400) | 83 (129) |
| `update`, changes: 10,000 | 1,890,000 (5,880,000) | 1,840,000 (5,550,000) | 1,670,000 (3,970,000) | 275,000 (472,000) |
| `update_each`, updates: 16 | 14,800 (31,900) | 15,400 (32,000) | 12,200 (24,300) |  |
| `update_each`, updates: 16,384 | 768,000 (1,420,000) | 736,000 (1,490,000) | 720,000 (1,400,000) |  |
| `varying`, updates of 2 to 16 records: 16 | 10,900 (30,700) | 12,500 (29,700) | 10,400 (22,800) |  |
| `varying`, updates of 2 to 16 records: 16,384 | 266,000 (492,000) | 253,000 (469,000) | 260,000 (461,000) |  |
| `moves`, moves: 256 | 141,000 (373,000) | 139,000 (344,000) | 127,000 (278,000) |  |
| `moves`, moves: 4,096 | 390,000 (864,000) | 367,000 (780,000) | 297,000 (616,000) |  |
| `transact`, records: 1 | 1,060 (2,940) | 1,080 (2,640) | 777 (1,890) |  |
| `transact`, records: 1,000 | 329,000 (830,000) | 377,000 (807,000) | 272,000 (658,000) |  |
| `load`, records: 1 | 1,230 (3,290) | 1,450 (3,290) | 1,050 (2,780) | 50 (95) |
| `load`, records: 1,000,000 | 922,000 (1,530,000) | 900,000 (1,520,000) | 947,000 (1,580,000) | 1,320,000 (1,220,000) |
| `load`, records: 1,000,000, csv |  |  |  | 704,000 (539,000) |
| `load`, records: 1,000,000, parquet |  |  |  | 1,090,000 (880,000) |
| `export`, records: 1,000,000 | 9,050,000 (12,500,000) | 9,670,000 (14,200,000) | 8,910,000 (12,100,000) | 4,590,000 (6,350,000) |
| `export`, records: 1,000,000, csv |  |  |  | 1,400,000 (1,540,000) |
| `export`, records: 1,000,000, parquet |  |  |  | 1,960,000 (2,290,000) |

- Python's updates of varying length run at 260,000 a second. With a call for each they had run at 2,600, and the aim was 100,000.
- For each second of CPU, Python's large calls reach 71% to 103% of Rust's rate, but for three: `read_each` has 37%, a read at a snapshot 65%, and one large update 68%.
  `read_each` copies its records twice, which is the first thing to look at.
- Eight Python threads with a client each read large sets 2.5 times as fast as one. Those that share a client still take turns, and gain nothing on large sets.

## A load's clients, kept busy

`farline load` used little over half of four cores. Its clients waited for each other after every 8 MiB, and four updates in flight did not cover a commit.
These are seconds for a million records of 96 bytes from NumPy, with five nodes on the same four cores of a crowded machine. They are medians of 5 or 7 alternating runs, in which b1e808a7 took 2.15 to 2.26.

| Change, on top of those above | Before | After |
| --- | --: | --: |
| A thread and a queue for each client, and no copy of rows that are laid out as records | 1.14 | 1.01 |
| Eight updates in flight | 1.01 | 0.89 |
| Prefetching the holds of a large update, and making an edit where it is stored | 0.85 | 0.82 |

In all that is 2.6 times the rate of b1e808a7. A later series gave 2.1 times, and 2.8 times for five million records. The aim was three.
Sixteen in flight gave another 8%, and was left out because it lengthens everybody's cuts. Sorting the rows by shard gave nothing. Smaller updates, and pieces of 2 or 32 MiB, were slower.
The rest of the profile is flat: a record is twelve steps in the client, and twelve edits on each of three nodes. An edit that sets a run of words is what is left to try.
