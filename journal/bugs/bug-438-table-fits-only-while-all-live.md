# Bug 438: a table is accepted that does not fit after one crash

Found by a tester of limits. **It is open.**

**How it showed.** Five nodes of 64 MiB took a table of 104 MiB a copy. After one crash, 72 shards stayed short, and `sync` waited.

**Cause.** `check_memory` counts the shards that each member holds now. The manual promised more.

**What was considered.** To count every table against two machines fewer is a few lines, and was not built. A cluster that has already lost two would then be asked for two more, so a job that was sized by the manual
could be refused its next table because of the crashes that it is meant to outlive. The map would have to remember how many machines there were. Restores must be exempt, or a full cluster's checkpoint would no longer open.
Several fault tests also fill a cluster in just this way. For now the manual says what is checked.

**Test.** `checks/known/table-fits-only-while-all-live.py` is expected to fail.
