# Bug 515: `restore` had status 0 though a power cut had undone it

The sweep of faults over every step found it. The power was cut while the restore waited for its last `sync`, and the cluster came back with the restore unfinished.
The command printed "restored", and that a power cut *may* undo that.

**Cause.** Any failure of that `sync` was taken for logs that are behind, and will catch up.

**Test.** It is open, and `a_restore_does_not_succeed_if_a_power_cut_overtakes_its_sync` is expected to fail.
