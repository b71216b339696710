# Bug 127: a node behind a firewall that rejects was said to have left, and joined again

A developer found it, in following [an old doubt](bug-new-drains-at-once.md#three-doubts-that-were-followed-up) on real processes.

**How it showed.** Two nodes of four were drained at once, so one gave its wish up. Before its command had heard that, a firewall began to reject all connections to it, and a fifth node was added.
The command said that the node had left, with exit status 0. Once the firewall was gone, the node joined again. No record was at stake.
With a firewall from the start, or with no fifth node, the exit status was 4, as it should be.

**Cause.** A refused connection passed for the end of the process.

**Fix.** It no longer does once the command has seen a map that refuses the drain. The command then ends with exit status 4. If no map has refused it, the node keeps its wish, and ends when it hears that it has been left out.

**Test.** `a_node_whose_drain_was_refused_has_not_left_though_its_address_refuses_connections` in `crates/admin/src/drain.rs`.

**Cost.** A drain that is first refused, then admitted, and too quick to be seen, ends with exit status 4.

**What stays.** A command that sees none of the maps which refuse the drain, because it is paused, can still be misled.
