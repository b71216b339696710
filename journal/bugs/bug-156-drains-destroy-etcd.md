# Bug 156: drains destroyed etcd or its quorum, while status said that all was well

A model that tested 1839ed06 found it.

**How it showed.** Five machines of ten were drained together, and no member of etcd was left. Or two of eight were lost and a third was drained, which left two of four members. The next crash then stopped the cluster for good.

**Cause.** A drained machine removed its member and its data with no look at who was left. Nothing that an operator sees ever asked etcd.

**Fix.** `Scene::next_step` in `cli/src/start/seats` decides every change, and has the rules. They also cover [164](bug-164-members-share-a-machine.md) and [165](bug-165-dead-member-keeps-its-seat.md).
`farline drain` waits for the handover, since operators switch a machine off when that command returns. Status, `/health` and the metrics ask each member for a read.

These facts come from etcd's source, at 3.4.23 and on the branches of later releases:

- A change of members cannot be made conditional. So a lock with a lease would not stop a supervisor that wakes late. Instead a removal is first entered in a ledger by compare-and-swap, is never taken back, and is finished by anybody. An id is never used again, so a late request does nothing.
- 3.4 lists members from local knowledge. So the list is taken from the member that has just served a read.
- There is one learner at most, by default in 3.6 too. It answers only reads that need no quorum.
- A leader that is removed does not hand over. So the lead is moved first.
- A new member asks each of the others in turn as it starts, and waits up to 10 s for one that hangs. So one that has gone is removed before its successor is added, which cannot make the quorum harder to reach.
- `--strict-reconfig-check` asks for links that have stood for 5 s, which every start of a machine would have to wait for. It stays off.

Only 3.4.23 was run, since no later release could be had.

**A wrong guess.** A supervisor that misses the replacement of all five was to ask its own node for the others. But a node gave directions only in a large cluster. It now does so in any, which also fixed [230](bug-230-no-checkpoint-without-etcd.md).

**Tests.** `seats/tests.rs` runs the decisions against a model of etcd, with each carried out some time after it was made. `cli/tests/start/seats.rs` has `etcd_outlives_the_drain_of_all_its_machines_at_once`,
`a_drained_machine_keeps_its_member_until_the_others_can_do_without_it` and `status_health_and_metrics_say_how_etcd_stands`.

**Cost.** A drain of a machine with a member takes some seconds longer, and over a minute while another member is silent. A status waits 1.5 s for a member that has just fallen silent, and 4.5 s if there is no quorum.
Each supervisor with a member asks all members twice a second, and each node with `--metrics` does so every 5 s.
