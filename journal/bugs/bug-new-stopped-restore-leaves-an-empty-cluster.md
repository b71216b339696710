# A restore that stopped after it had cleared the map left an empty cluster that served

Found by a tester of the operator's tools.

**How it showed.** After a power cut one machine of five booted late, so `farline restore` cleared the map and then ended with status 4. The fifth node came, and the nodes founded an empty cluster. A job that makes its table if it is missing read zeros, the timer took a checkpoint of that, and the next `restore --force` brought back the empty table.

**Cause.** Tables are refused while a restore is unfinished, but the cluster learnt of a restore only from its first order. The clearing comes earlier, and left no trace.

**Fix.** The swap that clears the map also records that the next cluster is for a restore. If the first change to that cluster's tables would be an ordinary creation, the sequencer begins a restore of one small table instead. All the rules for a restore that was cut short then apply, and so does the way out, which is to drop that table.

**Test.** `a_restore_that_stops_once_it_has_cleared_the_map_lets_no_table_be_created` in `crates/cli/tests/checkpoints/restoring.rs` failed before the fix.

**Cost.** The configuration store's value has one more field, so the protocol's version rose. To start afresh after a restore that found no checkpoint takes one `farline table drop`.
