# Bug 446: `outcome` said that nothing had changed, of an update that had happened

A tester (a model) found it in acc21263. An update was in flight across a stop, `outcome` failed with `WentBack`, and the worker sent it again, so one deposit counted twice.

**Cause.** `outcome` gave the error that every other call gives after a restart, and that error means that nothing has changed. It also waited out its whole timeout first.

**Fix.** It fails at once with `Unknown`, which names no update. With the id in it, a loop that asks until it knows would spin for ever.

**Elsewhere.**

- A group's `commit` and `close` passed on `WentBack` and `Stopping` from their last wait, when the stage may have been committed. They now give `Unknown`, as `commit` did after a timeout.
- An old client's first change of the tables gave `Unknown`, though nothing can happen to an order that never had a ticket. It now gets `WentBack`.
- After a salvage or a repair, an old client's first `open_table` succeeded, since nodes describe themselves to anybody. It now gets `WentBack`.

**A group's creation** passed on the error of a step that follows its first table. It now gives `Partial`, and the same call completes the group.
To make both tables in one order would not do, since the plan is written by an update after that. `Invalid` and `NoSuchTable` stay, since the group is then another's or gone.
`a_creation_that_fails_after_its_first_table_says_so_and_can_be_completed` shows it.

**Tests.** `an_update_that_was_in_flight_stays_unknown`, `a_commit_that_has_happened_does_not_end_as_though_nothing_had_changed`, `a_first_change_of_the_tables_is_known_not_to_have_happened`,
and `a_client_and_its_handles_from_before_a_repair_are_refused_and_change_nothing`.
