# Bug 477: an order was carried out after its command had said that nothing was done

It was a lead in the journal, which a tester of the operator's tools showed on acc21263.

**How it showed.** A forced restore was refused, the missing nodes came just then, and every table was given up.

**Cause.** The leader keeps an order for 2 s.

**Fix.** Before it gives up, the command replaces its order with one that fits no outage, and goes on if a recovery has begun after all. An order given to a store with no map now holds only for that very stop.

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md). The tester's script passes.
