# On a busy host, fault tests paused each other's clients

The suite found it: nine tests of `failover` and `writer_faults` failed in one run, three of them at the same moment with `Paused`. Three tests of `links.rs` had failed alike before, which had been put down to a stall of the machine.

**How it showed.** While the hypervisor took half of the time, 19 of 27 failover tests failed. Some clusters behind proxies never began to serve. `writer_faults` failed in two runs of two.

**Cause.** The tests of one program share a process, and with it the kernel's lock on its memory. A thread that starts, ends or grows its heap takes that lock for writing, and may have to wait for every core while it holds it. That is slow if the host has taken some cores away.
Samples of the kernel's stacks showed hundreds of threads in that queue, for up to 7 s each. All were in the test programs, and none in a node.

- The failover tests' proxies started two or four threads for every call. So calls outlasted their callers, who called again. And a test's client that needed memory meanwhile really was paused, and said so.
- Each test of `writer_faults` has tens of threads, and one has 128. The thread that was to wake a writer after 300 ms came too late for that to be a short pause.

[Bug 136](bug-136-no-way-back-after-a-cut.md) had the same cause.

**Fix.** The tests were at fault, and farline is unchanged. No limit, timing, workload or seed of any test has changed.

- One thread carries all the links of a node (`failover/proxy.rs`), with the same delays, cuts and losses as before.
- The tests of `writer_faults` take turns. Each still runs all its cases side by side. One of them connected while its writer was stopped, which lengthened the pause, and now does that first.

**Tests.** With as much time taken away, all of those 27 passed, and no thread waited for the lock for long enough to be sampled. `writer_faults` passed twice.

**Checked by a tester who did not write it.** The new tests are as strict, and the proxy cannot make one pass wrongly. Two chance loads are gone: that of the `writer_faults` tests on each other, and that of a proxy that takes calls slowly.
The second showed that farline's callers do not back off, which [bug 136](bug-136-no-way-back-after-a-cut.md) describes.

**Cost.** `writer_faults` takes about 55 s, where it took 20 s.
