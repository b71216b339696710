# Bug 44: a copy that could not go on was never given to another member

Found by the review of 25be620.

**How it showed.** A node had lost its links to some others, none of them a witness. After another node's crash it was given shards whose sources it could not reach,
and tried for ever. No new replica was promoted, the log filled, and every update timed out.

**Cause.** An active member that is no monitor reported no link of its own, and the copier stayed on the shard that failed.

**Fix.** A member whose new replica has waited 1 s for its slots or for its log begins to probe, as one that trails does (`node/reconfig/mod.rs`). It then reports the links
that are down, the rule for broken links sets one end aside, and the copies begin elsewhere. Meanwhile a shard whose sources have all failed goes to the end of the copier's
list (`node/recovery/copying.rs`).

**Tests.** The two stories of `stuck_copies.rs`.

**Cost.** No format changed. Such a link now costs a change of map. A rebuild that makes progress sends no further probes.

**Not taken.** The review's trial had every member with a follower probe everybody. In a rebuild on 64 machines that would be all of them.

**What is left.** If neither end can be spared, the copy waits for the link, since no other member could take it.
