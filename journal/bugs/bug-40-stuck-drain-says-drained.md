# Bug 40: a node that still held shards was called drained, and never came back

Found by the review of 25be620.

**How it showed.** A drain had stopped for lack of room, and the node paused once. From then on status said that it had been drained and was about to leave, while it held one of three copies of many shards.

**Cause.** Any draining member that trailed got the cause `drained`, and no draining member was taken back.

**Fix.** Such a member has the new cause `draining` until its last shard has gone. It comes back like any other if one of its shards has nowhere to go. `farline drain` now ends with exit status 4 if it gives up waiting, since the drain has begun and cannot be called off.

**Test.** The first in `crates/protocol/tests/stories/cluster/stuck_drains.rs`.

**Cost.** Status, the metrics and the bindings have one more cause, and the protocol has a new version.
