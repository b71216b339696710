# Reads in columns

**The problem.** A move cost the store 7.2 CPU-µs, and a prototype of the same data path 1.6. The client had the widest gap, 2.8 against 0.3. There a read was an object of
about 250 bytes, which was moved from the call to a queue, to a round and to a completion. Each record had an entry besides, and a pass of its own to lay the entries out.

**The outcome.** Reads are now columns, and the client's CPU for sets and for narrow records has fallen by a quarter to a third. A move costs about 4% less, which is within the noise, and far from
the half that is wanted. Reading was only about an eighth of a move, and half of that is the agent waiting for memory.

All figures are from 4 cores of a 32-core virtual machine (AMD EPYC), whose other cores were building at a load of 80 to 180. The same work took two to four times as long as
on a quiet machine, and drifted by half within a minute. So only the comparisons in turn mean anything, and those under a tenth mean little.
*Old* is the same commit with these changes taken out. Every answer was checked, and no run had a violation.

## Where a read's time went

| Share of all CPU in `moves`, five nodes | Before | After |
| --- | --: | --: |
| The client: intake, rounds and unpacking | about 7% | about 5% |
| The agent's GATHER | 6% | 7% |
| The applier's `Lane::step`, for scale | 13% | 11% |

Those are single profiles, of 10 and 4 million records, and the client's share is summed from functions that the compiler has partly merged.

## The roofline

A small C program copied random slots of 128 bytes, in requests of 2,000, with 80 other instructions for each. The cells are nanoseconds for a slot of which both lines are read.

| Prefetching | 1 GB, small pages | 1 GB, huge pages | 38 MB, small pages |
| --- | --: | --: | --: |
| One slot at a time, 64 ahead | 248 | 129 | 33 |
| Bursts of 32, each read at once, as before | 75 | 49 | 31 |
| Bursts of 32, one burst ahead | 76 | 43 | 24 |
| **Bursts of 64, one burst ahead** | 71 | 40 | 26 |
| Bursts of 256, each read at once | 66 | 40 | 37 |
| The whole request first | 193 | 142 | 91 |

So the limit is the walk of two levels of page tables, and it is 40 to 70 ns for a large table. The agent was near that already. A shard of under 2 MiB has no huge page, so a
table of a million records pays the higher figure. The client needs about one pass over each record's place and one over its bytes, which would be 10 to 20 ns here.

## What each change gained

The client's CPU shows the columns alone, and the nodes' CPU for large reads shows the agent's change alone. These are the Rust rows of `tools/interfaces`: a million records,
skewed ids, five nodes. Cells are CPU-ns for each item, old and then new. They are medians of three turns, or for the small calls of two series of fifteen.

| Row | Client | Nodes | Wall |
| --- | --- | --- | --- |
| `read_each`, 4,096 sets of 7, for each set | 1,225, **814** | 1,221, 1,084 | 2,328, 1,654 |
| `fields`, 100,000 | 68, **52** | 92, 90 | 131, 124 |
| `read`, 100,000 | 110, 109 | 174, 159 | 231, 228 |
| `range`, 100,000 | 82, 94 | 90, 108 | 169, 189 |
| `snapshot`, 100,000 | 144, 152 | 230, 224 | 341, 354 |
| `export` | 137, **102** | 133, 154 | 233, 220 |
| `read`, 1 | 53,000, 48,000 | 70,000, 64,000 | 131,000, 118,000 |
| `range`, 16 | 4,060, **2,630** | 5,680, **3,340** | 10,300, 6,700 |
| `read_each`, 16 sets | 5,390, 4,550 | 7,340, 6,780 | 13,200, 12,500 |
| By the relay under TLS: `read_each`, 4,096 | 1,123, **866** | 2,358, 2,166 | 2,687, 2,790 |
| The same, `fields`, 100,000 | 73, **49** | 154, 134 | 199, 174 |
| The same, `read`, 100,000 | 132, 151 | 374, 415 | 375, 385 |

With only three turns the small calls had come out a third to a half *worse*, which shows how large the noise was. `range` of 100,000 was better in one series (130, 110) and
worse in the one above, so it wants a quiet machine. The rows of C and Python were not timed.

| Three runs each | Old | New |
| --- | --- | --- |
| `moves`, CPU-µs a move | 11.7, 13.3, 13.7 | 12.3, 11.4, 13.5 |
| The same by the relay under TLS | 16.0, 19.0, 17.1 | 15.3, 18.4, 16.1 |
| `lone`, a read's median ms (eight runs, and their range) | 0.22 (0.14 to 0.29) | 0.15 (0.12 to 0.18) |
| The same by the relay under TLS | 0.43, 0.57, 0.58 | 0.44, 0.38, 0.37 |
| `louvain`, 750,000 edges, seconds | 2.15, 2.24, 1.90 | 2.08, 1.79, 1.87 |
| `louvain`, 15 million edges | 15.5, 15.4, 14.0 | 13.4, 15.0, 12.7 |
| `leiden`, 4.5 million edges | 22.8, 20.0, 21.4 | 21.8, 19.4, 21.4 |

The modularity was the same to three places. These runs lack `Records::values`, which came afterwards. The loop that it replaces had 3.3% of a `louvain` run's CPU.

- **Columns** gave the client's gains for sets and narrow records. The rules for trouble did not change: a read that meets any is split off as a column of one, and takes the old course.
- **Records in the order asked for**, not in the order of arrival, removed the entries and their pass, and let an export or a binding copy one piece. For 100,000 whole records it gains nothing. The misses in the cache only move from the caller to the unpacking.
- **A lone read goes to members that it asks anyway.** On five nodes, a read of seven records then wakes three agents and not nearly five. That is the gain of `lone`, and of `range` of 16. A message costs as much as several hundred records.
- **Bursts that leave a burst ahead** gave the agent up to a tenth, which is within the noise of the rows.
- **Prefetching the buffer while unpacking** took that function from 1.9 to 1.75 times the kernel's copy of the same bytes, and for sets from 1.74 to 1.4, in one profile each.

## What failed

**One prefetch for each slot, 64 slots ahead.** In a bare loop over a warm table it halved the cost, 8 ns against 18, so we built it. In the agent it was far worse: the nodes'
CPU for `fields` rose from 92 to 130 ns, and 89% of the function's time was on the one prefetch. A prefetch that misses the TLB does not retire until the walk is over, so
only those within one window of instructions overlap. The bare loop had no other instructions. [The applier](entries.md) had met the same, and we had put that down to its locks.

**Taking a lone read from any witness but the sequencer**, even where the usual replica was asked anyway. It saved no message, and an existing story showed that it left the primary for nothing.

## Not tried

- Places of 8 bytes in place of 16, and checking them in the pass that makes them. That would be about 6% of a narrow read, and 1% of `louvain`.
- Huge pages for tables whose shards are under 2 MiB. By the roofline it would take two fifths off the agent's misses, but it spends memory on other nodes' shards ([bug 15](bugs/bug-15-huge-pages.md)).
- A lone read by the relay still passes that thread both ways.

## Going round slow replicas

With D2, an answer from a replica that lags is set aside until the bound on the state has stopped falling, since the bound often comes down to it. Before, only the last
requests of a first trip could be late, so a member that stalled between two trips held its round for the whole stall. Now any small request can be late where F is above 0.
Its time grows with the round's age, so no pause is needed when all three replicas have been tried.

`FARLINE_TLS=on scripts/hiccups --nodes 12 --stall-ms 300`, with two workers offered 20,000 moves a second and a window of 16,384, gave a read's p99 as 11.9 and 11.0 ms, against
9.9 and 10.6 in the calm. With a window of 1,024 it was 213 ms. Batches still waited for every member then, so the window filled, and a read's wait counts from when it was due.
