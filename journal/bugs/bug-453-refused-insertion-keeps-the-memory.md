# A refused insertion kept nearly all of the cluster's memory

Found by a tester of the clients, and by one who did a lab's daily work.

**How it showed.** 650,000 keys were refused, but the table of keys kept 60 of 64 MiB, and 100,000 keys then no longer fitted.

**Cause.** The keys, the records and the index grew one after another, and tables do not shrink.

**Fix.** They grow by one order, which the sequencer admits whole or not at all. A call of one batch learnt how deep the index must be only after it had taken its ids, so it now works out its splits first.

**Test.** `an_insertion_that_is_refused_for_room_keeps_no_memory` in `crates/cli/tests/keyed/wholeness.rs`, where the records or the index do not fit, for one batch and for many.

**Cost.** A new order on the wire. [The decision](../keyed-tables-as-one-thing.md) has the times.
