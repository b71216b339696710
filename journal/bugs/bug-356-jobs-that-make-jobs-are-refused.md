# Bug 356: jobs that made further jobs were refused after a change

A tester (a model) found it in Python. Long-lived threads walked a tree of small numbers through one queue, and `run` failed in 20 of 25
groups. 1839ed06 ran that program rightly.

**Cause.** An item counted as put back if it had the id of one of the last eight that its thread had taken, even in an earlier generation.
It then renewed nobody.

**Fix.** When an item changes a thread's work, the thread forgets what it has taken from that queue before.

**Test.** `a_job_may_make_one_that_its_thread_has_had_in_an_earlier_generation` fails without the fix.

**What is left.** Within one generation a new item can still have such an id. If it goes to a thread that has been idle since the last
change, that costs one more generation.
