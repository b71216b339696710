# A call that fetches thousands of bounded counters can wait for over 5 s

**How it showed.** On 132 local nodes under kills and pauses, calls of 19,500 updates of bounded counters waited for up to 6.5 s. Two in three of those calls fetched each counter. That run has not been repeated.

**Cause.** A fetched value travels in the cut's ruling, and stays in the metadata until its writer has taken it, so that it survives a failover. A writer may have 4 KiB there, which is 400 values. So the call takes 49 commits, one after another.
With trips of 25 ms and a sequencer that stops, a story takes 10.7 s. The same updates with a condition and no fetch take one bit each, and end within the 5 s.

**Fixed later**, as [bug 220](bug-220-large-fetches-and-grown-tables.md). A newcomer is sent the metadata in one message, with the rulings of up to 8,319 writers. So a larger allowance would have to be shared out among the writers that are there, and the rulings of one cut are bounded at 64 KiB besides.

**Test.** `crates/protocol/tests/stories/cluster/large_calls.rs`.
