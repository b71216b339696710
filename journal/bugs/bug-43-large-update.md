# Bug 43: an update of the documented size never committed

**How it showed.** One update added to the last field of 131,072 records of 4,008 bytes. Its writer was evicted 35 times, or the update ended as `Paused`
with no pause. A deep pipeline of small updates on such records did the same. The review of 25be620 found it.

**Cause.** Locking made room for the whole of every slot, and fetched each up to the field: 700 MB here. The heartbeat waited behind that,
and the client took its own work on that buffer for a pause.

**Fix.** A batch keeps and fetches only the lines that its steps touch (`client/commit/lines.rs`). That is at most one for each step, so 8 MiB for the
largest update, and the client's work on it takes some tens of milliseconds. The heartbeat and the window are those of [bug 42](bug-42-burst-never-drains.md). The window
counts the size of each slot, since every replica has to write it.

**Test.** The story `an_update_fetches_only_the_lines_that_it_needs`.

**Cost.** A little arithmetic for each step, which was not measured. Fewer bytes are fetched for a field that is not in a record's first line.
