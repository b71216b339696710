# Bug 430: `sync` took a tmpfs for a disk

Found by a tester of what farline assumes of other software.

**How it showed.** With `--data` on a tmpfs, `sync` and `stop` said that the disks had every update, and a reboot lost all.

**Cause.** Nothing asked what the folder was on.

**Fix.** By default a node keeps no log in memory and says so, as does `up`, and `sync` then fails. `--redo on` or a directory keeps one there, with a warning. A node that finds a log in memory refuses to start without `--redo`, since it would otherwise pass over the last stop's records.
To refuse every such `--data` would have broken `farline up` wherever `/tmp` is a tmpfs. The walk and eight testers' scripts use a tmpfs as a disk, and now need `--redo on`.

**Test.** `a_folder_in_memory_is_no_disk_unless_the_log_is_asked_for` in `crates/cli/tests/kept_logs.rs`.

**Cost.** A checkpoint in memory is still called synced. Only the warning says that a reboot loses it.
