# Bug 48: idle clients used up the nodes' descriptors, and then there was no failover

**How it showed.** Under a low limit on open files, more clients connected than the nodes had descriptors. When a node died, the others could not open the
configuration store, so no new map came. The review of 25be620 found it.

**Cause.** Links were admitted without limit.

**Fix.** A hello says whether it is a node's, under the proof. The last three eighths of a node's descriptors, or 768, are kept from clients
(`crates/transport/src/agent/acceptor.rs`). Two thirds of those is the most that unauthenticated connections can take. A client that is turned away is told why and tries
again, and the node logs it once for each machine.

**Test.** `idle_clients_leave_the_descriptors_that_a_failover_needs` in `crates/cli/tests/crowded_nodes.rs`.

**Cost.** A node with a low limit takes fewer clients than before. An operator's commands are clients too, and so are the loaders of a restore. The flag is part of version 8 of the fabric.
