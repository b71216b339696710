# A Python thread that waited for a shared client got `Paused` on a crowded core

A tester found it, in an attempt to break [the fixes for stops in that wait](bug-new-load-handed-over-late.md). It is older than those, which seemed to make it more common.

**How it showed.** With 14 busy processes on the client's core, all of 48 updates that had waited for their turn ended as `Paused`, though nobody had been stopped. Nothing wrong was stored.

**Cause.** The waiting thread watched for stops itself. But each try at the lock gives the core away several times, and on a crowded core that looked like a stop.

**Fix.** A call that has to wait starts a `StopWatcher`, as a load does. That thread only sleeps, so it gets its core promptly.

**Test.** `test_a_thread_that_gives_its_core_away_while_it_waits_for_the_client_is_not_paused` in Python, in which each yield takes 0.4 s.

**Cost.** A call that finds the client in use starts a thread. One that finds it free does not. A tester saw no change with up to eight threads on one client, and a quarter fewer reads with 32.

**Checked by a tester who did not write it.** With 14 busy processes, none of 48 calls ended as `Paused`. With 40, eight of 272 did, which looks like bug 135 and was not traced.
At a limit on threads, the waiting call failed with a bare `BlockingIOError`. It now watches for itself there, as `test_a_call_waits_for_the_client_though_no_thread_can_be_started` shows.
