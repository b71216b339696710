# Bug 393: `status` offered only to lose every table where no disk had a log

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** A cluster without logs lost its power, and was started with them. `status` advised `recover --empty`, and a restore was refused.

**Cause.** Any node with a log looked for a recovery, and its prospect displaced the advice to restore.

**Fix.** Operators are told of no prospect if no disk has a log that may count.

**Test.** `after_a_power_cut_without_logs_nodes_that_keep_one_are_restored_as_any_others` in `crates/cli/tests/start/logged.rs`.
