# A drained node that had to stay was said to be about to leave

Found by a tester of the operator's tools. It is a sibling of [bug 40](bug-40-stuck-drain-says-drained.md).

**How it showed.** Five nodes had no room to spare, and a sixth had none for a shard. One of the five crashed, and the sixth took its updates as a spare. It was then drained.
`farline drain` said that it "still holds 0 shards", and `farline status` that it was "about to leave", for as long as one cared to look. Both invited the operator to switch off the third copy of acknowledged updates. The node itself rightly stayed.

**Cause.** Both messages went by shards alone. `Map::can_let_go` also waits until nobody needs the member's log or its metadata.

**Fix.** Both now say that the node may still be needed, and to leave it running. So does the table of causes in the operator's guide. They do not try to tell a node that will leave in a moment from one that will stay, since the advice is the same.

**Test.** `a_drained_node_whose_log_is_needed_is_to_be_left_running` in `crates/cli/tests/checkpoints/draining.rs`.

**Cost.** None. The JSON and the exit statuses are as they were.

## A drain succeeded though a salvage had given its node up

**How it showed.** The same tester once saw the command end with status 0, and say that the node "has left the cluster, which has 1 nodes".

**Cause.** While no node serves, the status is of the map in the store. The command saw there that the node had gone, and then looked for short shards in its client's map, which was from before the salvage.

**Fix.** If its client's map is older than the status, the command first waits for a current one. If the cluster does not serve in time, it ends with status 4.
To go by the status's own count of short shards was rejected, since that also counts a member that is merely slow to answer.

**Test.** `a_drain_does_not_succeed_by_a_salvage_that_gives_its_node_up`, in the same file. The nodes have to be paused: with nodes that were killed, the command as a rule heard of the new map from a node, and ended rightly.

**What is left.** The command still judges by the shards that are short when it looks. If it is suspended until a loss has been made good, it ends with 0. `farline status` shows the records that a salvage has lost.
