# Bug 488: a refused `deposit` had dropped the last depot

A tester of the clients (a model) found it in acc21263. The call ended with `TooLarge`, and `withdraw` then found no table.

**Cause.** It dropped the earlier depots before it made the new one.

**Fix.** It makes the new one first.

**Test.** `a_deposit_that_does_not_fit_leaves_the_last_one`.

**Cost.** For a moment the cluster needs room for the new depot beside those that it replaces.
