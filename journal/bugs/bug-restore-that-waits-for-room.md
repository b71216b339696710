# A restore that had changed nothing ended with exit status 4

Found by a tester of the operator's tools.

**How it showed.** While some shards had no room for a third replica, `restore --force` timed out and said that it might have changed something.

**Cause.** The sequencer puts such an order off, and a client cannot be sure of an order that has timed out.

**Fix.** The restore waits for a map with every replica placed before it sends the order. If none comes within the timeout, it says what is lacking and that nothing was restored. A replica that is lost between that look and the order still leaves it in doubt.

**Test.** The last in `crates/cli/tests/checkpoints/giving_up.rs`.

**Cost.** None.
