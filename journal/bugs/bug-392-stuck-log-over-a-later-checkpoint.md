# Bug 392: a stuck or unused redo log came back over a later checkpoint

Found by a tester of [power cuts](../coming-back.md).

**How it showed.** The logs were full, a stop saved a checkpoint while etcd was away, and the next start served the older state of the logs. So it did after a time with `--redo off`, once etcd had been emptied.

**Cause.** Only etcd knew that the checkpoint was the later.

**Fix.** A checkpoint's mark has its last change, and a node that runs without its log marks the label. Either leaves the choice to an operator.

**Test.** `a_checkpoint_keeps_the_logs_from_coming_back_by_themselves_only_if_it_has_later_updates` and `logs_from_before_a_time_without_any_do_not_come_back_by_themselves` in `crates/cli/tests/redo.rs`.
