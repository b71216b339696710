# Updates in columns

## The problem

A move cost the store 7.2 CPU-µs, and a prototype of the same data path 1.6. The aim was half of the store's cost. After [the reads](reads-in-columns.md), the widest gaps were in the writer, where every update was an object
that passed through four queues and two tables, and in the applier.

**The aim was missed.** On a quiet machine of 32 cores, five nodes took 7.0 µs a move with these changes and 7.9 before them, and made 3.2 to 3.6 million moves a second where 6 were wanted.

## What was built

| Change | What it replaced |
| --- | --- |
| Updates of one form, with the same deadline and history, are the rows of one *column* (`client/commit/column.rs`). The queues pass its box on. Single updates gather in such a column, so there is one path. | An object for each update, with its own copy of its state. |
| A row is parted from its column only if it fares differently: its lock is late or taken, or its deadline passes. | |
| While all of a batch's entries commute, each goes straight into a column of entries with one pattern (`wire/inbox/commuting.rs`). A table of 4,096 recent entries sums a popular counter's additions. | A search by record for every change, and then a sort by pattern. That remains for a batch in which order matters. |
| The applier's plan keeps a record's first run of edits in the record's own entry, and prefetches its operands with its slot. | A list of runs, which was one more miss in the cache for each record. |
| The node's own thread is one of the applier's pool, and takes over a lane whose thread is slow to wake. | It waited for that thread. |
| Members plan a cut while it is being stored only if cuts are large. | A second message to every member for each cut, which [gains a lone update nothing](planning-ahead.md). |

These landed together, beside the locks of two words and the overlapping cuts. **We have no figure for any of them by itself.**

This is 3f631199 against 5096d02b, in turn, on 32 cores and with no redo log. Each cell has three runs of 2 to 4 s. **The host took up to a quarter of the time that they wanted**, and one build's rate differed by half,
so little but the bytes can be trusted. No run had a violation.

| | 3f631199 | 5096d02b |
| --- | --- | --- |
| `moves`, M a second | 1.75, 1.24, 2.30 | 3.19, 1.67, 1.55 |
| Its CPU-µs a move | 10.4, 12.0, 8.9 | 7.5, 10.0, 10.6 |
| Its p99, ms | 29, 32, 22 | 11, 24, 27 |
| By the relay under TLS, CPU-µs a move | 14.7, 15.0, 12.4 | 10.5, 13.1, 10.5 |
| Its bytes a move | 1,018 to 1,026 | 576 to 582 |
| `bounded`, M a second | 0.34, 2.17, 1.08 | 1.74, 0.89, 1.22 |
| A lone move, median ms | 1.39, 1.08, 1.21 | 1.04, 0.98, 1.15 |
| The same by the relay under TLS | 2.02, 2.04, 1.90 | 1.67, 1.84, 1.56 |
| Twelve nodes under TLS, thousands a second | 646, 761, 572 | 571, 782, 410 |

The rows of `tools/interfaces` [were timed later](where-the-cycles-go.md#against-3f631199).

## Why it is not half

This is one profile of five nodes and three workers on four cores of a busy machine, at 6.6 µs a move.

| Where | Share |
| --- | --: |
| The kernel, for sockets and for waking threads | 32% |
| The applier: writing slots, and planning | 13% and 2% |
| The agent: fetching the slots that are read | 8% |
| The benchmark's own draws and checks | about 7% |
| The C library: copying and allocating | 6% |
| The client's largest function, which decides a batch | 3% |
| All the rest, in functions of under 2% each | about 29% |

- **The kernel's part follows from the size of a message.** A worker makes one write for about 30 moves: a round, its later trip, a batch and its releases each go to five nodes. Larger messages need a larger window, and so a longer wait.
- **Over half of the applier's time is one prefetch**, which waits for the page tables or for a line that the agent's core has. A C program with the same accesses, alone on a core and on huge pages, took 44 to 51 ns a record with
  such a loop, and 37 to 39 with the tightest, of which 30 were its other work. Sorting the records by address gained nothing, and prefetching between the writes was slower. That is at most 2% of a move, so it was not built.
- **The rest has no peak.** Each row still has a hold, a token and a completion, as the public calls require. The prototype has none of them.

## A lone update

It still wakes eleven threads in a row: two for its posts, two for the ready line, three for the storing of its cut, three for the applying, and the writer. A count of context switches found 34 for each visit, those beside each other included.
Links that a node's own thread reads would save two of the eleven, and were not built. The storing cannot share a trip with the applying, since nobody may apply a cut that can still be lost (C2).

Cuts are not paced by their cost either. At 1,000 moves a second each move has a cut to itself, and five nodes use 1.3 cores, as they did at their peak on the same four cores. The sequencer cannot tell that load from
one caller who waits for each update, so any pause that saved this time would lengthen a lone update by as much.
