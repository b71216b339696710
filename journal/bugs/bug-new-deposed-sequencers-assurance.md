# The word of a sequencer that had been replaced let a late read through

Found by a tester. It is [bug 65](bug-65-slow-failover.md) in another form.

**How it showed.** A sequencer was cut off from the nodes, but not from one idle client, and was replaced. Later a writer died during a slow failover. That client read 0 three seconds after the death, and 1 once the failover had ended.

**Cause.** The client's first round went by its old map. The old sequencer knew of no writer, and so assured it that any state would do for the next 0.4 s. The round failed, but the client kept the assurance under the new map.

**Fix.** An assurance ends with its epoch (`client/lateness.rs`).

**Test.** The story `the_word_of_a_sequencer_that_has_been_replaced_lets_no_read_through`.

**Cost.** A read that spans a change of map may wait for one more round trip, in which the client asks for the new sequencer's clock.
