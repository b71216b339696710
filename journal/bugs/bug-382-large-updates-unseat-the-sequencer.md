# Large updates unseated a healthy sequencer

Found by a tester who looked for the limits of scaling.

**How it showed.** Sixteen writers kept sending updates of 131,000 records, of which they shared one. The map changed four or five times, updates took up to 17 s, and an update of another table waited for up to 3 s.

**Cause.** One missed lock sends the whole update to the combiner, which took on all of them at once. It then had two million locks to look after, on the thread that makes cuts. It looked each record of an update up three times. Its locks also lingered and were freed 16,384 to a batch, so a writer's next update met them and was forwarded too. And `is_late_loser` counted updates whatever their size.

**Fix.** Large updates enter by classes of size, and ask for their locks 8,192 steps at a time (`node/combiner/admission.rs`). Each record is looked up once, and a very large update frees its locks with its changes. `is_late_loser` heeds the update's size. `is_too_slow_for_locks` stays, since what it forwards now waits its turn.

**Not done.** To decide one update and encode its batch is still one piece of work on that thread, of up to 131,072 steps. Large updates that all need the combiner go one at a time.

**`Paused` with no pause.** This was not traced. From the code, a gap of over 30 ms counts as a stop if the watcher has blocked even once besides its sleep, as on a page fault or a mutex. On overloaded cores both are likely. An update that then waits for 1.5 s lapses, and these waited far longer.

**Test.** `crates/protocol/tests/stories/cluster/large_updates.rs`.

**What the tester's script shows now.** In one run on four cores beside a build, no update failed and the other table waited up to 0.34 s, so the script passes.
But the map still changed three times, and the longest large update took 10 s. So the bug is eased, and not ended.
