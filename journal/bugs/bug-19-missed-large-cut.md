# Bug 19: a member that had missed a large cut could never take over

Found by the review of 25be620.

**How it showed.** One node of three was cut off just as a table with 4,096 long field names was created. The two others crashed and were restarted. The first had
every record, yet nothing was served again, and salvage refused. The same happened when a map of two had let a lost spare go, which was the only other member with the metadata.

**Cause.** The member that takes over needs the metadata after the epoch's last cut. The configuration store keeps that cut for it, but left its events out if they took more than 256 KiB.

**Fix.**

- The sequencer first shows such a cut to every active member, and only then has the witnesses store it (`node/sequencer/mod.rs`). So whoever misses a large last cut has its events already.
  This holds for every kind of event, and needs no new limit.
- A map that makes no cuts keeps the members that were active at the last cut, for as long as a replica trails (`map/placement.rs`).
- Members say in their status whether they have the metadata. If none within reach has, the cluster names what it waits for, and a salvage can run. See [bug 20](bug-20-only-trailing-members-survive.md).

**Tests.** The first two stories of `trailing_takes_over.rs`.

**Cost.** The protocol has a new request and a new field, and so a new version. A cut with over 256 KiB of events takes one more round trip, which was not measured.
A dead node with no replica stays listed for longer in a cluster that is down to two machines.

**Not taken.** Always keeping the events in the store could make a value that etcd refuses, and then no map could open at all.
