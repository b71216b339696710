# Bug 135: a client that is starved of its core can get `Paused`, though nothing stopped it

This was fixed by [a thread of the client](../a-thread-for-the-client.md), which notes that the process runs however long a turn takes. Its test is in `cli/tests/client/away.rs`. What follows is from before that.

This is open. The check of the promises at e35ecf89 found it.

**How it shows.** In three of eight runs of the audit's scenarios of overload, some updates ended as `Paused`. The guide says that the library's own work is no pause. The error was true in that none of those updates happened.

**Cause.** Each of the 41 clients that were traced had 5 to 11% of a core, and tens of thousands of operations in flight. One `poll` with 16 to 111 ms of work then took 0.23 to 1.06 s. By the code, the client notes that it runs only at the start of a turn,
so a long turn is a gap like any other, and what then queues for 1.5 s lapses, as in [bug 94](../README.md#bugs). The gaps themselves were not measured.

**No fix has been tried.** The lookout of `farline/src/own_work.rs` could be posted whenever many operations are in flight. But that changes what counts as a pause for every busy client, and the 2 s rest on that.
The bug was found too late to check such a change, and it errs on the safe side.

**Test.** The audit's `overload-ends`, which is expected to fail, and does so only now and then.
