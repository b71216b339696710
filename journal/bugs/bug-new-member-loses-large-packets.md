# A member that lost all its large packets stayed active

The audit's `host-loses-large-packets` showed it, and so did a tester, who traced it to the cure of [bug 72](bug-72-slow-client-is-believed.md) (63d3b755). Until then the complaints of outside workers had such a member set aside.
A lone reader beside a healthy node waited before that too.

**How it showed.** One machine of five dropped every packet of over 1,000 bytes that came to it. No map changed, and updates waited for 9.5 s, until it was mended.

**Cause.** Probes and most cuts are small, so the witnesses found that member well. No bridge helps, since the fault is on all its links.

**Fix.** Once a second, and on each new link, a node puts the echo of a full packet ahead of its next probe (`Link::prove_now_and_then`). On such a link the probe then gets no answer, and the member is set aside like any other that is silent.
The scenario's longest wait is now 0.7 s.

**Test.** `a_nodes_probe_is_not_answered_over_a_way_that_loses_large_packets` in `crates/transport/tests/transport/bad_ways.rs`.

**Cost.** One full packet a second each way, on each link on which a node probes. A single link between members that loses large packets now counts as down. No format changed.
