# Bug 192: a salvage gave up what a trailing survivor held, though it had missed no update

**Who found it.** A model that tested 1839ed06.

**How it showed.** Nothing was updated after one node had begun to trail. With that node and the sequencer left of five, a salvage lost a quarter of a table,
in place of a tenth. With that node alone left of a map of two, it lost everything, though `status` had shown it as 0 cuts behind.

**Cause.** A replica counted only if a log led from it to the last cut, though the cuts between were empty. And a member that trailed was given the metadata
only when it came back, so it did not know which tables there were.

**Fix.** The metadata names the last cut that had a batch. Each ending records the stretch since then, and every member serves that as a part of every shard's log.
It takes the place of the rule for a single empty last cut. Under a map that makes no cuts, a member that trails gets the metadata with the log.

**Tests.** `a_salvage_keeps_the_shards_of_a_member_that_trails_only_if_it_has_missed_no_update` and `a_member_that_has_caught_up_under_a_map_of_two_goes_on_alone`.

**Cost.** One word in the metadata, and two in each ending.

**What is left.** A cut names batches, and not their shards. So an update of any record counts against all shards whose log is lost. To do better, writers would have to
tell the sequencer what each batch touches, which was not tried. A member that has not run at all under the map of two still lacks the metadata, and so does
one that lacks the names of an earlier salvage's rescued records. The preview of a salvage does not know the last cut, so it lists the kept shards as perhaps lost.

**Later.** Where only trailing members survive, the salvage is [refused](../histories.md#a-salvage-that-cannot-know-the-last-cut) now.
