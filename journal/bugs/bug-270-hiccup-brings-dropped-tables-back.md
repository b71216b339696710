# Bug 270: a hiccup of etcd in a stop brought dropped tables back

A model that tested the fix of bug 146 found it. A stop tried once to record that there were no tables, and ignored a failure. The swap that clears the map made up only for a missed checkpoint. It now makes up for both, at no cost.

`dropped_tables_are_neither_restored_nor_offered_though_the_store_missed_the_start_of_the_stop` in `crates/cli/tests/checkpoints/awaiting.rs` failed without the fix.
