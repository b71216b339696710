# Bug 66: a thread that held the GIL made other threads' updates end as `Paused`

It was found by the review of 25be620. A waiting client took the GIL 20 times a second to look for signals, and stood still until
it had it.

Other threads than the main one now never look, since no handler runs there. For the length of a call on the main thread, Python
is asked to write each signal to a socket, and the GIL is taken only when one has come. An event loop that had asked for the same
gets its signals passed on. A callback, such as a transaction's closure, still needs the GIL.

The review also saw an array of very wide rows end as `Paused`, since a whole window was built without a poll. It now polls after
every 262,144 words. That change has no test, as the failure needs a slow machine.

The test is `test_a_thread_that_holds_the_gil_does_not_stop_a_call_that_waits`. Each call on the main thread costs about eight
more system calls.
