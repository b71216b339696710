# Bug 69: after one crash, a full log made updates wait for over 5 s

The review of 25be620 found it. **It is fixed for the edits, and open for a spare's images.**

**How it showed.** One node crashed under a steady load. The log filled before the rebuild was over, and updates then waited until another shard had been copied, which was 7 to 15 s in a scale model.

**Cause.** The log of every under-replicated shard was kept from the crash on, though a node copies one shard at a time.

**Why the obvious fix was not made.** It is to keep no log for a shard whose copy has yet to begin. But a member that is `lost` may only be cut off, and its records with that log are then the shard's third copy.
Without the log, two crashes would lose records that a living machine still has.

**Fix.** Since [bug 17](bug-17-whole-records-on-spares.md), a spare has an image of every record that has changed, and those lead the lost member to the same state as the edits would.
So a node that has used half its budget [condenses](../docs/design.md#the-log) the log: it drops the edits that only members which are being replaced could want.

- A member that has to take over is sent the images in their place, and the map says that it has no earlier snapshot.
- A member that comes back while the shard is served copies it again. That used to give up its old base, which now stays usable until the copy is whole. Otherwise two crashes during that copy would have lost the shard.

**Tests.** The stories in `crates/protocol/tests/stories/cluster/condensed_logs.rs`. The Spin models do not have condensing. Ordinary simulated runs seldom reach it, so it was also swept with a build that condensed always,
took a member for lost after 0.4 s, and copied slowly. Of its 4,500 seeds none had a wrong history. Twelve ran out of time: four stalled with a full log, and eight were still copying. Six of those eight were run again with more time, and passed.
One more was reported as a loss, since the simulator did not try a salvage when only a member that trailed was left. It now does, if no cut was made without that member, and that run then loses no update.

**Cost.** The protocol's version rose. Nothing changes below half of `--log`. Above that, a member that was `lost` or `behind` copies its shards when it comes back, where it replayed them. If it has to take over, pinned snapshots of
its changed records end as too old.

**Open.** The images themselves cannot go, since they are the third copy of the updates. Each takes its slot and about 100 bytes. So the log still fills if over about 4 million different records of 96 bytes change
on one spare, at the default `--log`, before their shards have been copied. With [no room](bug-68-no-room.md) for the copies that is only a matter of time. The test is `checks/known/images-fill-the-log.py`.

A spare that is also the shard's new replica has memory set aside for the whole shard, and could keep its images there at no cost. That has not been tried. Merely lending that memory to the log was rejected: the allocator need not give it back
when the copy begins, and a node could then run out of memory in the middle of a rebuild.
