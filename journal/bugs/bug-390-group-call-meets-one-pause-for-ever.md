# Bug 390: a group's call in Python met the same pause for ever

The drawn loops of `test_loops.py` hung in 1 run of 72, and then in 4 of 84 under more load. Eighty runs of the first seed that had hung did not.
In each case one member was inside `claim` with its client's turn, while its heart beat on, and all the others waited for it in `join`.

**Cause.** A call that waits for its turn at a shared client counts from the start of that wait, so that a stop of the process meanwhile ends
its update. The group sends its own updates again after a pause, but each try counted from the same moment, and so was ended too.
The code is the same at 3f631199.

**Fix.** Each of the three places that try again after a pause first lets go of that moment. The program's own update keeps it, since
`apply` and `finish` take theirs on before anything else.

**Test.** `test_a_call_goes_on_after_a_stop_while_its_thread_waited_for_the_client` hung without the fix, for `claim` and for `commit`.
