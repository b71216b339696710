# The redo log: chunks, chains and their format

A power cut lost up to 15 minutes, since only checkpoints reached a disk. The design for a redo log had every replica
write the chunks that it already makes for members that trail. Going round slow machines needs those chunks always too.
This entry is about making them cheaply and about one disk's log, which [the design page](../docs/design/redo-log.md)
describes. Nothing comes back from the log yet, so `--redo` is off and hidden.

## Shorter entries

A trial had written 260 to 370 bytes a move over all three copies, and half of that was headings of 20 bytes.

| Option | What became of it |
|---|---|
| Keep a cut's posts as they came, and plan them again at replay. | It costs nothing for each record. But replay would need the rulings and the planner, entries that only free a lock would be stored, and the inboxes' layout would become permanent. Not built. |
| One buffer for a whole cut, split by shard only when a follower asks. | It saves an allocation for each shard and cut, which the profile puts at under 0.5% of a node. Every request for the log would read all shards. Not built. |
| Name each entry's table by its distance from the last. | A move alternates between two tables, and a table that was ever pinned brings two ages at each change, so a heading could take 14 bytes. Not built. |
| A chunk remembers three tables with their pins, and numbers take seven bits to a byte. | Chosen. A heading takes four to six bytes, and a table six or more once in a chunk. |

A move now takes 165 bytes in a run without a renewal. The stories' entries went from 28 bytes to 12, so two stories that
need a certain amount of log now make more changes.

An operand is fetched as the word that ends with it, which relied on the long heading. A table's id is therefore four fixed
bytes, so that a chunk's first operand still ends at least eight bytes in.

## Who copies a base, and where to

The design had a thread scan each base amid updates, into files of its own, as a new replica copies a shard. That thread
would meet torn slots, memory that is being given back, and dropped tables, which a hung disk would keep alive. It would also
need a handshake to learn at which cut it had ended.

So the node's own thread copies 256 KiB between two cuts, into the same queue as the chunks. Each piece is then the state
after a known cut. The disk has one stream with one sync, the two threads share no memory, and the simulator runs both
sides as they ship. The price is the copy on the node's thread, about 0.2% of the nodes' time under `moves`, and that one
bad frame ends every chain that crosses it. A shared log has that price anyway.

The same ledger reads the marks that the writer has synced and those that a survey finds, so the two cannot disagree.

## What it costs

Five nodes and two workers ran `bench moves` on a million records, on three cores and one virtual disk. The machine was
shared, with a load average of 75 to 85, so rates varied by half between runs and only processor time says much. Every
run's checks passed. These are release builds, in turn, and the µs are of all five nodes for each move.

| | Thousand moves a second | µs on the nodes' own threads | µs on the writers' | Bytes written |
|---|---|---|---|---|
| Before, with no log | 154, 191, 271 | 3.56, 2.80, 2.44 | | |
| Now, with no log | 176, 246, 250 | 2.95, 2.67, 2.60 | | |
| Now, with the log | 203, 267, 219 | 4.22, 3.31, 3.49 | 0.62, 0.48, 0.43 | 311, 291, 165 |

Without the log, five calm nodes make no chunks, and are no slower. The first two runs with the log renewed their bases,
since the load had counted as log. The log cost 1.1 to 1.9 µs a move, against a target of 1. What the last changes gain (the marks that a frame brings,
the long copy kept apart, and the prefetch) has not been measured.

A profile of such a run put 0.63 µs in the writers, of which 0.07 was a second look at each frame to find its marks. A frame
now brings those with it. Most of the rest is the kernel's cost for each sync, about 1 ms on this virtual disk, for ten syncs of the
log and ten of the label a second on each node. That share falls as the rate rises.

Copying each pattern and its operands by a fixed 32 bytes was meant to spare two calls for each entry, and gained nothing:
the compiler made one call of the short and the long copy again. Making chunks then took 6% of the nodes' time. A third
of that was the first store into each shard's buffer, since a node has 77 of those, and they leave the cache between two
cuts. The long copy is now kept apart, and the buffers are prefetched.

## Faults that the tests found

- A renewal copies only as fast as the log grows, so in an idle cluster it rests half way. A new replica's first base
  waited behind it for ever. A renewal now rests only while every shard has a base.
- With no least size for a renewal and no tables, every base was always due, and the node never left the loop.
- One flipped bit in a file's first line passed for a later format, so the file was never deleted. A heading that has this
  format's checksum now shows that to be damage.
- The simulator found that a read which failed once had the writer delete chains on which `durable` rested.

## Each rule, taken out

Twenty-three clauses were taken out of the code in turn, and the stories were run without each. Six went unnoticed at first:
a gap after a replica is copied again, a salvage, the pace of a renewal, a parcel behind a failed write, a chunk that a
follower is sent twice, and ending the chains when a node gives up its tables. The first five now have stories. The last has
none, since a node that comes back has a gap in its cuts, which ends the chains too. It matters only if a salvage gives the
same numbers to other cuts.

On real processes, nine nodes ran `moves` for 110 s at 104,000 a second. Eight times, two were killed and started again on
their disks. Each time, `verify --disks` then found all 256 shards on three disks, with every record and stamp as in memory.
No disk took more than 98 MB, though bases were renewed only after 64 MiB, and `durable` was 0.2 to 0.4 s behind.

## What a tester found

A tester (a model) wrote its own reader of format 1, and recorded a ledger on five and nine real nodes through kills, pauses, changes of tables and restores, each ending in `kill -9` of all. No record was lost or wrong, and
a full, frozen, removed or damaged disk stopped no update. It cut no power, so `fsync` is untested. These finds have been [mended](stopping-with-a-log.md) since:

| Find | How to see it | Cause |
| --- | --- | --- |
| `drain` returns too early. | Drain one of five, and kill all at once: no pair of the four disks has a whole cut (4 of 4; fine 2 s later). With another disk full it lasts, while `status` says that every change is durable. | Drains do not wait for a receipt, and `Receipts::lead` lifts `durable` to `closed` though its claim is no longer covered. |
| `durable` rises with 77 shards on two disks. | Truncate the file that a node is adding to (2 of 2). | A sync checks the file's links, but not its length. |
| `durable` never comes back. | Load 10 MB of tables again and again on disks of 170 MB, and then rest for 80 s (3 of 3). | Not proved. The stuck cut's chain is probably kept, so no room comes free for new bases. |
| `verify --disks` reports damage that is not there. | Run it under a load that renews bases (5 of 9). | Files are deleted between its survey and its replay. |
| Disks need more than the page said. | 10 MB of tables took 230 MB under repeated loads, and 830 MB while `durable` was stuck. | P8 keeps a minute of log. The page now says so. |

The builder also left these: a salvage begins no history yet (P14), `farline start` cannot unset `--redo`, and no test fails if a node that gives up its tables keeps its chains.
