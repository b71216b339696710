# Bug 339: the thread that had forked a member was never fenced in it

A tester (a model) found it with `multiprocessing`. The parent had loaded a table. In the child, another thread joined, and the
main thread's old job committed.

**Cause.** Each thread remembers its id. A forked child inherited its parent's, which no list of the child's threads has. So it
passed for a thread that was started after the change.

**Fix.** The id is remembered together with the process (`farline/threads.rs`). The other values that a thread keeps hold no id,
or check the process already.

**Test.** `the_thread_that_has_forked_a_member_is_fenced_in_it` in `test_fence.py` fails without the fix.

**Cost.** One `getpid` wherever the thread is asked for.
