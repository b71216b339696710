# The test network's gates dropped calls after a cut had healed

The witness's test `nodes_are_cut_off_with_clients` found this. It failed in two runs of three, with waits of 5.6 to 36 s after the network had healed.

**Cause.** The fault was the harness's. Each node stands behind a *gate*, a proxy that can be cut (`checks/chaos/src/gate.rs`). A gate listened with Rust's usual backlog of 128, where a node has 4,096, and starts a thread for each call.
During a cut, some twenty clients look for other ways to the nodes, which makes up to 750 calls a second in all. The kernel counted 6,596 and 23,914 overflows of a listening queue in two failed runs.
So new connections kept failing when the test believed the network whole, and the nodes rightly set each other aside for that. The soundings of bug 92's ferries had added about a fifth to those calls, which tipped it over.

**Fix.** A gate has the same backlog as the node behind it. The test's faults, load, limits and seeds are unchanged.

**Result.** In four runs with the same build of farline, no queue overflowed, and the longest wait was 0.9 to 1.5 s. Before the soundings, with the old gates, it had been 2.5 to 3.3 s.

**What this says of farline.** A client that is cut off opens some 20 connections a second. A proxy or firewall in front of a node must take that from every such client.

**Review.** A developer who did not make the change agrees that the gates were wrong, and that the test is as strict as before. But they may not have been the whole cause. These runs were on four cores of a busy virtual machine.

- With the new gates no queue overflowed in six runs, and the gates' queues reached 174 to 435 calls. Three runs passed, with waits of 2.0 to 3.2 s. Two failed, with 5.03 s and 15 s, and one was stopped after a minute.
  Those three came while the host was short of processors: in the 15 s run it took 32% of these cores' time, and a wait with no fault took 4.3 s. [Bug 136](bug-136-no-way-back-after-a-cut.md) later traced such runs to the gates' threads.
- With every backlog held to 128, three runs of three passed, with 190 to 430 overflows.
- Calls peaked at 1,300 to 2,000 a second, counting the gates' own calls to the nodes. Scouts call at fixed intervals and never back off, so that rate does not fall when calls fail.
- Linux holds every backlog to `net.core.somaxconn`, which was 128 before version 5.4. A node's own queue reached 287 here.
