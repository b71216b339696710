# Bug 68: with the documented memory, two crashes stopped updates for good

**How it showed.** Seven nodes had just the `--memory` that the guide asked for, and two crashed. Four shards never got a third replica, and every update timed out.
In a cluster with no room to spare, one crash was enough. The review of 25be620 found it.

**Causes.** There were three.

- Room is counted in whole shards, and the formula did not round.
- New replicas are placed one by one, so the last room could be left on a machine that already had the shard which was short.
- A map took no updates unless every shard had three replicas, complete or planned. That dates from when a spare held only edits.

**Fix.**

- [The formula](../../docs/operations/sizing.md) counts whole shards.
- When nothing is being copied and a shard has no place, another shard's replica moves to the member with room, and the next map uses the place that it leaves (`Loads::make_room`).
  One move is always enough. If no member that could take the shard has anything that the machine with room lacks, then that machine has every shard.
- Updates need only three holders. Since [bug 17](bug-17-whole-records-on-spares.md) a spare has each changed record whole, so they are on three machines. They wait only when a log is full, which is what is left of [bug 69](bug-69-log-fills-in-rebuild.md).
  A restore still waits for room, since it would drop the old tables and then fill a spare's log.

**Tests.** `crates/protocol/tests/placement/tight.rs`, and the stories in `crates/protocol/tests/stories/cluster/tight_memory.rs`.

Two tests asserted the bug, by requiring that updates wait when memory is short. `two_machines_or_too_little_memory_take_no_updates` and
`when_memory_is_short_of_three_copies_dropping_a_table_lets_updates_go_on` now have other names, and require that updates go on while the shards stay short. They check all else that they did.

**Cost.** A shard that has to wait for a move stays short for two more copies of a shard. With no room, updates take the spare's extra round trips for as long as that lasts, and `/health` no longer
reports it until the log is full: `short_shards` does. No format changed.

**What was tried.** A search for chains of moves of any length. No case could be built that needed a second move, and the argument above says why.
