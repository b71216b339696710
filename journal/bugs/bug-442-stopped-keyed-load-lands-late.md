# A stopped `load` of a keyed table overwrote later updates

Found by a tester of the clients.

**How it showed.** The command was stopped for 4 s. It then overwrote an update that had been acknowledged meanwhile, and had status 0.

**Cause.** The command took its work on at its start, but `put` took on new work after the insertion, and each batch of the insertion did so too.

**Fix.** `put` counts from the command's start. Each batch of the insertion first checks that there has been no pause since then (`Client::check_for_pause`), so new keys do not come late either.
To give each batch the command's own moment was rejected, since a batch's updates have 2 s from any stop after that moment, however brief and long ago.

**Test.** `a_load_that_was_stopped_changes_nothing_late` in `crates/cli/tests/keyed/loading.rs`, for old keys and for new ones.

**Cost.** None.
