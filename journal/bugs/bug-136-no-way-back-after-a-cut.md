# Bug 136: on a starved host, the test network's gates fell behind with calls and never caught up

The witness's tests `nodes_are_cut_off_with_clients` and `the_network_flips_bits` found this, in a run of the whole suite. The gates were too slow, and farline's callers, which do not back off, kept them so.

**How it showed.** One machine of five was cut off with its clients for 3.4 s. After the network had healed, its node went on finding the others silent, and its clients waited for 20 s to a minute.
In the other test the whole cluster stalled for 56 s, and the checker reported beacons with a value "which nobody wrote". The hypervisor took 12 to 50% of the host's time.

**Cause.** Each node stands behind a *gate*, a proxy that can be cut. It started two threads for each call. A thread's stack is mapped and unmapped under one lock of the whole process, which is slow while the hypervisor holds back some of the processors.
The gates then took some 200 calls a second in all, and clients that look for a way make more than that. Once a call waited in a gate's queue for over 3 s, its caller had always given up and called again. So no new link opened, on a network that the test believed whole.

- In a failed run the queues of four gates grew to 800 to 1,080 calls each and stayed there for 30 s, while the nodes' own queues were empty or nearly so. The gates' threads were found waiting to map memory.
- The test with flipped bits makes few calls until something stalls. When its gates were paused once for 3.3 s, their queues grew to over 2,000 calls each, and the whole cluster waited for 90 s. The first failure left no recording, so that it began in this way is inferred.
- [The same test had failed like this](bug-new-gates-drop-calls.md) before the fix of [bug 99](bug-99-shared-route-beside-a-ferry.md), which had been suspected. No older commit was run beside these runs.

**Fix.** A gate has four threads, which wait for all its sockets at once (`checks/chaos/src/gate.rs`). It holds, resets and damages what it did before, and still puts every held call through when a cut heals.
The tests' faults, load, limits and seeds are unchanged, and so is farline. It costs nothing.

**Result.** The hypervisor took 40 to 59% of the time in all but the last two rows.

| Run | Old gates | New gates |
|---|---|---|
| Cut off, 8 cores | 0 of 2 passed, with waits of 29 and 47 s | 4 of 4, 2.0 to 4.0 s |
| Cut off, 4 cores | 0 of 3, 37 to 56 s | 9 of 10, 2.6 to 5.08 s |
| Flipped bits and a pause of the gates for 2 or 3.3 s | 1 of 3 | 5 of 5 |
| Cut off, 2 cores, up to 26% taken | 1 of 2, 4.3 and 5.2 s | 11 of 13, 2.1 to 5.7 s |
| Both tests, 8 cores, up to 12% taken | not run | 8 of 8, 0.6 to 2.4 s |

The three runs that failed with the new gates had less than two cores' time for five nodes, their clients and the gates. Each had a wait of 5.1 to 5.7 s that ran on from one cut into the next, where the limit is 5 s.
In one of them, updates also ended as `Paused` without a pause that the checker accepts. That looks like [bug 135](bug-135-starved-client-is-paused.md), and was not traced. No run had a wrong answer.

**The beacons.** The checker was wrong. A lighting was recorded only once it was acknowledged, so one that ended as `Unknown` and had committed was a value that nobody wrote. With all nodes stopped for 31 s, a run showed both that error and that report.
Such a lighting is now recorded, and its error still fails the run. One whose error says that nothing changed is not recorded, so to see it is still a violation. Four more such runs made no such report. This has no test of its own, since it changes only the report of a run that has failed.

**What this says of farline.** Scouts, knocks and ferries still call at fixed intervals. A proxy in front of the nodes must take calls faster than waiting clients make them, which is some 20 a second for each.
The nodes themselves kept up: on two starved cores, after all five had been stopped for 31 s, the longest wait ended about 3 s after they woke.

**Test.** `calls_wait_out_a_cut_and_cost_no_threads` in `checks/chaos/src/network.rs` fails with the old gates. Two more tests there pass with both, and pin what a gate does with a full socket, a flipped bit, the end of a stream and a missing node.

**What failed.** Gates that drop the held calls whose callers have hung up did no better on two cores (8 of 10 passed, beside 9 of 10), so that was left out. Back-off for scouts was not tried.

**Checked by a tester who did not write it.** The tests are as strict as before, and no flaw of the new gates makes one more lenient. A gate puts all waiting calls through before it moves any bytes, which may add to the waits on a starved host ([bug 140](bug-140-starved-host.md)).
No test has a proxy that takes calls slowly any more. The README has that among its limits.
