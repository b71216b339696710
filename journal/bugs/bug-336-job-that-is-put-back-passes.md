# Bug 336: an old job that was put back in its queue passed the fence

A tester (a model) found it in Python. A thread was refused, and put its job back for another try. A second thread, whose last
job had been new, took it and committed it.

**Cause.** An item that was put back carried no work, so that a borrowed buffer would renew nobody (bug 172).

**The first fix, which was replaced.** Such an item carried the work that had put it back, for any taker whose first item had come from
that queue. A second tester (a model) had a server borrow a buffer as it started. Old buffers then fenced it for good, and the old job passed.

**The second fix, which was narrowed.** Any item that some work had put in the queue stayed old if work that was over put it back. A third
tester (a model) had a pool grow on demand. A buffer from before the change then fenced its server for good, where it had done so once.

**Fix.** That now holds only for a *job*, which is an item that has brought work to a taker with no job from another queue. It can only make
its next taker older. Any other item that is put back carries nothing, as before.

**Tests.** `an_old_job_that_is_put_back_stays_old` fails without the fix, `a_server_that_has_first_borrowed_a_buffer_follows_its_jobs`
with the first one, and `a_buffer_that_an_old_job_has_made_fences_its_server_only_once` with the second.

**What is left.** The tester also had each call of `work` start its own thread, which took a job that the last generation had left in
the queue. That job passes, since no item makes a thread older than the work that has started it. A new thread that takes a buffer from a
pool of the last generation makes the same calls. With the item deciding, `a_buffer_that_is_borrowed_from_a_queue_passes_no_work_on`
failed, and such a program would be refused once for each buffer. `checks/known/new-thread-takes-an-old-job.py` shows that. A job that is put back
in its own generation has no label either, and passes if a thread with new work takes it after the change.
