# Bug 440: the systemd units failed with `--redo`, and left a node down

Found by a tester of what farline assumes of other software, on systemd 252.

**How it showed.** `--redo` was read-only, a node stayed down after somebody's SIGTERM, and `farline-stop` opened the node's cache to others. The manual also lacked the step through the latest etcd 3.5, without which 3.6 refuses learners that were promoted (etcd's issue 19557).

**Cause.** The units had never been run.

**Fix.** The node may write in `/srv/farline`, waits for that mount, and is restarted after SIGTERM. The stop keeps the cache's mode. None of these settings has been run under systemd.

**Test.** `crates/cli/tests/operating/units.rs` checks the settings.

**Cost.** None.
