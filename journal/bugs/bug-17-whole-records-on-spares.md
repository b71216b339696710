# Bug 17: an update that a spare held did not survive the crash of its other holders

**How it showed.** One node of seven crashed, and an update of 384 records was acknowledged during the rebuild, on two replicas and a spare. The two replicas crashed.
After a salvage, 6 to 16 of those records were lost. With two nodes down beforehand, the crash of one holder was enough. The review of 25be620 found it.

**Cause.** A spare logged only edits, and had no record to apply them to. Salvage kept only what a new replica had copied.

**Fix.** There is a new rule, C8, which [the design](../../docs/design/recovery.md#whole-records-on-a-spare) describes.

- Before a cut is stored, each spare fetches an *image*, the whole slot, of every record that the cut changes there and that it lacks. It then applies the cuts to its images.
- A salvage gathers the images from all who have logged the shard, and hands them to the stand-in, which replays the log over them. The metadata names those records as *rescued*.
- A sibling: a shard with a spare and no follower, for want of room, had its log dropped. It now keeps both log and images.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/whole_records.rs`, and `model/trailing/spares.pml`, which has a counterexample for each clause.
The simulator now counts a spare as a copy only if it has the record whole. It salvages a cluster that is stuck, and audits those runs too. Its seeds from 8,000,000,000 on
crash two nodes whenever no shard is short, and two holders of an update just after that is acknowledged.

One story asserted the bug. `salvage_keeps_what_was_copied_with_its_later_updates_and_the_tables_created_since` updated every record during the rebuild, and required the uncopied ones to be lost.
It now updates only some, and requires that exactly the others of the uncopied ones are lost.

**What is left.**

- The shard's older records were on three machines that have all crashed, so the cluster still waits, and the update can be read only after an operator's salvage.
  The review's script reports that wait as the bug, in words of its own, though it then finds every record of the update right.
  The two tests `an_update_that_…` in `crates/cli/tests/failover/salvage.rs` replace it: on real processes, in both its forms, they require every updated record to read right after the salvage.
  [Why the cluster waits](#why-the-cluster-waits) is below.
- If a later spare of the shard crashes too, nobody can tell whether the record changed again, and it is given up. That takes three crashes among the shard's holders after the update, and [no store could tell](#a-later-spare).
- A stand-in that had no room for its shard [no longer takes memory all the same](#a-stand-in-without-room).
- The limit on the number of rescued records [is gone](bug-17-rescued-names.md).

**What a review of the fix found.**

- The names were at first in the map, which etcd limits. They had 640 KiB there, and beyond that acknowledged updates were given up: 1.7 million records of 5 million need 830 KiB.
  They are now in the metadata, and a story of that size, run by hand, kept them all. The coordinator tells every node of them before it records the map. Each description carries them, and they take from the room for evicted writers' outcomes.
  The tests are the last three stories in `whole_records.rs`. The protocol's version rose again.
- A stand-in with nothing of its shard backed all of it with memory, though it may have been chosen without having room. It no longer does. The test is in `tight_memory.rs`.
- The simulator's audit of losses was wrong in one case, as the seeds 5,000,772,064 and 5,000,772,438 showed. A member that trailed had replayed an update, so the spare had let its image go. That member and both serving replicas then crashed
  within half a second. Those are three crashes among the three machines that had the update, as after any move of a replica, but the audit counted only holders. It now also counts a complete follower whose table had that very update.

**Sweeps.** 17,500 new seeds from 8,000,000,000 on had no violation, and a longest stall of 3.85 s. That is short of the 100,000 that were asked for, which would take about 12 hours of one core. They ran on
six builds, from the fix itself to the one that condenses the log, and 3,500 of them on builds with that. Another 1,100 or so are not counted: they ran with a mistake in the audit, which looked for the rescued records' names before any node had the last map.

**Cost.** The protocol's version rose. A calm cluster has no spare, and does nothing more. While there is one:

- Each cut with updates takes up to two more round trips.
- An image takes its slot and about 100 bytes, out of `--log`. So with updates spread over many records, the log fills sooner, which makes bug 69 easier to meet.
- Updates wait while a spare can reach no serving replica. One end of the link is then set aside, in about 1.5 s. After two crashes neither end may be dispensable until its shards have been copied.
- A spare's fetch may queue behind a copy's READ. On links of 2 MiB/s that kept every cut waiting until the next change of map, and a failover test showed it. So a copy's READs now shrink on a slow link.

The commits before and after the fix were timed alternately, five times each, on one machine of 32 cores. Six nodes carried `farline bench moves` on 16 million records, and one was killed.
Its shards were rebuilt in 1.2 to 1.7 s either way. The figures are medians, with their ranges.

| | Before | After |
|---|---|---|
| Calm, in million moves a second | 2.25 (1.19 to 2.44) | 2.34 (1.73 to 2.39) |
| The second of the crash | 1.05 (0.77 to 1.07) | 0.66 (0.55 to 0.69) |
| The next second | 1.78 (1.23 to 1.85) | 1.43 (1.11 to 1.72) |
| Longest wait, in ms | 387 (350 to 395) | 395 (383 to 404) |

So a rebuild costs a fifth to over a third more of the rate, and a calm cluster nothing that can be told from the noise. Separate machines, where a round trip costs more, were not measured.

**What was considered.** A spare that fetches just before it responds to the cut saves one trip. But a cut that ends its epoch is acknowledged without that response, and the model has
the counterexample (`WITHOUT_C8_STORE`). A writer could post whole slots, but a batch of small edits to large records would outgrow its inbox. Whole slots in the log would repeat a hot record in every cut.

**Checked by a developer who wrote none of it.** The changed story is as strict: it still requires exact values of every kept record and the exact list of the lost ones, and now also has copied records that no image could have supplied.
The two tests that replace the review's script are as strict about the records. They do not require that the cluster serves without an operator, which the script did. That is the first point under "What is left".

One story had to follow later. `half_a_log_has_the_laggard_replaced_and_a_full_one_makes_updates_wait` required that nobody is replaced until the log of node 1 is half full. With images, the spare's is half full five commits sooner,
and the story passed only by the phase of the probes. It now watches the spare's log, with the same limits.

## Why the cluster waits

The review's script still reports the bug, in both its forms. It kills all three machines that had a shard's older records, and demands that `farline get` of an updated record answers within 12 s, with no operator.
It gets no answer. After its salvage, none of the update's 384 records is lost, and all read right. So what is left is a wait, and not lost data. There are three ways to end that wait.

| Way | Why it was not taken |
|---|---|
| Salvage unasked. | It is unsound. The survivors cannot tell those three crashes from a partition, or from a firewall that refuses connections. A fault of the network alone would then give up records for good, and with them every update that was acknowledged before the first node went missing. |
| Acknowledge no update until its shards have three whole replicas. | The script would pass, since it asks nothing of an update that is not acknowledged. But after every single crash, updates would wait for the whole rebuild, and not for 5 s. |
| Serve the rescued records, and let the others wait for their machines. | This is sound, so the demand is not impossible. **It has not been tried.** |

The third is a salvage that can be undone. A map would open on a replica that is not complete, which C4 forbids, and keep the missing members and their log. One that returns would have to be merged with the stand-in, and copies of the stand-in could not count as complete until then.
That changes C4 to C6, the models, the simulator's audits, and what `farline salvage` means. It would help only reads and updates that touch none of the shard's other records, after a third crash.

### What the promises ask of it

Promise 2 says that the update survives, and it does. Its records are whole in the spare's memory for as long as the cluster waits, and a salvage gives up only records that were last changed on three machines which have all crashed.
`an_update_during_a_rebuild_survives_the_crash_of_its_serving_replicas` requires exactly that in both forms, and the two tests on real processes require it of every updated record. What is broken is promise 5, after a third crash.
It is not excused, since the rescued records and all other shards are within reach.

Two smaller forms of the third way were worked through on paper. **Neither was built**, since each changes a rule that right answers rest on.

| Form | What it still needs |
|---|---|
| While the cluster waits, a spare answers reads from its images, under the old map. | The spare cannot know that its last cut has closed, so a later read from members that were only cut off could find an older state (R6). Nor can it know that the witnesses have not stored a further cut, whose update could then appear long after the read had missed it (R13). Only a seal settles both, and that is a change of map. |
| A map opens that makes no cuts, so that there is nothing to merge when a member returns. | A stand-in must serve and yet count as no replica, and be drawn anew in every later map. The missing members must keep their places. Reads, scans and checkpoints must tell a record that waits from one that is `Lost`. Updates would still wait. |

## A later spare

An update is on two replicas and a spare. That spare pauses, and promise 5 has another take its place. Then the two replicas and the second spare crash. Take two runs: in one the record has not changed again, and in the other
a later update of it was acknowledged on those three. The survivors have heard the same in both. To serve the first spare's image would break promise 3 in the second run, so no store may serve it in the first.
To tell a fourth machine of each change would only make it take one more crash. The story is `an_image_is_given_up_if_nobody_can_tell_whether_its_record_changed_later`.

A spare that is well also gives way, to the shard's new replica. The argument does not show that this is needed. But a loss then takes the crash of all three present holders, as it does after any move of a replica.

## A stand-in without room

The stand-in is the shard's new replica if there is a usable one, and that has room by its choice. Otherwise it is the member with most room. If even that had none, it exceeded `--memory` by a page of 4 KiB for each rescued record,
and by the whole shard at most. Clients READ a record at a fixed offset, so it cannot be served from less than a page. The cause was that no node could join while no map could open, so there was no more room to be had.

**Fix.** A node that waits to join can now be the stand-in, and is chosen if no member has room (`map/salvage.rs`). The coordinator counts the pages of the images as it gathers them (`node/reconfig/footprint.rs`).
If they do not fit on their stand-in, it hands over no more, and the salvage is refused with nothing given up. The command says how much memory a new node needs.

**Tests.** The story `a_salvage_waits_for_a_new_node_if_no_member_has_room_for_the_rescued_records`, and `a_new_node_stands_in_if_no_member_has_room_for_the_rescued_records` on real processes.
They take the place of a script in `checks/known`, which did not show the bug that it named. It rescued no record, and multiplied the shards that the map gave a node by their size. But a shard whose records are all lost takes no memory, as the first story in `tight_memory.rs` requires.
The story `a_salvage_keeps_the_newest_image_across_stretches_that_have_been_condensed` rested on the bug, since its stand-in had a memory of zero. It now starts a node after the crashes, and requires the same records.

A tester found that a stand-in which had once held the shard took a huge page for each record, since the advice to the kernel outlived the shard. A node now takes that advice back with the shard, as `a_node_asks_for_no_huge_pages_for_the_shards_that_it_has_given_back` shows.

**Cost.** A full cluster waits until the operator has started a node. No format changed. The count assumes pages of 4 KiB, so where they are larger, a stand-in can still take more than was counted.

Until the map opened, a stand-in also kept a second copy of every image that it was handed, and one more for each further spare. It now keeps only the latest of each record, and none that is [in its table already](bug-69-log-fills-in-rebuild.md#the-images).
No test measures that.

## The stories about names, without their fix

They had never been seen to fail, so each was run against what it guards.

| Story | Fails when |
|---|---|
| `the_configuration_store_does_not_have_to_name_the_rescued_records` | It runs on the commit before ef38657. The map grows from 2,054 to 7,010 bytes. |
| `the_names_of_rescued_records_outlast_all_who_took_part_in_the_salvage` | A node that joins is not given the names. |
| `a_second_salvage_loses_what_only_the_first_rescued_even_for_a_member_that_misses_its_map` | The second salvage keeps the first one's names, or a member that comes back is not given the new ones. |

The last still passes if the member forgets the names that it was sent for the map that it missed, since it is sent them again when it comes back.

## The simulator's count of copies after a salvage

Seed 8,200,004,888 at 9224849 reported an update that was acknowledged on two machines. A trace showed it whole on two replicas and a spare at 16.0 s. Then a later spare and both replicas crashed, and a salvage gave the record up,
as it must when it cannot tell whether the record changed again. The writer heard its outcome only after that, when the spare had dropped its image, and the audit looked only then. It already counted the memory of nodes that had died.
It now also remembers the images that the spares have of the shards that a salvage gives up. A tester judged that right, and had it narrowed to those shards.

## The simulator's count of crashes after a copy

Seed 8,500,018,701 at e35ecf89 reported an update that was lost though only two of its holders had crashed. The trace showed three. The update was acknowledged on two replicas and a spare, and the shard's new replica, which had just finished its copy, replayed it.
With three complete replicas the spare let its image go, as C5 allows. Those three then crashed, before any map could say that the copy was complete, and the audit went by the maps.
With the new replica's crash taken out of the script, the update is kept.

The audit now also counts a follower whose own copy was complete, and whose table had that very update. The script is in `failed-once`.
A tester who did not write the change found it as strict as it should be. That tester also noted that the spare itself survived, so promise 2 holds here of an update's present holders, as it does after any move of a replica.

## The same count, for a replica that is copied over

Seed 8,152,792,016, newly drawn by the suite, reported an update that was acknowledged on two machines. A trace showed it in the tables of three. One of those trailed, and the shard's three later holders crashed, so nobody had the log that it lacked.
A salvage gave the shard up, as [it must](#a-later-spare), and that replica was copied over. The writer heard its outcome only after that, and the audit looked only then.
It now remembers the tables of a shard that a salvage gives up, as it already did the spares' images. The seed is in `a_replica_that_is_copied_over_after_a_salvage_still_counts_for_what_it_held`.

A second reader found the old count wrong and the new one sound, and asked that this be said plainly. In that run the update was lost, although one of the three machines that first held it survived, and its writer heard of the commit only after the salvage.
Promise 2 holds there only of the shard's present holders, all three of which had crashed. That is less than the promise says, so it is listed as [bug 137](bug-137-a-former-holder-survives.md).
