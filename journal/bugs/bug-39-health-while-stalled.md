# Bug 39: `/health` was 200 on every node while nothing committed

Found by the review of 25be620.

**How it showed.** etcd was down, out of quota or back from older data, and one node died. No failover could happen, yet every live node said that it served, and none logged why.

**Cause.** Health went by the node's own place in the map, which had not changed. A member with no cuts to apply cannot tell a stall from a quiet time.

**Fix.** The members that watch the others say when no cut can close: an active member is silent, a change of map is half done, a log is full, or a cut has been open for 1 s. They add what they have found wrong with the configuration store.
Their probes carry that to every member, whose `/health` is then 503 with the reason, and whose log says it after 2 s. It is kept apart from an obstacle, which turns clients away and allows a salvage.
To go by the wish for a new map was rejected, since a node that wants to join while etcd is down stops nothing.

**Test.** `crates/cli/tests/operating/stalls.rs`.

**Cost.** A probe and a report have a new field, so the protocol has a new version. `/health` turns to 503 about 1 s after a member has fallen silent, and not at once.

**A sibling, which a tester found.** If only the link between the sequencer and one member was down, that member never heard the sequencer's finding, and the other witnesses had none of their own. So its `/health` stayed 200.
Those witnesses now pass on what the sequencer last said. They do not pass on each other's word, which would never end. They know the sequencer's probes by their floors, so this works once a cut has closed under the map.
The story is in `crates/protocol/tests/stories/cluster/config_store.rs`. A member may report a stall for one probe longer.

**That sibling's fix had a fault,** which was a lead from reading the code. A member kept the sequencer's finding until the sequencer said otherwise. If it trailed and the sequencer could no longer reach it, it went on saying that updates wait
until the next map. Nothing else depends on that, so it was no hang. A finding now lapses 500 ms after it was last heard. The story is `a_member_that_trails_forgets_a_stall_of_which_the_sequencer_can_tell_it_no_more`.
