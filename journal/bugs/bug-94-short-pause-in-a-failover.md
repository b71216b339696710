# Bug 94: a short pause during a failover ends updates as `Paused`

This [follows from promise 4](bug-197-paused-with-no-stop.md), and is no longer counted as a bug. The check of the promises found it.

**How it showed.** The machines of the sequencer and of etcd's leader lost power, and a loader was stopped once for 0.4 s. In three failovers of eight, its updates ended as `Paused`. The guide used to say that such a pause costs only time (D29).

**Cause.** It is the price of the fix of bug 65: an update that cannot appear within 2 s of its writer's stop must never appear. [That account](bug-65-slow-failover.md#what-a-short-pause-costs) says what was given back, and why the two promises cannot both be kept.
A caller that prefers the guide's sets `resend_after_pause`.

**Test.** The audit's scenario `short-pause-in-failover`, which is expected to fail. The audit used to allow `Paused` in any client that had ever been stopped. It now requires over 1 s of pauses within the call.

**A sibling in Python.** A tester found that one stop of 0.3 s ends an update as `Paused` after 1.25 s, if it waits for a client whose other thread sleeps in a sink. The update is dated from its stop, and the engine counts the other thread's absence as its pause.
That errs on the safe side, and no fix was tried, since each earlier change to that count let some update land late. `checks/known/wait-for-a-shared-client.py --stop` is expected to fail.
