# Bug 82: a drain that had stopped for lack of room never went on

Found by the review of 25be620.

**How it showed.** The operator dropped a table, and nothing moved.

**Cause.** A change of tables led to a new map only if updates were waiting.

**Fix.** It also does if a member that is draining or being replaced still has shards, and nothing is being copied.

**Test.** The second in `crates/protocol/tests/stories/cluster/stuck_drains.rs`.

**Cost.** While a drain is stuck, each change of tables costs one change of map.
