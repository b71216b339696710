# Python crashed when two greenlets switched inside their transactions' closures

The review of 25be620 suspected this, and a tester showed it. The transaction lies on its caller's stack and is found through a
thread-local pointer. Greenlets share both, so one followed a pointer into a stack that had been swapped out.

While one greenlet is in a closure, the others of its thread now get an `InvalidError` from `transact`, and from that closure's
transaction. Nothing is changed by such a call. To let them overlap would need a transaction that does not borrow its client,
which was not tried.

The test is `test_greenlets_do_not_reach_into_each_others_transactions`, for which the package's checks now install greenlet.
