# A worker on the shared route waited for ever when a link between two members was down

Found by a tester.

**How it showed.** Workers with `FARLINE_ROUTE=shared` ran on a machine with no node, and the link between two members failed. Each worker that had drawn one of the two as its relay
timed out, though its own links to all nodes were well. The map never changed.

**Cause.** A relay was left only when the link to it failed. When its own link to a peer broke, the next request took the same way. The worker did not complain, since its RPCs go direct and were answered.

**Fix.** A peer that a relay on another machine fails to reach is reached directly, until that fails too (`crates/transport/src/endpoint/mod.rs`). A relay on the worker's own machine shares the worker's links, and is treated as before.

**Test.** `a_peer_that_a_borrowed_relay_cannot_reach_is_reached_directly_and_the_other_way_round`.

**Cost.** Such a worker waits the 3 s that it takes to give a silent link up, and then uses a link of its own to that peer. No format changed.
