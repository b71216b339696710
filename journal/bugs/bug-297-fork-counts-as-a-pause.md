# Bug 297: a program's own fork counts as a pause

A model that tested the fix of bug 189 found it. During a fork the watcher blocks in a page fault, which the kernel counts as
it does a stop. Allowing for the watcher's page faults mended it with 1 GiB of heap. With 3 GiB three calls of four still
failed, and the cause of that has not been traced.

It is open, and `checks/known/fork-counts-as-a-pause.py` shows it. The fix of bug 189 stays, since that bug gave a wrong answer.
