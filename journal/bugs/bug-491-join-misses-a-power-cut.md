# Bug 491: an old client's `join` failed with `Failed` after a power cut

A tester of the clients (a model) found it in acc21263. That error advises trying again, which could never help.

**Cause.** The member's thread connects a client of its own, which refused the old tables.

**Fix.** When the thread has failed, `join` asks the program's client, and passes on its `WentBack`.

**Test.** `a_member_that_joins_only_after_a_power_cut_learns_of_it`.
