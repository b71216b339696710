# Bug 92: nothing was served while a shard's last replica reached no other node

A tester found it. Its fix left workers on the shared route waiting for 6 to 9 s, which was [bug 99](bug-99-shared-route-beside-a-ferry.md).

**How it showed.** Of five nodes, one was cut off from two others, and the remaining two crashed. Clients reached all three survivors, but no read ended until a link was mended.

**Cause.** The next map needed that node for its records, and one of the others for the last cut and the log. Only a node could be a [bridge](bug-71-worker-waits-for-a-link.md), and none reached both sides. The clients did, but nobody can call a client.

**Fix.** A client that waits carries the nodes' links, as a [ferry](../../docs/design.md#the-fabric-and-what-is-assumed-of-the-hardware) (`crates/transport/src/ferry/mod.rs`). It calls each member, and a node that finds no other way uses that connection for a link of its own.
The ferry only passes bytes on, and the two nodes shake hands with each other. So the protocol has no new message and no new rule, and a ferry can do nothing that a network could not.

A client offers this once it has asked for the map for 1 s, if a node says that no map can open, or if it has updates and the map takes none. So updates are served too, and also where one of three machines misses both the others.
The tester's script now has its read after 1.5 s.

**Tests.** `clients_carry_the_links_of_a_last_replica_that_reaches_no_other_node` in `crates/cli/tests/failover/links.rs` takes the place of that script. It has reads and updates, of a client that was there before and of new ones.
The test in `ferry/mod.rs` has TLS, long frames, an address that is no member's, and a ferry that ends. The simulator has no ferries.

**Cost.** The fabric's version is 11. A client that waits in this way has one more thread, and one more connection to each member, also where the missing nodes are really dead. It then calls each of those once a second.
The thread ends 5 s after the wait, unless it carries a link. While it does, the cluster goes at the pace of that client's link. When the client ends or is paused, that is a partition like any other, and the next client waits for 1 to 3 s.

**What was not taken.** Clients could have carried single RPCs. But copies, a spare's images and the combiner use one-sided requests, whose order and flushes hold only on one queue, so that would have served reads at best.
Nor can a client read such a shard by itself, from the replica and a spare's log: nothing then shows that no later map has opened.

**Limits.** One client must reach both nodes. A ferry is not combined with a bridge or with another ferry.

## Workers that could not help crowded out the client that could

A tester found this in the first form of the fix.

**How it showed.** Each survivor's machine had eight workers, which shared its dead links. The one client that reached all three waited for 4 to 10 s for a read, and for 9 to 18 s for an update.

**Cause.** Every waiting client made offers, and a node could not tell them apart. It kept the latest eight, and tried one every 500 ms.

**Fix.** An offer now has a *manifest* of the members with which its ferry has shaken hands in the last 2 s (`crates/transport/src/ferry/offers.rs`). A node takes only an offer that leads to the member that it seeks, and when it has too many, it drops one
that leads only where others do. Offers are renewed every second and lapse after two, so a manifest is never old, and a paused client's offer goes. In four runs of the tester's script the read came after 1.6 to 1.9 s, and the update after 3.9 to 4.2 s.

**Test.** `offers_that_lead_elsewhere_neither_push_out_the_one_that_helps_nor_are_tried_before_it`, in that file. No regular test has such a crowd on real processes.

**What stays.** Relays take no ferries, so those workers themselves still wait. Their complaints set the lonely member aside once more, which is why the update takes 4.2 s where it takes 2.9 s without them.

**Cost.** The fabric's version is 12. A ferry shakes hands with every member once a second, for as long as it runs.

## A ferry outlived a machine that lost power

A tester found this too. The client kept its thread and its connections to that machine for good, since it left it to the nodes to time a link's silence, and the node that would have was gone.
The kernel now ends a crossing when the machine at either end has not answered for 10 s. That costs a small packet every 5 s on a crossing that is idle.
The test is `the_kernel_watches_both_machines_of_a_crossing`, which only looks at the sockets' options. The tester's script, which needs root, showed that the thread ends.

## The workers' complaints severed the last replica, though the ferry worked

A further tester found this and the next, both with the brief's eight workers on each surviving node's machine. `checks/audit/ferry-beside-workers.py` shows them on real processes.

**How it showed.** Reads came within 2.3 s, but in 12 runs of 35 an update waited for over 5 s, and in four until its timeout.

**Cause.** A node reported its workers' complaints and its own silences as one list. So the complaints counted as links without which no cut can close (`node/reconfig/severance.rs`), and only two machines stayed active.

**Fix.** A node also says which members it misses itself, and only those sever. A complaint still sets a member aside where three machines remain.

**Test.** The story `the_complaints_of_workers_do_not_take_away_the_third_machine` in `severed.rs`.

**Cost.** The protocol's version has gone up. In a cluster of three, a complaint alone no longer moves the sequencer, so those clients rely on bridges.

## Links that lost only large packets let every worker's handshake through

**How it showed.** All the workers' offers claimed to reach the node, and crowded out the one that did. An update waited for 6 to 41 s in eight runs of eight.

**Cause.** A ferry took a handshake for proof of a way, where scouts and standbys ask for the echo of a full packet.

**Fix.** A ferry now asks each member for that echo too, on a new link once a second. It names only the members that have sent it back in the last 2 s, and makes offers only to those.
With both fixes, the script's read came after 1.4 to 2.0 s and its update after 2.8 to 3.2 s, in two runs with each kind of loss. Just before them, an update had waited for 24 s.

**Tests.** `it_offers_no_way_that_loses_large_packets` in `ferry/mod.rs`. The test in `links.rs` now holds each read and each update to 5 s.
That tester also found that the ferry's test no longer reached its refusal to call strangers. `it_calls_no_stranger_though_it_is_told_to` does.

**Cost.** While a ferry runs, it has a second handshake with each member every second, with TLS if that is on, and one full packet each way.
