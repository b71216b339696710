# Bug 342: after a repair, an old handle read and overwrote another table

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A worker had opened a table in a history that `farline repair --confirm-ended` then abandoned. The next table of the kept history got the same id, so the worker read its records and overwrote one.

**Cause.** Only the epochs leapt after a repair. The ids of tables and writers went on from those of the members that were kept.

**Fix.** Each 1,024 epochs are an era, and a leap of the epochs passes 1 to 32 of those. The first cut of an epoch in a later era leaves out 16,384 table ids and about a million incarnations for each era that was passed (`Metadata::leap_to`).

**Test.** `no_table_is_given_the_id_of_one_in_a_history_that_a_repair_has_abandoned` in `crates/protocol/tests/stories/cluster/unseen_restores.rs`.

**Cost.** The wire has changed. A cluster's table ids last for about 12,000 leaps.

**What is left.** The ids can still meet if the abandoned history has made more tables than were left out, or has leapt by just as much. They also can if `repair --keep` chooses between two histories that have both made tables.
The cuts do not leap, since every replica counts them. So a snapshot of the abandoned history is read in the kept one. A map could list the epochs that it has leapt over, and a client refuse a snapshot of those. That was not built, and `no_snapshot_of_a_history_that_a_repair_has_abandoned_is_read_in_the_other` is expected to fail.

**Later.** A repair now begins [a history](../histories.md), which ends what was left. The table ids no longer leap.
