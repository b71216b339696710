# Bug 334: a writer whose commit took over 0.8 s was evicted for ever

A tester (a model) found it in 0ab900c6, with no fault. A client that was 0.5 s away updated 100 records, and another updated one of those
ten times a second. The first was evicted every 2 s as `slow_with_lock`, and ended after 30 s as `Unknown` or `TimedOut`. So did a near
client with 10 Mbit/s and 130,000 changes, an `update_each` of 20,000 rows, and an update of two records on 17 machines.

**Cause.** The sequencer evicts a writer that keeps a lock from the combiner for 0.8 s. That writer joined again, found the lock free, won
it, and was evicted again. Its only way out was the rule that forwards a late update, which leaves out large updates, long backlogs
and large clusters.

**Fix.** When a session ends within its epoch, each update that had been under way for 0.8 s goes to the combiner from then on
(`client/commit/session.rs`). It then holds no lock across a slow trip. A change of map marks nothing, since it ends every session at once.

The writer is not told why it was evicted. To tell it would have changed the metadata, and an eviction for silence leaves the same suspicion.

**Tests.** The stories in `cluster/outpaced_writers.rs`. Without the fix, they take 32 to 37 s.

| The tester's script, on three full cores | Each of four calls |
|---|--:|
| 100 records, 0.5 s away | 2.6 to 3.8 s |
| Two records, on 17 machines | 2.6 to 3.5 s |
| 130,000 changes at 10 Mbit/s | 4.2 to 5.1 s |
| 20,000 rows | 5.2 to 6.0 s |

**Cost.** Each such call still loses one session first. A writer that is evicted for another reason, with old updates under way, sends
those through the combiner too.
