# Bug 385: a member took differing collective calls for an ordinary change

It was found by reading `meeting.rs` for the kind of bug 367. The test of differing calls asked only that some member be told.

**Cause.** The first member to see that the calls differed ended the generation. One that was asleep between two looks then got
`GroupChanged`, so its `run` joined again, and finished without the others and with no error.

**Fix.** All members read the same sums, so all know of the difference. They meet once more before any returns the error.

**Test.** `so_is_one_that_looks_only_after_the_other_has_found_out` holds one member up between two looks. A first test, in which a
member only came late, passed without the fix too: a waiting member of a small group looks every 20 ms, and the change took longer.

**Cost.** None for calls that agree.
