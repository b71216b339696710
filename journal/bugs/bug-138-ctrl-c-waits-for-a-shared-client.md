# Bug 138: Ctrl-C does not end `result()` while another thread has the client

This was fixed with [a thread of the client](../a-thread-for-the-client.md): a result needs no turn, and Ctrl-C ends only that array's updates. Its test is in Python's `test_away.py`. What follows is from before that.

A tester of the clients found it.

**How it showed.** One Python thread was in a transaction of 4 s. The main thread called `PendingUpdates.result()` of the same client, and Ctrl-C ended that 3.7 s later, in four runs of four. `update` and `update_each` end within 0.1 s.

**Cause.** The updates are already in flight. To say which of them happened, the interrupted call must end them (`abandon`), and for that it waits for the client once more.

**No fix was tried.** To raise at once would leave updates in flight that the error cannot name, and that could commit afterwards. That is worse than the wait.

**Test.** `checks/known/wait-for-a-shared-client.py` is expected to fail.
