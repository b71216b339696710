# Bug 11: just after a restart, status said that no shard was short

Found by the review of 25be620.

**How it showed.** A script restarted nodes, and waited for `farline status` to exit with 0 and say that `short_shards` was 0. It said so at once, so the script took the next nodes down, and shards were lost.

**Cause.** The count came from the map alone, and any answer from a member's address was taken for the member's. The command also printed first and then waited for service, so its text and its exit status were of different maps.

**Fix.** A report names its node. A replica counts only if its member answers as itself, and a shard is also short while one of its holders does not, since a replica that trails needs their log.
The command prints the survey of the map that it has found to serve, and otherwise one that it makes after giving up.

**Test.** `crates/cli/tests/failover/rolling.rs`, which also restarts every node twice under load, two at a time.

**Cost.** The shards of a member that is only paused now count as short while it is silent. A cluster that does not serve has its status printed after the 10 s of waiting, and not before. A report has a new field, so the protocol has a new version.

**That fix caused another bug**, which the reproduction of bug 18 met. A member that trailed behind a slow link never answered within the 300 ms that it is given, so its shards were shown as short for good.
It now has as long as an active member if it is responding to the sequencer. The test is `status_waits_for_a_member_that_trails_but_still_responds`.
