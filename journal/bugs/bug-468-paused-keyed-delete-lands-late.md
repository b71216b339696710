# A paused keyed `delete` went on, and deleted a key that was inserted meanwhile

Found by a tester of the clients.

**How it showed.** A worker was stopped for 4 s just as a batch of a deletion of 100,000 keys had committed. It woke, deleted the rest, with a key that another client had inserted 3 s into the stop, and succeeded.

**Cause.** A pause counted from the start of each batch of 16,384 keys, as the manual said. So a stop between two batches, or before the first, counted for none. `insert` did the same.

**Fix.** Both calls take their work on at their start, and each batch first checks that there has been no pause since. Bug 442's fix had that check for the command alone, which was too narrow.

**Test.** `crates/cli/tests/keyed/pauses.rs` stops the worker before its first batch. The script stops it between two.

**Cost.** Such a call now ends with `Paused` or `Partial`, as a load does, and must be made again. With `resend_after_pause` it goes on.
