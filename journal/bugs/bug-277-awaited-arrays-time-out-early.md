# Bug 277: an awaited array timed out after 4 s of its 30

A model that tested 49c0676d found it, with 100 tasks that each awaited 50,000 rows in a healthy cluster.

**Cause.** The fix of bug 214 kept a sum of the time that a call had used. An array added its wait in the queue to that sum
again on each turn that found no room.

**Fix.** There is no sum any more. A call has a `Deadline` (`crates/farline/src/time_left.rs`), on a clock that stands still
for the stops that `timeout_skips_stops` leaves out. A call of many steps has its timeout anew whenever one of its own has
ended. Those two rules answer the two reasons for which bug 214 did not take a deadline.

A plain read fixes its deadline only if it has to ask about a table, so that it reads no further clock. A load checks its
rows before that, since a billion of them may take longer than a short timeout. It now names the highest id that is out of
range, and no longer the first.

**Test.** `test_arrays_that_have_waited_keep_the_rest_of_their_time` in
`bindings/python/tests/test_awaiting_together.py`. Its first version passed on the old code, because the first array found
room at once. It now fills the room beforehand.
