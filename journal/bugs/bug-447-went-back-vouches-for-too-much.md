# Bug 447: `WentBack` said that nothing was lost, when something was

A tester (a model) found it in acc21263, in three ways.

**Causes.** A refusal that the witnesses vouch for shows a record's state, but its cut did not count as seen. Nor did the table behind a `TableExists`.
And the new cluster compared cuts across a forced restore, though cuts go on counting through one.

**Fix.** A refusal's ground counts as seen. After `TableExists` or `TooLarge` the client fetches the tables, which count as any description does.
The client also tells the new cluster how often the tables had changed when it was first shown one. If a restore has begun since, only that checkpoint's cut is vouched for,
and only if it follows no other such restore and no salvage. Otherwise the cluster says that it cannot tell.

By reasoning, the old rule also erred the other way: a client that had connected after a forced restore was held to that checkpoint's cut until another was taken.

**Tests.** `what_a_refusal_has_shown_counts_as_seen`, and `a_forced_restore_counts_for_those_who_were_there_before_it_through_any_later_stops`.

**Cost.** One more round trip for a refused creation. `Request::Kept` has another field.
