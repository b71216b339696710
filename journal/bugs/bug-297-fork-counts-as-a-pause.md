# Bug 297: a program's own fork counts as a pause

A model that tested the fix of bug 189 found it. During a fork the watcher blocks in a page fault, which the kernel counts as
it does a stop. Allowing for the watcher's page faults mended it with 1 GiB of heap. With 3 GiB three calls of four still
failed, and the cause of that has not been traced.

**Cause.** A trace of the watcher's counts showed one block for each fork, however many page faults came with it. So the count was
right. But a fork of 3 GiB took 76 to 333 ms on a busy core, and any gap of over 250 ms was a stop. The guess that the watcher
also waited for the allocator's lock was wrong.

**Fix.** Handlers of `pthread_atfork` count the forks, and the processor time of the thread that makes each. A fork of 10 ms or more
allows for one block, and its time is added to the 250 ms. Page faults are no longer allowed for. That closes a hole, since any
page fault of the watcher, such as the kernel's balancing of memory causes, could hide a brief stop.

**Not built.** The whole process's time cannot stand for the fork's, since many busy threads would then excuse a real stop. A third
thread that sleeps for ever would be woken only by stops, and so tell them exactly. The guide promises at most two threads.

**Tests.** `only_a_long_fork_excuses_one_block_and_its_own_length` and `a_page_fault_hides_no_stop` in `lookout.rs`.

**What is left.** If a long fork does not block the watcher, a brief stop in the same 20 ms passes for that block.

A tester then had eight forks of 3 GiB in a row end all of 13 calls as `Paused`, and single forks 3 of 6, on cores that other work
kept full. `checks/known/fork-counts-as-a-pause.py` shows it.

**A try that failed.** The first guess was that the gaps add up to a standstill, since no verdict is given while any fork is under way.
So the watcher was made to acquit the forks that had ended, while the next ran. The script still showed the bug in 3 runs of 3, as it
did in 2 of 2 without that. The change was not kept.

**Cause.** A trace of the verdicts showed that forks in a row block the watcher more than once each: 10 blocks in 7 forks, and 8 in 6.
The forks took 0.1 to 0.35 s. Which further locks it meets was not traced.

To allow two blocks for each fork would probably end the bug. It was not done, since a real stop is one block too, and would then pass
unnoticed in any series of forks. That would trade a right answer for fewer errors.

The brief stop has the test `a_brief_stop_just_after_a_long_fork_is_a_stop`, which is expected to fail. It stands a second block in for the stop, as its neighbours do.
