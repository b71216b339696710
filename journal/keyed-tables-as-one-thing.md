# A keyed table is one thing to the cluster

## The problem

A keyed table was four ordinary tables, written on the public client alone, and only their names held them together. Testers found
seven bugs in that (441, 443, 445, 446, 453, 454 and 456). Each had one of two causes. Either a change to the four took several steps, with
a fault or another worker between two of them, or some code took one of the four for a table of its own.

## The options

**The marks that groups have, and a drop on a condition.** This was the first plan. It was dropped on paper, for three reasons.

- A group's mark is a hash of the table's name, and a keyed table can be renamed.
- The schedule of checkpoints takes a table with that mark for scratch, and keeps no checkpoint for its sake.
- The sequencer knows no records, so it cannot test `ready`. The creator would first have had to doom the head by an update.
  That closes bug 441, but leaves half-made tables, and errors that come after a change.

**A guard in each client call.** Every call would first list the tables. That costs a round trip, rests on a list that may be old,
and must be written for each of the commands and bindings.

**The sequencer knows the four for one.** This was chosen. `model/keyed.rs` is the one rule, which the sequencer, the checkpoints
and the clients share. A creation and a growth are one order each, admitted whole or not at all. An ordinary drop, rename or growth
is widened to the whole table or refused, in the cut that carries it out. Nothing is left to finish or to clear up, so that code
has gone. The price is that the protocol crate knows the names and marks of a keyed table, though nothing of its index.

## Tables without marks

acc21263's tables have random nonces, and a damaged copy must have new ones. A migration would need an order that changes a nonce,
by which checkpoints know a table. So these are known by the head's seed at the ends of their names, and the oldest such table
counts. The seed is 64 random bits, so no table from before the creation has it, and a later imitation is younger.

`ready` could not simply be ignored, as was first meant. A head that a restore has brought back as zeros, and that an operator has
renamed, would then open with a count of 0 and all its keys. So a head without a mark still needs `ready`, and is replaced only if
its table has no key.

## What is left

A program's handle on the records stands for the whole table, as C and Python have always had it. One from `tables()` cannot be told
from that, so its drop takes the whole table too. The parts' names now follow a rename, so they no longer look like leftovers, but
those of a table that acc21263 has renamed do until its next rename. No command drops a part by its name.

A program can still write to the head, the keys or the index, since insertions are ordinary updates.

## The cost

`tools/keyed/measure.py` with a million keys, on three cores of a busy machine, with both sides in the dev profile. These are
thousands of keys a second: the median of seven alternating runs, and their range.

| Call | acc21263 | Now |
| --- | --: | --: |
| Filling | 217 (198 to 336) | 230 (186 to 258) |
| Insertion of 16,384 | 225 (186 to 355) | 239 (187 to 255) |
| Lookup of 16,384 | 1,866 (1,419 to 3,252) | 2,023 (1,688 to 2,260) |
| Miss of 16,384 | 2,283 (1,796 to 3,925) | 2,677 (1,995 to 3,217) |
| Insertion of one | 0.59 (0.29 to 0.90) | 0.60 (0.47 to 0.80) |
| Lookup of one | 4.9 (4.2 to 5.7) | 5.8 (3.9 to 7.3) |

No median is lower, but the noise is well over a tenth. The lookup's code has not changed, and an insertion makes the same round trips.
A growth takes two, where it took four or five.
