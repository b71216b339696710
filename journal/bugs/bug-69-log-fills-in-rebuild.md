# Bug 69: after one crash, a full log made updates wait for over 5 s

The review of 25be620 found it. **It is fixed wherever some node has room for the shards, and open where none has.** There it now holds up [only the shards that lack room](#a-full-spare-stopped-every-shard).

**How it showed.** One node crashed under a steady load. The log filled before the rebuild was over, and updates then waited until another shard had been copied, which was 7 to 15 s in a scale model.

**Cause.** The log of every under-replicated shard was kept from the crash on, though a node copies one shard at a time.

**Why the obvious fix was not made.** It is to keep no log for a shard whose copy has yet to begin. But a member that is `lost` may only be cut off, and its records with that log are then the shard's third copy.
Without the log, two crashes would lose records that a living machine still has.

**Fix.** Since [bug 17](bug-17-whole-records-on-spares.md), a spare has an image of every record that has changed, and those lead the lost member to the same state as the edits would.
So a node that has used half its budget [condenses](../../docs/design/recovery.md#the-log) the log: it drops the edits that only members which are being replaced could want.

- A member that has to take over is sent the images in their place, and the map says that it has no earlier snapshot.
- A member that comes back while the shard is served copies it again. That used to give up its old base, which now stays usable until the copy is whole. Otherwise two crashes during that copy would have lost the shard.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/condensed_logs.rs`. The Spin models do not have condensing. Ordinary simulated runs seldom reach it, so it was also swept with a build that condensed always,
took a member for lost after 0.4 s, and copied slowly. Of its 4,500 seeds none had a wrong history. Twelve ran out of time: four stalled with a full log, and eight were still copying. Six of those eight were run again with more time, and passed.
One more was reported as a loss, since the simulator did not try a salvage when only a member that trailed was left. It now does, if no cut was made without that member, and that run then loses no update.

**Cost.** The protocol's version rose. Nothing changes below half of `--log`. Above that, a member that was `lost` or `behind` copies its shards when it comes back, where it replayed them. If it has to take over, pinned snapshots of
its changed records end as too old.

## The images

**How it showed.** The images cannot go, since they are the third copy of the updates. So the log still filled if about 4 million different records changed on one spare before their shards had been copied,
though that spare had gigabytes set aside for those very records. 
In a scale model on real processes, with four nodes, a table of 1 GiB, links of 16 Mbit/s and `--log 1MiB`, an update waited 8.9 s once 30,000 records had changed.
With the fix, 106,000 changed, the longest update took 1.1 s, and no log was over half full. Each was run once.

**Fix.** A spare that is also the shard's new replica [moves its images into the table](../../docs/design/recovery.md#whole-records-on-a-spare), where a bit for each slot marks them. Nothing new has to be true for that to be safe:
a copy has slots from different cuts anyway (C6), and vouches for no snapshot (C7). Four things had to be added.

- The copy must not write a slot that it read earlier over an image.
- The marks are kept apart for each unbroken time as the spare, since an image from an earlier time may be out of date.
- None moves while its node is sealed. In the first draft a stand-in could then write a former spare's older image over its own, and serve that. Its author found this before it landed.
- The memory of a shard that moves away is given back only when its images are no longer needed. No test has this case.

The images move only once the log is a quarter full, so an ordinary failover runs as it did. They do not move while the table's memory is being touched for the first time, or the cuts would wait for that.

A sibling: an image on the heap was counted as its slot and 96 bytes, but its place in a tree and a queue and the allocator's heading take up to about 144. That is now what is counted. It is worked out from the sizes, and was not measured.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/spare_in_place.rs`. Four fail if no image moves, and each of the other three fails without one of the first three points above.
The simulator ran 3,000 new seeds, and 3,000 more on a build whose images always moved at once.

**Cost.** No format changed. The marks take up to 1/512 of the shard's memory, outside any budget. With no room for the copies, a log now fills after about a fifth fewer records, since it is counted in full.

## The shard that is being copied

**How it showed.** Reading the code showed it, and then a story: one shard took 11 s to copy under steady updates, with a log of 200 kB, and updates waited for the rest of the copy. A drain did the same, with no fault at all.

**Cause.** A copy replayed nothing until it had every slot. So all the edits of its shard since it began had to be kept, and those cannot be condensed.

**Fix.** After each 0.5 s a copy rests for an *interlude*, in which it replays the log onto the slots that it has, and passes over the others (`node/recovery/copying.rs`). Those come later from a replica that has applied the same cuts, which the copy checked
already. This is C6 as the Spin model `copying.pml` has always had it. The code does the two by turns, since a slot that is read before a cut and installed after that cut's replay would miss it. For the same reason no interlude begins while
torn slots are being read again, and what has come of an unfinished cut is asked for again in the next. An interlude whose log does not come for 1 s is given up, so that it holds no copy up for good.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/long_copies.rs`. All three fail without the fix, since an update waits. The simulator passed 3,000 new seeds on a build that had an interlude after every READ.

**Cost.** No format changed. A copy under updates stands still for about two round trips and 20 ms in each 0.5 s, besides the replay, which it had to do anyway. That is reckoned, and was not measured. If half a second's changes fill a log,
updates still wait until the next interlude.

## A slow member that is drained

A tester found this.

**How it showed.** One machine of four was slow, and the operator drained it. The log filled, and updates waited for 6 to 9 s at a time. Without the drain it never filled.

**Cause.** The log was condensed for members that are `lost` or `behind`. A drain makes such a member `draining`, and its shards are then copied elsewhere just the same, but its slow replay held the edits back.

**Fix.** The edits are kept only for active members and those that are merely `late`, which is how the rest of the map's code tells who is being replaced (`edits_floor` in `map/survey.rs`).

**Test.** `so_they_do_while_a_member_that_is_being_drained_gets_no_log_and_it_is_still_a_copy` in `condensed_logs.rs`.

**Cost.** Above half of `--log`, a `draining` member that has to come back copies its shards where it replayed them, as a `lost` one does.

## A full spare stopped every shard

A developer found this while judging what was left.

**How it showed.** With no room for a lost node's shards, one spare's log filled, and every update in the cluster waited for good. That included those of shards with three replicas, which need no log.
On 64 machines that is 95% of the shards, and the promise of 5 s excuses none of them.

**Cause.** The sequencer's only answer to a full log was to take no batch. It cannot tell which shards a batch changes, and a writer's batches go in order.

**Fix.** The map now [closes](../../docs/design/recovery.md#the-log) the shards that would add to such images, and writers keep the updates that touch them out of their batches. The change of map takes back the batches that were waiting.
An update that times out there now ends as `TimedOut`, with the reason, where its outcome was unknown.

**Tests.** The three stories in `crates/protocol/tests/stories/cluster/closed_shards.rs`, all of which fail if no member ever says that it is full. The simulator's nodes always have room, so it does not reach this.

**Cost.** The protocol's version rose. A full member may exceed `--log` by a quarter. If it fills that with the images of a member that is set aside meanwhile, those are counted apart too, up to twice `--log` in all.
There is one more change of map when a log fills, and one when it has room. While a shard is closed, a writer looks through its waiting updates before each batch, and parked ones count among its operations in flight.

**A burst could still stop every shard.** A tester found it. With `--log 1MiB`, one update of 50,000 records left 3 MiB of images on each spare. Only twice the budget was counted apart, so the rest kept the log full for good.
A first fix raised that limit by what was there when the map first called the member full. Another tester then stopped every shard with a second burst, which came while one more node was failing.
The limit now rises by whatever a burst has overshot, under any map. The stories are `so_they_do_after_one_update_has_filled_the_log_many_times_over` and the one after it. Each failed before its fix.
The cost is that a node which has overshot its budget may take 1.25 times `--log` on top of that, where it took no more.

**What was rejected.** A full spare could hand its shards to another member with room in its log. But the updates that it holds would then be given up if that member crashed with the two replicas, since
[nobody could tell](bug-17-whole-records-on-spares.md#a-later-spare) whether they had been overwritten. That buys time with a risk to acknowledged updates.

## Open

If no node has room for the lost shards, their images stay on the heap. Their updates wait once about 4 million different records of 96 bytes have changed on one spare, at the default `--log`.
The test is `checks/known/images-fill-the-log.py`, each of whose updates touches every shard.

**No store can end that wait.** Promise 2 puts each acknowledged update in the memory of three machines, and any two may crash, so each of the three needs every changed record whole. Records may hold any bytes, so they cannot be compressed.
Once all have changed, that is three copies of the table. If the survivors are allowed less, a store must exceed its memory, acknowledge on two machines, or make some update wait.

**A store could wait later, and less.** These are not excused, and have not been tried.

- An image of a record of 96 bytes counts as 272. Packed, nearly three times as many would fit. The test's records have only 8 bytes, so its table would then fit whole, though three copies of its slots take 55 MiB and its survivors are allowed 51.
- A record of a closed shard that has an image already could be changed again at no cost. But a writer does not know which records those are.

A narrower case can also fill a log: the images of a member that is only `late` have no new replica to move to, until half the log has it replaced. That they could hold updates up even after that was [bug 129](bug-129-images-of-former-spares.md).

Merely lending the table's memory to the log was rejected: the allocator need not give it back when the copy begins, and a node could then run out of memory in the middle of a rebuild.
