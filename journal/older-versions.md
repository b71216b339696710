# Older versions: two rings and a horizon

## The problem

A read returns the state of one closed cut. A slot that is stamped later has to be followed back to an
older version, and the first design kept those in one ring on every replica, with the ring position
written into every line of an entry so that an overwritten one is noticed.

Arithmetic, before any code, showed that one ring cannot serve both kinds of reader:

- At 3 M moves a second on five nodes, a primary replaces about 1.5 M slots a second, or 190 MB. A ring
  of 512 MiB is gone in under 3 s, and an export that writes to a disk takes longer.
- A hot total changes in every cut, and there are 500 to 2,000 cuts a second. A read that is half a
  second old would follow several hundred links, one round trip each.

## Options

| option | why not, or why |
| --- | --- |
| One larger ring, with skip links | Fixes the hops, but the lifetime is still traffic divided by size. |
| Stop overwriting while a reader needs the ring | A paused reader would stop every writer. |
| Read everything, then fetch what changed until it converges | Converges only if the reader is faster than all writers together. |
| A shadow copy of the table for each long reader | One hop, but a third more memory for each reader. Impossible at 2,000 M records. |
| **A second ring for *kept* states** | Chosen. |

None of the losers was built: each fails on arithmetic, not on a measurement that could have gone either way.

A long reader asks the sequencer to keep a state. From then on the first version of each record that is
replaced also goes in the kept ring, and the slot's link word has half for each ring. So the kept ring takes
a record once for each kept state, however hot it is, and the way back is one hop for each later kept state.
A table whose primaries fit in the ring can be exported at any leisure.

There is nothing to release. Once every record has been replaced, a kept state costs nothing more, so a
reader that dies leaves nothing behind and the nodes track no leases.

## The horizon

Halving the link word left no room for a position that never repeats. It turned out not to be needed. A
reader of state *s* follows a link only from a version stamped after *s*, so every entry that it wants was
written after *s*. One word for each ring says up to which cut entries have been overwritten, and the reader
fetches it behind a fence after the entries. An entry is then a plain copy of a slot.

The price: a snapshot ends when the ring has lapped since it was taken, even if the entries that it needs
happen to survive.

## Only primaries keep them

Reads go to primaries, so the other two replicas skip two thirds of the copying. After a change of map the
horizons move up to the last cut, and an older snapshot that meets a changed record is "too old". A plain
read starts again by itself. An export that spans a failover fails, clearly.

## Mistakes

- "Keep every table" at first covered tables created afterwards, whose kept links point nowhere. It now
  names the tables that existed.
- A snapshot could be read under an older map than the one it was taken in, where its cut number may mean
  another state. The simulator found that.
- A snapshot from another cluster was believed. A review found that.
