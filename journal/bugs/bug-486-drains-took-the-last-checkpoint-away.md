# Drains took checkpoints away

It was known. A tester of the operator's tools showed it on real processes.

**How it showed.** After three drains of six nodes, each with exit status 0, `status` showed the last checkpoint as ever. Three of its shards had no copy.

**Cause.** Checkpoints did not move with the shards, and `drain` only warned.

**First fix.** Once the node had left, `farline drain` took a checkpoint if the last had fewer than three copies. That saved no earlier one, and the libraries' `drain` took none.
It also asked only the members that were left. A second tester drained all three holders at once, and no copy at all passed for no checkpoint.

**Fix.** Every drain first has the other nodes [fetch the node's copies](../copying-checkpoints.md), and is refused if they cannot. The command still takes a new checkpoint if one from during the drain is short.
That counts as scheduled, since it would otherwise replace the operator's own after two drains.

**Test.** The three tests of drains in `crates/cli/tests/checkpoints/outlasting.rs`: one at a time through the library, four at once, and with a blocked disk and two damaged copies.

**Cost.** A drain takes as much longer as it takes to send the node's part of each checkpoint. The other disks need room for that.
