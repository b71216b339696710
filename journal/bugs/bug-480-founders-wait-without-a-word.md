# Bug 480: nodes without the awaited logs waited, and nothing said why

Both cases were in the journal, and a tester of the operator's tools showed them on acc21263.

**How it showed.** After a plain stop, nodes with `--redo off` only said that 5 of the nodes had started, of five. So did nodes whose power was cut as a short checkpoint replaced stuck logs.

**Cause.** Such nodes entered themselves as founders, and none led.

**Fix.** Any node leads while the store has no map and no permit, so there is always a verdict.

**Test.** `after_a_stop_only_the_stopped_clusters_logs_come_back` in `stories/cluster/redo/giving_up.rs`, and `a_stop_leaves_the_records_in_the_logs…` in `crates/cli/tests/start/logged.rs`. Both of the tester's scripts pass.
