# Bug 459: on more than 16 machines, a move of a hot record starved

Found by a tester of the core at `acc21263`.

**How it showed.** On 17 machines with 106 clients and no fault, a move ended as `TimedOut` after 30 s. Its client made 10 million other updates of that record meanwhile.

**Cause.** In a large cluster the loser of a race kept trying its lock while its writer's share of the combiner was full. The combiner never let that lock go, and the writer's younger updates, which were no races, kept the share full.

**Fix.** Only updates that were handed over no later count against the share. Those that wait in the client for room at the combiner are in order of age. [The options](../oldest-first.md) are in the journal, with the cost.
A loser still holds no lock while it waits, so L4 stands. A transaction of one record commits as such a race, and so has the same fix.

**Test.** The two stories in `oldest_first.rs` fail without it. With it, the tester's ten moves took 0.07 to 0.12 s.
