# Keyed tables

## The problem

A trial wrote its own index for 64-bit ids and names in 98 lines. It could not grow, its first version stored 18 of 6,364
keys twice, and after six turnovers a miss read 185 slots instead of 9. The task was to build it once, on the public client.
docs/design/keyed-tables.md has the format that was chosen.

## The index

Only the last of these was built. The others were judged on paper.

| Option | Why not, or why |
| --- | --- |
| Linear probing, as in the trial | A key's presence depends on many slots, deletions leave tombstones, and growth moves everything. |
| Linear hashing with chains through the keys | It has the smallest reads, but a search is several dependent reads that must be validated, and the split pointer is one record that all writers test. |
| Extendible hashing with a directory | The directory must be read or cached, and doubled. |
| Extendible hashing with no directory | A bucket's number is the low bits of its hashes, and a table can grow in place, with zeros. One record answers for a key, so one condition makes a change safe, and a split is part of the insertion's own update. |

Its price is that the index is as large as its deepest bucket needs. With 29 entries in five lines, a bucket in ten million
overflows at a mean of 9.5 keys, so a key costs up to 68 bytes. With 23 entries it would be 82, and with 60 it would be 46
at twice the bytes for each search. An entry has 24 bits of the hash and not the key, so that names and numbers share one
format. A hit therefore takes a second read, and a split reads its bucket's keys.

The keys are in a table of their own, and not behind the user's fields, because a load of whole records would overwrite them.

## Ids

An update cannot use what it fetches, so ids are fetched first. Owning them would need leases, and a fork would give one
lease to two processes. Instead the insertion requires that its id is unused. That record is locked anyway. Spare ids are
then only a hint, and anybody may take those of a dead worker: whoever fetches new ids looks at older ones at a half, a
quarter and so on of their numbers. The first version looked only at the half, so an id was lost for good if its finder
died too, and the ids of a first large call were never looked at.

## No reuse, and no compact

A kept id must never reach another key's record, even by an addition to a counter, which no condition guards. An id is only
a place in a table, so it has no room for a generation. The plan was a `compact` that copies the live records and drops the
old table. It was not built, because it would lose acknowledged updates: only a drop stops a writer that has a plain id, and
a dropped table cannot be read, so all that lands between the last copy and the drop is gone without an error. It needs a
table that can be made read-only, as adding a field does. Until then the memory of deleted keys comes back only by an export
and a load.

## Adding a field

It was not built, since no safe form of it can be written on the public client. Both designs were judged on paper.

- **In place, if the slot has room.** The schema is in the nodes' metadata, so this needs a new event. A record's size is also
  part of its `Place`, by which writers and the combiner tell records apart and stewards check them, so an old and a new handle
  would name one slot as two records. And `set_record` through an old handle writes the padding, where the new field may lie.
- **By a copy.** One new event would freeze a table: it evicts the writers as a drop does, and from then on they, the stewards
  and the combiner refuse its updates. The copy then takes the name by `Install`, as the restore of one table does, and old
  handles get `NoSuchTable`. A copier that dies leaves the old table whole but frozen, so there must be a thaw, and the redo log
  must keep the state. This serves records of any size, and gives `compact` too, so it is the one to build, model first.

## Creation

Four tables cannot be created in one step. Parts with fixed names were rejected, since a creator or a dropper that wakes
late would touch its successor's. The seed is in the name of the head's first field, so it exists from the same moment as
the head, and it names the parts. Restoring the head alone brought back no record, and under another name would have shared
the live ones, so `restore --table` refuses the pieces.

## Speed

`tools/keyed/measure.py`, from Python, in calls of 16,384. Three nodes and the client shared three cores of a machine with a
load of 30 to 50, in the dev profile, so runs differ by a third. Redis 7 had one copy, the same cores and hiredis. It
inserts by a Lua script and finds by HMGET. Figures are thousands of keys a second.

| | Fill | Insert | Find | Miss | Delete |
| --- | --: | --: | --: | --: | --: |
| An update for each bucket, 1 million numbers | 111 | 114 | 1,564 | 2,118 | 183 |
| Up to 64 buckets in an update, 1 million numbers | 199 | 241 | 2,130 | 2,421 | 296 |
| The same, 16 million numbers | 186 | 170 | 1,848 | 2,098 | 304 |
| The same, 1 million names of 25 bytes | 205 | 244 | 2,246 | 2,890 | 428 |
| Redis, 1 million numbers, two runs | 211, 246 | 165, 174 | 553, 715 | 507, 682 | 559, 753 |
| Redis, 1 million names | 370 | 280 | 1,231 | 1,117 | 1,045 |

The aim was twice Redis. Finding numbers meets it, finding names nearly does, and inserting misses it. An insertion locks
and writes three records on three copies. That took 2.5 µs of CPU in the client and 0.8 to 1 µs in each node, so three cores
cannot do much over 550,000 a second even with perfect overlap. Sharing updates took the client from 5.8 µs to 2.5. It is
halved or more when updates are refused, since a change to one bucket refuses all that share its update.

One key alone takes 0.1 ms to miss, 0.2 to find, 0.9 to delete and 1.5 to insert, which is two updates. Redis takes 0.1 to
0.2 for each. The slowest call on the way to 16 million took 2.5 s. 100 million keys were not tried, for lack of memory, nor
were Rust and C timed by themselves.

### In a release build, on a quiet machine

The same program ran on four cores beside Redis 8, with a million keys. The second row notes a bucket's vacant and matching
entries as two masks when it is first read, and no longer allocates a list for each bucket. The first two rows were run in turn.

| | Fill | Insert | Find | Miss | Delete |
| --- | --: | --: | --: | --: | --: |
| Before, three runs | 266 to 275 | 256 to 307 | 2,146 to 2,980 | 2,323 to 3,073 | 424 to 485 |
| With masks, three runs | 254 to 300 | 286 to 318 | 2,163 to 3,119 | 2,714 to 3,677 | 451 to 495 |
| Redis, six runs | 272 to 285 | 199 to 228 | 653 to 711 | 678 to 761 | 718 to 758 |
| With masks, names, one run | 236 | 245 | 1,752 | 2,450 | 449 |
| Redis, names, one run | 292 | 243 | 873 | 912 | 1,026 |

Finding numbers is 3.2 to 4.6 times as fast as in Redis, and inserting only 1.3 to 1.6 times. The masks' gain in time is within
the noise. On a loaded machine, in three pairs of runs, they took the client's CPU for an insertion from 4.2 µs to between 3.2
and 3.6, though the nodes' figures moved by a tenth or two as well. The client's profile is flat, and a call waits for the nodes between its
steps. Rows of one form, and planning one part of a batch while another commits, were not tried.

A run with 100 million keys was ended after 500 s, and no output came back, so it may have been slow or stuck.
Its cores waited 300 s for their host, which the small runs never did. So the cost of a key at that size is still unknown.

`tools/keyed/measure.c` gave these means in µs, in one run on the loaded machine. C only wraps Rust, which was not timed by itself.

| Keys in a call | Miss | Insert | Find | Keys | Count | Delete |
| --- | --: | --: | --: | --: | --: | --: |
| 1 | 114 | 1,268 | 231 | 102 | 123 | 778 |
| 16,384 | 11,112 | 89,045 | 14,532 | 1,528 | 121 | 57,926 |

## Checks

`crates/cli/tests/keyed/format-1` keeps a checkpoint with six tables, one for each way in which the hash treats a length. They
have deleted keys, renamed heads and twelve split buckets.

`crates/cli/tests/keyed/faults.rs` judges the history of eight workers. With the condition on a bucket's heading weakened
to one that always holds, it fails at once: 50,629 keys were present of 40,000 possible.

## A run's communities

`louvain --into` loads a run's `--out` into a field of a keyed table. It only saves the user a `load`, so no gain was measured.
