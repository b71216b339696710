# A Python update that waited for its turn outlasted a stop

Found by a tester of the clients. It is a sibling of bug 64.

**How it showed.** Threads shared a client. While one exported, three called `update`, and the process was stopped for 4 s. Another client wrote newer values. On waking, the three updates committed over those.

**Cause.** An update counted as handed over only when its thread got the client, so a stop before that was nobody's.

**Fix.** A thread that waits for its turn looks at the clock 20 times a second. If it finds a gap, its call counts as handed over before the gap, and the usual rules for a pause apply. The wait itself is no pause. It no longer asks for the GIL unless a signal has come, since a wait for that would look like a stop.

**Test.** `test_a_stop_ends_an_update_whose_thread_waits_for_its_turn_at_the_client` in `bindings/python/tests/test_processes.py` failed before the fix.

**Cost.** Two readings of the clock in each call, which were not measured.
