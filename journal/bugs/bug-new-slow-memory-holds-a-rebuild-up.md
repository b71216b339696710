# Open: memory that is slow to touch holds a rebuild up

Seed 8071005082 found it. Nothing is lost or wrong, and no operation waited for over 2.3 s.

**How it shows.** After salvages and two more crashes, five nodes had not settled within the simulator's 20 s. The script fails under 18 of 40 seeds. In the run that was read, the copying never stopped:
every shard had three copies 16 s after the crashes, and replicas were still being evened out at the end.

**Likely cause.** In this plan a touch of fresh memory takes up to 0.4 s, and a node sends no READ of a copy while one is under way (`node/recovery/copying.rs`). It has some 70 shards to copy.
That was found by reading, and has not been traced.

**No fix was tried.** A node could touch the next shard's memory while it copies the last.

**Test.** `checks/known/slow-memory-and-a-rebuild.ron` is expected to fail.
