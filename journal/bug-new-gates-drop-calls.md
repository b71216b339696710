# The test network's gates dropped calls after a cut had healed

The witness's test `nodes_are_cut_off_with_clients` found this. It failed in two runs of three, with waits of 5.6 to 36 s after the network had healed.

**Cause.** The fault was the harness's. Each node stands behind a *gate*, a proxy that can be cut (`checks/chaos/src/network.rs`). A gate listened with Rust's usual backlog of 128, where a node has 4,096, and starts a thread for each call.
During a cut, some twenty clients look for other ways to the nodes, which makes up to 750 calls a second in all. The kernel counted 6,596 and 23,914 overflows of a listening queue in two failed runs.
So new connections kept failing when the test believed the network whole, and the nodes rightly set each other aside for that. The soundings of bug 92's ferries had added about a fifth to those calls, which tipped it over.

**Fix.** A gate has the same backlog as the node behind it. The test's faults, load, limits and seeds are unchanged.

**Result.** In four runs with the same build of farline, no queue overflowed, and the longest wait was 0.9 to 1.5 s. Before the soundings, with the old gates, it had been 2.5 to 3.3 s.

**What this says of farline.** A client that is cut off opens some 20 connections a second. A proxy or firewall in front of a node must take that from every such client.
