# A member was never asked again once another process had answered at its address

A tester saw it in the code, and the story reproduced it.

**How it showed.** Two replicas crashed while the third trailed. For half a second, that one's address led to a new node, as it may when an address is moved and moved back. The cluster then waited for good, with the last replica alive.

**Cause.** A monitor stopped probing a member that it took to have ended. Usually the next map drops that member at once, but here no map could open.

**Fix.** It goes on probing, and takes the verdict back if the member itself responds (`node/detector.rs`).

**Test.** `a_member_is_heard_again_after_another_process_has_answered_at_its_address` in `crates/protocol/tests/stories/cluster/trailing_takes_over.rs`.

**Cost.** An ended member is probed for as long as it is in the map.

**What this does not mend.** If a map can open, it drops the member at once, which costs as much as a crash of it. No second look could come in time. So a running node's address must not be given to another node.

**Why a takeover still waits for all the old witnesses to end.** The tester also asked that. A read needs every witness of its map, so by reading it would be enough that one had ended, and updates would resume sooner in a cluster of
three or four machines. But this verdict is then all that stands between an update and a stale read, and as shown above it can be wrong. Today the addresses of all those witnesses would have to be given away. So C9 was left as it is. Nothing is lost
while it waits, reads go on, and the stall names the nodes to start or to give up. `nothing_changes_until_the_witnesses_that_were_passed_over_are_known_to_have_stopped` holds it to that.
