# Bug 274: after an upgrade, a restore said that saved tables had been dropped

A model that tested the operator's tools found it. Under 1839ed06, a local cluster was started again after a stop, never restored, and stopped for the upgrade.

That release leaves the same value in the store as after its tables have been dropped, so the two cannot be told apart. To restore in both cases would bring [bug 146](bug-146-dropped-tables-come-back.md) back. So the refusal stays, and now says only that the tables may have been dropped. `--checkpoint` restores them.

No later release can do better. In one history the second cluster is never restored. In the other it is restored, and its tables are dropped. Under 1839ed06 neither writes to a disk, and both end with a stop that names no checkpoint. A plain restore should succeed after the first and be refused after the second, and it sees the same. Only a refusal gives no wrong answer in either.

`checks/known/restore-refused-after-an-upgrade.py` shows the refusal, with the value that 1839ed06 was seen to leave.
