# Bug 403: the advice for a checkpoint that is later than the logs served the older state

Found by a tester of [power cuts](../testing-the-redo-log.md), and left open at first.

**How it showed.** Three nodes were stopped into a checkpoint with `a=2`, their logs had only `a=1`, and the store was emptied. `farline up` advised `farline recover` and then a restore.
After the first, `farline get` said `a=1`, and the recovery said that it had lost nothing which `sync` had confirmed. Updates made before the second would have been dropped by it.

**Cause.** Any order of an operator passed over a later checkpoint, and nothing told the operator so. With no map in the store, no restore could replace the logs until they had been served.

**Fix.** The rule is that no cluster serves a state older than one which a stop has confirmed, unless an operator has been told what is lost and has chosen that.

| Way to an older state | Now |
|---|---|
| A checkpoint has changes after the logs' last cut. | Only `recover --force` passes it over, and names it as lost. The advice is one forced restore, which checks the checkpoint, and then has the leader found a cluster that takes no other tables. |
| A later cluster without logs has saved a checkpoint, and the old logs are in a folder of their own, where nothing marks them. They came back with no operator. | A checkpoint that descends from the logs' cluster counts as later too. |
| The store does not know the logs, and names a stop, or a node has run without its log. | That takes `--force` too, and the loss is stated. |
| All tables are dropped while the logs are stuck, and the cluster is stopped. That takes no checkpoint. | The stop is refused. |

Restoring the later checkpoint unasked was the other way. It would delete the logs for a checkpoint that nobody had read back.

**Left.** Logs in a folder of their own still come back unasked if the store has been emptied, and the later cluster without logs has saved no checkpoint or began empty.

**Test.** In `crates/cli/tests/redo.rs`, `a_checkpoint_keeps_the_logs_from_coming_back_by_themselves_only_if_it_has_later_updates` reads all through the advised command.
The other rows have `nor_do_they_if_nothing_has_been_saved_since_or_they_are_in_a_folder_of_their_own` and `stuck_logs_hold_up_no_restore_but_do_a_stop_whose_tables_they_could_bring_back`.
