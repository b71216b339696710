# Bug 463: a crash in a turn kept the transaction waiting for 6 to 8 s

Found by a tester of the core at `acc21263`.

**How it showed.** The sequencer's machine crashed while a transaction of 0.5 s had its turn. The other writers were back within 1.8 s, and the transaction committed after 6.1 to 8.1 s.

**Cause.** One that loses in its turn asks for no other for three times as long as it has held the others up. It measured that up to its refusal, and so counted the whole failover.

**Fix.** A turn lasts for at most 0.8 s, so no more than that is counted, and the others' share runs from the turn's end. The next turn is thus due within 3.2 s of the last one's start, however long the delay was. With no delay nothing has changed.

**Test.** `one_that_is_held_up_in_its_turn_soon_gets_another` waited for 8.9 s without it. In 12 trials of the tester's script, the transaction needed 1.0 to 3.8 s.

**Left.** That is still up to 2.2 s more than the other writers need. [Another rule](../oldest-first.md#a-transaction-that-loses-in-its-turn) would have ended that too, at a price.
