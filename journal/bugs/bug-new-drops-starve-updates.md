# New bug: a client that kept dropping tables starved a large update

**How it showed.** One client created and dropped a scratch table eleven times a second. Another's update of 50,000 records in another table, which takes half a second,
timed out after 30 s. A tester found it.

**Cause.** Every drop evicts every writer, and nothing gave a writer a turn before the next drop.

**Fix.** A drop waits until each writer that had joined again by then has had one update decided, or for 1.5 s (`node/sequencer/drops.rs`). All the drops that are waiting
then share one eviction. An update that needs more than 1.5 s from its join to its cut can still be starved by drops that never end.

**Test.** The story `an_update_that_takes_longer_than_the_gap_between_two_drops_commits`.

**Cost.** Beside busy writers, a drop that closely follows another waits for about one commit. It waits 0.8 s if such a writer has stopped, or has nothing left to send.
