# Bug 355: a checkpoint that was taken during a stop kept the next start from restoring

The script of [bug 151](bug-151-records-stay-away-after-a-stop.md) showed it again, three times in three at 0ab900c6. `farline start` served with no
tables, and printed a restore to run. Nothing was lost.

**Cause.** A later fix had each folder note what was saved after it, and took any such note for a sign that another cluster had run
since the stop. But a checkpoint of the stopping cluster writes that note too. It has the same records, since no update happens in a stop.
The first fix had no test of this case, so nothing noticed.

**Fix.** Only a note of another cluster's checkpoint, or of a stop with no tables, counts. It counts in the later folders of the stopped
cluster too, since a folder keeps its first note (`restore/choice.rs`).

**Test.** `a_checkpoint_during_a_stop_is_no_successor_of_the_stops_but_what_follows_it_is`.
