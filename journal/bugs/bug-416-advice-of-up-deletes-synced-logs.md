# Bug 416: the advice of `farline up` deleted the synced logs

Found by a tester of the operator's tools.

**How it showed.** Three nodes of five were killed. `status` asked for their disks, `up` was refused and named `farline down`, and that deleted every log without a word. `up` without `--nodes`, after a power cut of eight nodes, led to the same.

**Cause.** The advice dated from when `down` removed nothing of value, and `up` could only found a whole cluster.

**Fix.** `down` [keeps logs that have tables](../what-down-keeps.md), and says how to bring them back. `up` starts the ended nodes of a cluster that waits for their disks, and remembers `--nodes`.

**Test.** `down_keeps_the_only_saved_copy_where_the_next_cluster_does_not_find_it` and `up_starts_the_nodes_whose_disks_a_cluster_waits_for` in `crates/cli/tests/kept_logs.rs`.

**Cost.** A cluster that had tables leaves its logs on the disk until `down --discard-checkpoints`.
