# Bug 16: a burst of updates took far more memory than the reserve

**How it showed.** 112 writers each kept a million additions in flight. Each of three nodes peaked at 2.7 GiB where the documents allow 1.5, and kept
2 GiB afterwards. The review of 25be620 found it.

**Cause.** The only bound was for each writer. A cut took all that was ready, every lane copied all of it, and neither the plans nor the inboxes gave their pages back.

**Fix.**

- All writers together may have 96 MiB of load under way for each active member. The sequencer publishes how many writers there are, and each keeps its
  [window](bug-42-burst-never-drains.md) within its share.
- A ready line says how much load it stands for. Loads beyond a share take turns for the room in a cut (`node/sequencer/room.rs`).
- An inbox gives back the pages of a batch beyond its part of 128 MiB, and a plan gives its room back when cuts have become small.

**What remains.** One update cannot be split, so each writer may have one of the largest size in the inboxes, which takes up to 3.3 MB. The combiner keeps a copy of every
record that a forwarded update locks. docs/operations.md now says both.

**Tests.** The stories `a_writer_among_many_has_only_its_share_under_way` and `the_inboxes_do_not_keep_the_pages_of_a_large_batch_when_there_are_many_writers`,
and the test in `room.rs`.

**Cost.** With many writers, large batches touch fresh pages each time. That was not measured. The control region and the ready line have changed, so the protocol has a new version.
