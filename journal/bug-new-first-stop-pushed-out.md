# A Python update that waited for its client forgot its first stop, and landed late

A tester found it, in an attempt to break [the fix for a process at its limit on threads](bug-new-waiting-thread-yields.md), which had brought it about.

**How it showed.** A process at that limit was stopped for 0.15 s, and a second later for 0.6 s, while an update waited for a shared client. The update committed 2.26 s after the first stop, over a newer value, in 12 runs of 12.

**Cause.** The list of gaps keeps only the last 1.1 s of them. The pause was added before the first stop was looked up, and so pushed that out, if there were many short gaps between the two.
A thread that watched for itself made such gaps, since it slept for 50 ms at a time. A machine that stutters would make them under a `StopWatcher` too.

**Fix.** `Queueing` looks the first stop up before it adds the pause. A thread that watches for itself sleeps for 10 ms, as a `StopWatcher` does.

**Test.** The last case of `short_gaps_just_before_a_pause_in_the_queue_are_its_first_stop` in `crates/farline/src/handover.rs`.

**Cost.** None was seen. At that limit a `load` still raises the system's `BlockingIOError`, before it has changed anything.
