# Large updates unseated a healthy sequencer

Found by a tester who looked for the limits of scaling.

**How it showed.** Sixteen writers kept sending updates of 131,000 records, of which they shared one. The map changed four or five times, updates took up to 17 s, and an update of another table waited for up to 3 s.

**Cause.** One missed lock sends the whole update to the combiner, which took on all of them at once. It then had two million locks to look after, on the thread that makes cuts. It looked each record of an update up three times. Its locks also lingered and were freed 16,384 to a batch, so a writer's next update met them and was forwarded too. And `is_late_loser` counted updates whatever their size.

**Fix.** Large updates enter by classes of size, and ask for their locks 8,192 steps at a time (`node/combiner/admission.rs`). Each record is looked up once, and a very large update frees its locks with its changes. `is_late_loser` heeds the update's size. `is_too_slow_for_locks` stays, since what it forwards now waits its turn.

**That only eased it.** In one run on four cores the map still changed three times, and the longest update took 10 s. One update was still read, carried out and let go in one piece.

**Second fix.** All of that now goes 1,024 steps at a time, and a cut takes only one large forwarded update. The holdings are found in a compact table that is prefetched (`node/combiner/directory.rs`), since the general hash map missed the cache at every step and held the node up as it grew. These were not timed apart.

**Not done.** To test one update's conditions, and to encode its batch, are still single pieces of work on that thread. Large updates that all need the combiner go one at a time.

**`Paused` with no pause.** This was not traced. From the code, a gap of over 30 ms counts as a stop if the watcher has blocked even once besides its sleep, as on a page fault or a mutex. On overloaded cores both are likely. An update that then waits for 1.5 s lapses, and these waited far longer.

**Test.** `crates/protocol/tests/stories/cluster/large_updates.rs`.

**What the tester's script shows now.** These are three runs each, of the optimised test build on four cores beside other builds. No update failed.

| Nodes | New maps | The longest large update, s | The other table's longest wait, s |
| --: | --: | --- | --- |
| 5 | 0 | 3.0, 2.9, 3.5 | 0.05, 0.05, 0.11 |
| 12 | 0 | 5.2, 3.8, 4.2 | 0.14, 0.06, 0.10 |

Sixteen such updates queue for the combiner, which gets through 0.6 to 1.1 million changes a second there. So with twelve nodes on four cores, one run went over the script's 5 s.
