# Bug 515: `restore` had status 0 though a power cut had undone it

The sweep of faults over every step found it. The power was cut while the restore waited for its last `sync`, and the cluster came back with the restore unfinished.
The command printed "restored", and that a power cut *may* undo that.

**Cause.** Any failure of that `sync` was taken for logs that are behind, and will catch up.

**Fix.** After such a failure the restore looks at the configuration store. If that names another cluster, it ends with `Partial`.
The error of the `sync` could not decide that. It is `WentBack` only if the next cluster has its tables whole, and a timeout otherwise.

**Left.** If the power is still off when the wait ends, the status is 0 with the warning, as for any change that has not been synced.

**Test.** `a_restore_does_not_succeed_if_a_power_cut_overtakes_its_sync`.

**Cost.** One read of the store, and only if the logs are behind.
