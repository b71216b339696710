# Bug 435: one read-only disk kept a stopped cluster from starting

Found by a tester of acc21263, on real processes. [Its other half](bug-435-timers-restart-a-reading.md) is about slow disks.

**How it showed.** The cluster began one recovery after another, and `status` printed no command.

**Cause.** The disk looked sound, and only its seal failed.

**Fix.** A disk whose label cannot be written has failed, counts as absent, and is named.

**Test.** `nor_do_disks_that_cannot_be_written_and_each_is_named` in `stories/cluster/redo/verdicts.rs`.
