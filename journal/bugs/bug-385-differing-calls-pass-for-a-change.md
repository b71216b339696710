# Bug 385: a member took differing collective calls for an ordinary change

It was found by reading `meeting.rs` for the kind of bug 367. The test of differing calls asked only that some member be told.

**Cause.** The first member to see that the calls differed ended the generation. One that was asleep between two looks then got
`GroupChanged`, so its `run` joined again, and finished without the others and with no error.

**Fix.** All members read the same sums, so all know of the difference. They meet once more before any returns the error.

**Test.** `members_that_make_different_calls_are_told_so` has one member come late, and requires the error from all three.

**Cost.** None for calls that agree.
