# A slow transaction never committed beside a busy writer

Found by a tester who tried the faults that users of other stores have met.

**How it showed.** One client added to a record every 2 ms. A transaction that read it and computed for 15 ms did not commit in 5 s, and its error often said only that it "was not ready to commit".

**Cause.** `transact` retried after a random sleep, and nothing ever held the quicker writer back.

**Fix.** After two losses it queues for a turn in the combiner. [The entry on turns](../turns-for-transactions.md) has the options and the numbers. A timeout after any loss says how many runs were lost, and whether the closure outlasted its turn.

**Tests.** `crates/cli/tests/client/turns.rs`, and the stories in `crates/protocol/tests/stories/cluster/turns.rs`.

**Cost.** Other writers of the records wait for up to 0.8 s in a turn. When this was first built, four clients on one record made about half of one client's rate, where they had made nine tenths.
