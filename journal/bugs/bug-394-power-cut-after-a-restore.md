# Bug 394: a power cut just after a restore brought back half of it

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** `restore --force` succeeded, and the cluster came back with its old tables dropped and the new ones unfinished.

**Cause.** The restore returned before its tables were durable.

**Fix.** It ends with a `sync`. If the logs are stuck, it waits that out and succeeds.

**Test.** The last step of `a_checkpoint_keeps_the_logs_from_coming_back_by_themselves_only_if_it_has_later_updates` in `crates/cli/tests/redo.rs`.
