# Python crashed when two greenlets switched inside their transactions' closures

The review of 25be620 suspected this, and a tester showed it. The transaction lies on its caller's stack and is found through a
thread-local pointer. Greenlets share both, so one followed a pointer into a stack that had been swapped out.

Sinks that overlapped upset PyO3's count of attachments in the same way. While one greenlet is in any callback, the others of its
thread now get an `InvalidError` from each call that takes one, and from that callback's transaction. Nothing is changed by such a
call. To let them overlap would need a transaction that does not borrow its client, which was not tried.

The tests are `test_greenlets_do_not_reach_into_each_others_transactions` and `test_callbacks_of_greenlets_never_overlap`, for
which the package's checks now install greenlet.
