# Bug 127: a node behind a firewall that rejects was said to have left, and joined again

A developer found it, in following [an old doubt](bug-new-drains-at-once.md#three-doubts-that-were-followed-up) on real processes.

**How it showed.** Two nodes of four were drained at once, so one gave its wish up. Before its command had heard that, a firewall began to reject all connections to it, and a fifth node was added.
The command said that the node had left, with exit status 0. Once the firewall was gone, the node joined again. No record was at stake.
With a firewall from the start, or with no fifth node, the exit status was 4, as it should be.

**Cause.** A refused connection passed for the end of the process.

**Fix.** It no longer does once the command has seen a map that refuses the drain. The command then ends with exit status 4. If no map has refused it, the node keeps its wish, and ends when it hears that it has been left out.

**Test.** `a_node_whose_drain_was_refused_has_not_left_though_its_address_refuses_connections` in `crates/admin/src/drain.rs`.

**Cost.** A drain that is first refused, then admitted, and too quick to be seen, ends with exit status 4.

## A command that missed the maps which refused the drain

A tester who attacked the fix found this, in six runs of six. The command waited for a second for the node, whose packets were being dropped, and meanwhile the maps that refused the drain came and went.

**Fix.** A refused connection now counts only if the command has seen every map since it asked, and none of them refused the drain. Otherwise it takes the node's own word, which a drained node gives in the 0.3 s before it ends:
that it still has its wish under a map that lacks it. With neither, the command ends with exit status 4.

**Test.** `a_wish_is_known_to_stand_only_if_every_map_was_seen_and_none_refused_it`, in the same file.

**Cost.** A command that misses the whole of a drain, and those 0.3 s too, ends with exit status 4 though the node has left.

**Checked by a tester who did not write it.** None of 668 ordinary drains ended with exit status 4, though 411 of them were on crowded cores.
