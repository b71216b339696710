# Bug 505: a change to a field of `update_each`'s result was lost

A tester (a model) found it in the fix of bug 451, before any release had that. A retry loop set `outcomes["committed"][again]`, which changed nothing, and so paid five times.
`outcomes == True` was false for every row, where acc21263 raised.

**Cause.** A field was a fresh, writable copy, and a row left any other comparison to Python, which calls it false.

**Options.** No structured array meets bug 451. A refused row must have `refused` set, so a plain array's compiled code calls it true, and its `tolist` makes a tuple.
A field that writes through would have to catch `put`, `copyto` and every view of itself, and whatever it missed would again be lost in silence.

**Fix.** A field is read-only, and to compare a row with anything but a row raises. Whole rows can be assigned.

**Test.** `test_no_change_to_outcomes_is_lost_and_no_comparison_misleads`.

**Cost.** A program that assigns to a field, or needs the records' dtype, now fails with an error, and must be changed. The changelog says how.
