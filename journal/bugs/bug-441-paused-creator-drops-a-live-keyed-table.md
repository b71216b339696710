# A paused worker dropped a keyed table that another had filled

Found by a tester of the clients.

**How it showed.** A creation found no room, and its worker was stopped. Room was made, and another worker created the table and synced 500 keys. When the first woke, it dropped the table.

**Cause.** A creation took five steps. After a refusal it read that the head was not ready, and then dropped it with no condition, though anybody could finish that head in between.

**Fix.** The sequencer creates the four tables in one cut or not at all, so a creator has nothing to drop. See [the decision](../keyed-tables-as-one-thing.md).

**Test.** `nobody_ever_sees_some_of_the_four_tables` in `crates/cli/tests/keyed/wholeness.rs`. Before the fix its watcher saw a head alone.

**Cost.** A new order on the wire.
