# Tables that grow

A table's count of records was fixed. To add vertices, a lab had to stop its workers, export, create and load, with room for both tables.

The obstacle was that a record's offset was `shard * shard_bytes + row * slot_bytes`, so it depended on the count. Offsets are in every inbox, log, image, lock, loss and handle.

## Options

| | Why not |
| --- | --- |
| Lay the table out anew in one cut. | Every offset changes, in logs that trailing members have yet to replay too. It copies the table, and needs the memory twice. |
| Put rows first and shards second. | A node holds only some shards, so it would pay for pages of the others'. |
| Reserve a fixed stride for each shard. | It limits growth to a factor chosen beforehand, and widens every entry. Every table would take that many times the addresses. |
| **Extents that double.** | Chosen. The others were only reasoned about. |

The first extent is the old layout. Extent *k* has 2^*k* times its rows and bytes, so a record's place follows from the count at creation alone, and an old handle needs no news to find a new record.
Only the check of range moved, from the handle to the client's description. A region gains a mapping for each extent, so nothing is remapped under the agent.

## What followed

- A shard's offsets still rise with its rows, so copies, losses and rescues keep their order. A scan's did not: it now compares shards before offsets.
- A copy that has passed a table needs nothing. The new rows are zeros, and the log has every change to them.
- A member that trails learns of growth with the log, as it does of new tables. A salvage from such members alone can make a table smaller again. All its records are lost then, so its memory is made anew.
- A loss is a tail of its shard, and would take in new records. So growth is refused beside one. It was a wrong guess that a map forgets idle losses when a table is dropped: it does so only as it changes. A growth that waits for that now asks for a map.
- New records read as zeros at earlier snapshots. Refusing them would need the cut of every growth.
- C programs size an export's buffer by their handle, so `farline_export` refuses a handle that is out of date. Rust, Python and the command export the whole.

## What it costs

CPU-µs for each of `moves`, with five nodes and two workers on four cores of a crowded machine. They are medians of 6 or 8 runs in shuffled order, which spread by a tenth either way.

| | Before | Never grown | Doubled |
| --- | --: | --: | --: |
| 10 million records | 9.8 | 9.6 | 11.2 |
| 1 million, no huge pages | 10.2 | 10.6 | 11.7 |
| The same, finding the mapping with no branch | | 10.0 | 12.1 |

A first series in a fixed order, with 2 million records, gave 9.7, 11.0 and 11.9. Its gap between the first two did not come again, and their profiles are alike.

So **a table that has doubled costs 10 to 16% more**, until a restore makes it one extent again. The profile has that in the agent and the applier. Shorter runs have fewer huge pages, 56% of the memory against 78% at 10 million records,
but the gap stays with no huge pages. The guess that it is the unpredictable branch between mappings was not borne out, and that version was left out. Extending the first mapping in place, where the addresses behind it are free, was not tried.
The client's check of range has since lost its divisions, which was not measured by itself.

From Python, growing by one record takes 3 ms, by a million 0.1 s and by eight million 1.3 s. A renaming takes 0.6 ms, and `open_or_create` of a table that exists 1.1 ms.
