# Bug 336: an old job that was put back in its queue passed the fence

A tester (a model) found it in Python. A thread was refused, and put its job back for another try. A second thread, whose last
job had been new, took it and committed it.

**Cause.** An item that was put back carried no work, so that a borrowed buffer would renew nobody (bug 172).

**Fix.** Such an item now carries the work that has put it back, and can only make its taker older. It counts only for a taker
whose first item came from that queue. So a server that takes a job and then borrows a buffer keeps its job's generation.

**Thought through, and not built.** To keep the item's first label has one old buffer fence a server for good. To go by the putter's first queue has
threads that only borrow buffers fence the servers that share those.

**Tests.** `an_old_job_that_is_put_back_stays_old` fails without the fix. `a_buffer_that_is_put_back_renews_nobody_and_fences_no_server`
guards the other side.

**What is left.** The tester also had each call of `work` start its own thread, which took a job that the last generation had left in
the queue. That job passes, since no item makes a thread older than the work that has started it. A new thread that takes a buffer from a
pool of the last generation makes the same calls. With the item deciding, `a_buffer_that_is_borrowed_from_a_queue_passes_no_work_on`
failed, and such a program would be refused once for each buffer. `checks/known/new-thread-takes-an-old-job.py` shows what is left.
