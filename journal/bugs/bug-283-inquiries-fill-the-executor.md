# Bug 283: awaited inquiries filled the loop's default executor

A model that tested 49c0676d found it. With 100 tasks in `outcome`, `asyncio.to_thread` waited for a whole timeout.

**Cause.** The fix of bug 241 left the client free, but each inquiry still slept in a thread.

**Fix.** An inquiry is an errand, as in [bug 278](bug-278-awaited-array-blocks-all-reads.md), and has no thread.

One case still keeps the client once the answer has come. For a group's update that was refused or half done, `outcome`
must read the ledger or send the other pieces, and does so as a blocking call would.

**Test.** `test_inquiries_take_no_thread_of_the_loop_s` in `bindings/python/tests/test_awaiting_together.py`.
