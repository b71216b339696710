# Bug 20: salvage could not run if only members that trail had survived

Found by the review of 25be620. The Python test of a salvage had met it, and fb25401 changed that test to avoid it.

**How it showed.** `farline salvage` said "no active member responds", and the cluster waited for ever.

**Cause.** Only a member with the current metadata could propose a map, and one that trails does not have it.

**Fix.** If no member that is left knows the last cut, any of them may carry a salvage out (`node/reconfig/mod.rs`). It goes on from the tables that it knew, with the counts
of cuts, tables and writers far ahead, so that nothing of the unknown time is taken for something new (`model/metadata.rs`). Updates that were in flight end as `Unknown`.

**Every record is then lost, and no right answer is possible.** Take two runs. In one, an update of some record is acknowledged just before the active members crash. In the other it is never sent.
Nobody waits for a member that trails, so it has heard the same in both. To serve its copy would be a stale read in the first. This holds for every record, and all three holders of that update have crashed,
so the brief does not promise it. `farline salvage` says that every record would be lost before it changes anything.

**Tests.** The story `a_salvage_goes_on_from_members_that_trail_and_serves_nothing_that_may_be_stale`, and on real processes
`a_salvage_goes_on_from_a_node_that_trails_and_says_first_that_every_record_would_be_lost`. The Python test spares the last node again, whatever its state, and has a second case in which that node
surely trails and is stale. It first waits until all five are active, since a member that has trailed from before a table was created does not know its name.

**Cost.** None in a running cluster. About 30 such salvages use up the writers' numbers, after which it takes a restore.

**What is left.** Under a map of two, which changes nothing, a member that trails may have every record and lack only the metadata. If all three members that had the metadata crash, its records are given up too.

**Checked by a developer who wrote none of it.** The Python test is at least as strict as it was before fb25401. Its wait for five active members comes before any fault, and its second case forces the state that the old test met only by chance.

**Later.** Such a salvage is [refused](../histories.md#a-salvage-that-cannot-know-the-last-cut) now.
