# Bug 514: a group's creation said that nothing had changed, after a restart in its middle

The sweep of faults over every step found it. After a stop or a power cut at one step, `Group::create` failed with `NoSuchTable("#356402757")` or with `Invalid`, though it had made the board and the roster.

**Cause.** It writes the plan through a second client, which connected to the next cluster and did not know the first one's table. Those two errors are taken to mean that the group is another's or has been removed, so they did not become `Partial`.

**Fix.** If the second client fails, the caller's own reads the roster, and its error comes first. That is `WentBack`, which becomes `Partial`. A member's thread, the only other second client of a call, already did so.

**Test.** `a_groups_creation_by_a_restart_as_it_connects_again`.

**Cost.** One more read, after a failure.
