# Bug 361: after etcd is lost, a scratch table keeps `status` from offering the restore

A tester (a model) found it. A cluster was stopped, and etcd lost its data. The next cluster made a table, dropped it, and was stopped. After the
next start, `farline status` no longer offered the first cluster's checkpoint. That is still on the disks.

**Cause.** The store says that the last stop found no tables, and its epochs begin again, so nothing shows that it has never heard of the
checkpoint's cluster (`restorable` in `admin/saved.rs`). An upgraded store whose tables were dropped on purpose looks the same.

**Open.** To offer it in that case was the first fix of [bug 345](bug-345-start-is-silent-after-an-empty-stop.md), which then offered dropped tables after an upgrade.
`checks/known/scratch-table-hides-the-restore.py` shows it.
