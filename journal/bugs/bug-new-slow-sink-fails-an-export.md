# An export with a slow sink failed as too old, though its snapshot was alive

A tester found it.

**How it showed.** Another client took snapshots and changed a few records. An export whose sink took 0.6 s for each piece failed after 5 to 17 s, with the history nearly empty.

**Cause.** A read gives up when it has followed older versions for 1.25 s. The pieces that an export reads ahead spent that time waiting for the sink. Their timeouts ran meanwhile too, so a sink that took a third of the timeout
failed the export as `TimedOut`.

**Fix.** An export reads such a piece once more, while it attends to it (`crates/farline/src/bulk.rs`). A first try stopped the reads' clocks while the client was away. It failed a story that bounds a read's whole wait, and was undone.

**Tests.** `an_export_is_not_charged_for_the_time_that_its_sink_takes` and the next, in `crates/cli/tests/client/snapshots.rs`.

**Cost.** An export whose snapshot really has ended makes one more read.
