# Beside a node in a crash loop, a spare that could not reach its sources held up every update

**How it showed.** A member was cut off from five others that were no witnesses. Another node crashed and was restarted every second, and the first became a spare of its shards.
No update committed for as long as the loop lasted, which was 21 s. A tester found it. It came with the fix for [bug 17](bug-17-whole-records-on-spares.md).

**Cause.** A spare probes when its fetch has waited for 200 ms, and reports a link after 1 s of silence. Each new map began the fetch afresh, so the spare stopped probing and forgot the silence so far.

**Fix.** A member whose fetch, copy or replay has stalled goes on probing for 3 s after it was last seen to, across maps.

**Test.** The story `a_spare_that_can_reach_no_serving_replica_is_found_though_the_map_keeps_changing`.

**Cost.** Such a member sends probes for 3 s longer. No format changed.
