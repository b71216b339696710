# One record's log entry, or one cut, could outgrow a frame

The review of 25be620 had both as leads, from reading. Neither was covered by the fixes since, and each has now been reproduced.

## The log entry

**How it showed.** A member trailed while 25 writers each sent one update of 131,072 additions to the same record of 512 counters, and all went into one cut. That record's entry in the log
had 36 MB. No response with it fitted in a frame of 32 MiB, so the member never got past that cut. The same would stop a new replica, or a member that has to take over.

**Cause.** The log was sent in whole chunks, and a chunk never divides an entry. The bound on the writers' load does not help: three members take 288 MiB, which is 99 MiB of edits.

**Fix.** A chunk of over 1 MiB is sent in parts. The cursor says how many of its bytes the follower has, and the follower replays it only when it is whole
(`node/recovery/log.rs`, `follower.rs`). So an entry is still applied all at once, and a slot's stamp still tells whether it has had it.
A sibling: the entry's length had 32 bits, and the loads of some 45 members together could have overrun that, which would have ended all three holders. It now has 48. That was found by reading, and no test makes 4 GiB of edits.

**Not taken.** Summing the edits of several batches would change how floating-point counters round. Limiting every cut to 32 MiB would slow large loads for the sake of one odd record.

## The cut

**How it showed.** 256 orders to end a restore, each with 600 long names, went into one cut of 40 MB, which no link carries. The command never sends those: it takes a client that sends raw orders
to a cluster that has never begun a restore.

**Cause.** An order that brings a schema was the last of its cut, but one that brings names was not. And one order could name the same table any number of times.

**Fix.** Either kind is now the last of its cut, and a table can be given only one name (`node/sequencer/draft.rs`, `tables.rs`). A cut then has at most:

| Part | Bound | Size |
|---|---|---|
| One order with schemas or names | All schemas together, or 1,024 names | under 5 MiB |
| Outcomes | Eight batches of the combiner, of 32,768 updates | under 3 MiB |
| Advances, evictions, joins, drops and small orders | 2,048 writers, 1,024 tables and 256 orders | under 1 MiB |

A cut never shares a message with the metadata, which has a bound of its own.

## Tests and cost

The two stories of `crates/protocol/tests/stories/cluster/within_a_frame.rs` failed before. The protocol's version has gone up. A follower keeps a long chunk in memory until all of it has come, which the log's budget does not count.
