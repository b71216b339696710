# Bug 274: after an upgrade, a restore said that saved tables had been dropped

A model that tested the operator's tools found it. Under 1839ed06, a local cluster was started again after a stop, never restored, and stopped for the upgrade.

That release leaves the same value in the store as after its tables have been dropped, so the two cannot be told apart. To restore in both cases would bring [bug 146](bug-146-dropped-tables-come-back.md) back. So the refusal stays, and now says only that the tables may have been dropped. `--checkpoint` restores them.
