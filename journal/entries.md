# A pattern of edits, named once

## The problem

A move's three entries took 98 bytes, and each goes to three machines. An entry named its table, shard and length, and each edit its span, kind and length.
Only 32 of those bytes were operands. Three appliers then parsed and checked all that, edit by edit.

We took the applier's time for misses in the cache. `perf annotate` said otherwise: about half of `Lane::step` was the parsing of edits, and an eighth was prefetching.

## The options

The bytes are arithmetic, for one copy of a move among two billion records. Only the chosen one was built.

| Option | Bytes | Why or why not |
|---|--:|---|
| The old entries, with fast paths for whole words | 98 | An earlier prototype gained about 0.3 µs, and no bytes. |
| The update's form travels, and each holder gets whole updates | about 130 | Each of nine holders would get all ten operands, and nothing could be summed. |
| A byte in each entry names its pattern | 47 | It keeps the batch's order, which no one needs. Each entry's place would depend on the one before, in every lane. |
| Operands of varying length | about 46 | A branch or a table for each operand, to save bytes only where a column has outliers. |
| **Groups of entries of one length** | 44 | Chosen. A group costs 8 bytes, and 3 for each edit. |

The encoder finds the groups itself, by a hash of each record's spans. Taking them from the updates' forms would spare that, but summing makes patterns that no form has,
and the combiner has no forms. So the calls by which a writer gathers changes stayed as they were.

The log keeps a pattern with each run of operands, so its entries stand alone as before, and `wire/edits.rs` decodes both.
The applier works out a record's shard from its offset, by one division.

## What each change gave

These are `moves` on 5 nodes with 4 workers, all on four cores of a crowded AMD EPYC virtual machine. The whole cost of a move varied from 5.3 to 6.4 µs for one build, which hides any of these.
So the table has `perf`'s samples in each part, for 100 samples in all the code that was not changed. One of those is about 0.045 µs a move.

| Build | Runs | Applier | Gathering and encoding | The agent's WRITEs | Bytes a move |
|---|--:|--:|--:|--:|--:|
| `47490b07` | 1 | 26.6 | 2.9 | 1.5 | 1,371 |
| Groups, and patterns checked once in a cut | 2 | 23.1, 23.3 | 4.5, 4.8 | 0.8 | 1,243 |
| Sizes worked out once for a table, the log in a pass of its own, and saving and writing inlined | 1 | 19.5 | 4.8 | 0.8 | |
| Slots of one and two lines, with lengths that the compiler knows | 1 | 17.7 | 4.9 | 0.8 | |
| The rings prefetch no locks | 1 | 16.9 | 4.3 | 0.8 | |

The last step is within the noise. Profiles that overlapped the table's loading are left out.

## What it costs

- Encoding takes a second pass, about 0.08 µs a move.
- One wide operand widens its column for the whole batch, and so in the log too. At worst an edit takes 11 bytes there, where it took 4.
- A record with a pattern of its own has a group of its own. That is no longer than its old entry.

## What failed

| Prefetching | Applier |
|---|--:|
| **Bursts of 32, each applied at once, as before** | 16.9 |
| Bursts of 128 | 17.0 |
| Bursts of 32, one burst ahead, and the ring 64 lines ahead | 18.6 |
| Bursts of 8, 16 slots ahead | 21.7 |
| One slot at a time, 16 ahead, and the ring 32 lines ahead | 42.5 |

We expected the last to win. Our reading is that a prefetch which misses the TLB holds up the next locked instruction, so only neighbouring prefetches overlap.

## What is left

Two thirds of `Lane::step` is now the one instruction that prefetches a slot. So saving only the changed words of an old version was not tried: the copy no longer shows, and readers need whole slots.

On five nodes a batch sums many of its additions. On 64 it sums fewer, so a move should lose about 150 bytes. That, and cuts of hundreds of small posts, were not measured on real machines.
A large cut is applied in steps of 8,192 records for each lane, and each step wakes the lanes' threads again. Where a wake-up costs milliseconds, longer steps are the next thing to try.
