# Bug 151: after a clean stop, the next start served with no tables

Models that tested 1839ed06 found six ways. This entry is about four of them. The bug is only partly fixed.

## How it showed, and why

- Only the machine with the highest address restored. If its supervisor had outlived the stop, because it was frozen or had
  started a crashed node again, it no longer looked, and nobody restored.
- That machine made three attempts in a row, and gave up for good. They could all come before the machine whose disk or
  memory was needed.

## The fix

Every machine has a turn, 10 s after the one with the next higher address. The wait only saves work, since the sequencer
lets one of several restores through. The three attempts now count under one map, so any change of members brings more.
If the highest address does not look, the records come 10 s late. A checkpoint that takes over 10 s to check is checked by
a further machine every 10 s, which slows that restore. That cost was not measured.

`crates/cli/tests/start/resuming.rs` has a test of the first cause, which fails on 1839ed06. Its other test was meant for
the second, but passes there too, probably since the late machine has the highest address and restores by itself. So only
the testers' scripts show that part. All four no longer show the bug.

## What is left

A restore that loses a machine while it loads is not tried again. Until the records are back the cluster says that there
is no such table, and `status` does not say what it waits for. A supervisor can still outlive a stop.

A larger design was begun and not finished: a claim in etcd that the restoring machine renews, a mark in the names of a
resumption's tables, and an order with which `open_table` waits for the restore. It was never run.
