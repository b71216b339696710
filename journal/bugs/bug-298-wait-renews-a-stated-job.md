# Bug 298: a job that had named its generation passed the fence after a wait

A model that tested the second fix of bug 172 found it. That fix hands a `join` back to whoever waits for its caller, and did so
even to a job that had called `work_for`. The first try spared only such jobs, and the finder saw that one which the library
had dated itself still passed. Now no wait renews either. That costs nothing.

`test_a_job_that_has_named_its_generation_stays_in_it_after_a_wait` and the test after it fail without the fix.
