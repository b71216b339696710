# Bug 329: a refused update made a salvage give up a trailing survivor's records

**Who found it.** A tester (a model) of the core.

**How it showed.** One node of five trailed, one update was refused, and three other nodes crashed. The salvage gave up the survivor's shards, though no record had changed. They were still written to the file of perhaps old records.

**Cause.** A refusal goes in a batch, and every batch moved `Metadata::last_change`.

**Fix.** A ready line says how many of its last batches have no edits but guarded ones. The sequencer knows the same of the combiner's batches, and whether the arbiter has let a guarded update commit. If none of a cut's batches changes a record, the cut has the event `UnchangedSince`, which puts `last_change` back. It is made only while the map has followers, since every other replica applies the cut.

**Not taken.** A first draft gave each writer's entry in a cut one more field. That would have changed the cuts that the configuration store holds, and it missed the arbiter's refusals.

**Test.** `crates/protocol/tests/stories/cluster/refusals_and_salvage.rs` has a refusal by the writer, one by the arbiter, and each beside an update that commits. The tester's script now finds no record lost that a survivor held.

**Cost.** The wire has changed. A cut with only refusals is a few bytes longer while some replica follows.

**What the simulator showed.** A first version made the event in every such cut. With an assertion that no such cut edits a record, it passed 1,500 new seeds. But its bytes shifted the timing of the fixed seeds. Seed 9000000074 then met the livelock of bug 347, whose fix that version lacked. A trace showed a sealed node renouncing at every probe, so that no response of the store counted. With that fix and the same events, the seed's test passed. Its script now passes under the traffic of 200 seeds. Seed 977 kept reads waiting for 5.10 s, where it had been 3.73 s. There one of three members takes 864 ms to answer, and the sequencer crashes. The healthy member proposes only a second after it has found the sequencer silent, and three trips to the slow one follow. Leaving the event out of calm clusters gave that seed another timing, and 3.30 s. That does not mend the wait. Its script is kept as `checks/known/slow-member-and-a-crash.ron`, which is expected to fail, and has waited for 5.23 s under other traffic.

Among 700 new seeds in which the store goes back, 9003420507 founded a second cluster at that version. All its first members had crashed, the only node that still knew the map was paused, and the store had gone back again and again. No cut was made there after the first crash. It still fails, and so does its script under the traffic of 23 seeds in 200. A store that has gone back to before the first map, with nobody running who knows better, looks like a new one. No fix was tried. `checks/known/second-cluster.ron` is expected to fail.

## "Nothing to salvage" just after the crashes

The same tester ran `farline salvage` within 2 s of three crashes, and was told that there was nothing to salvage. The command believed a member that had yet to miss the others. If it finds all the serving replicas of some shard silent itself, it now asks again for up to 5 s. `a_salvage_just_after_the_crashes_waits_for_the_members_to_notice_them` in `crates/cli/tests/failover/salvage.rs` shows it.
