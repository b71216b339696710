# A client could answer for another client's update

A tester of the clients suspected it from reading.

**How it showed.** Two clients that each had an update end as `Unknown` gave them the same id. A program that had connected again, and asked the wrong one, could be told the outcome of another update.

**Cause.** Every client counted from zero.

**Fix.** Each begins at a random number of 62 bits. The wrong client now says that the outcome is unknown.

**Test.** `the_unknown_updates_of_two_clients_have_different_ids` in `crates/cli/tests/failover/waking.rs`.

**Cost.** None.
