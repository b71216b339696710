# Bug 511: `initial=` gives a gone community's number to a new one

A tester (a model) found that the fix of bug 449 missed it, and acc21263 has it too. It is open. The highest community merged on the second day, and strangers got its number on the third.

**Cause.** An array of labels has nothing like the `.next` note beside a file. The manual promises lasting numbers for `--from`, and the call's own text only that those in `initial` are kept.

**Options, on paper only.** A number that rides on the array is lost when the labels are stored in a table, as the manual's example does. A further argument and result would be a feature.

**Test.** `checks/known/initial-gives-a-gone-number-again.py`, which is expected to fail.
