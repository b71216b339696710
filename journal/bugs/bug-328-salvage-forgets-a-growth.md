# Bug 328: a salvage called a table whole that had grown without its survivor

**Who found it.** A tester (a model) of the core.

**How it showed.** An empty table was grown to 1,000 records, filled and saved while one node of four trailed. The other three crashed. The salvage said that the table had lost nothing. The next checkpoint saved it as whole, so `restore --table` brought back an empty table, and a new growth served zeros.

**Cause.** After unknown cuts every record counts as lost, but a table with none lost nothing.

**Fix.** Such a salvage gives each empty table one record, which is lost. The table is then damaged like the others: it cannot grow, and is saved under another name.

**Test.** `a_table_that_may_have_grown_unseen_does_not_pass_for_whole_after_a_salvage` in `crates/protocol/tests/stories/cluster/trailing_takes_over.rs`. An older story, `a_salvage_from_a_member_that_had_a_growth_only_from_the_log_serves_none_of_the_new_records`, required those very zeros. It now requires the refusal, and zeros in a new table.

**Cost.** A table that really was empty must be dropped and made again.

**What is left.** No survivor knows the table's last size, so the count of lost records is a lower bound, and a later id fails as out of range. To know it, every growth would have to wait for etcd or for the members that trail. The tester's script asks for the exact count, so that half of its verdict stays.

The commands that print the counts now say that more may be lost. `all_the_records_of_a_growth_that_the_survivors_have_missed_are_listed_as_lost` is expected to fail.

**Later.** Such a salvage is [refused](../histories.md#a-salvage-that-cannot-know-the-last-cut) now.
