# Bug 221: a snapshot ends though nothing was lost, or because of later ones

The audit of the known issues gathered bugs 78 and 133 under this number. It is fixed in part.

## When replicas move

**Cause.** A copy brought no older versions, so a snapshot ended with the last replica of a shard that had been there when it was taken.

**Fix.** A copy that is in no hurry fetches, for each slot that has changed since its table's last pin, the version at that pin. A slot
that comes from elsewhere has no link until then, and a reader takes a missing link for the end of the chain. So no map has to say what
a copy has brought, and a fetch that fails costs only the snapshot. A spare's images in place now save versions as replay does.

To keep the oldest replica as a fourth was not taken. It does nothing for joins or drains, and changes for whom the log is kept.
Nor was copying whole chains: a link that has gone stale leads to another record's version, and the history of snapshots that have long
ended would fill the new node's ring.

**Tests.** The stories in `cluster/moved_snapshots.rs`. `checks/known/snapshot-loses-its-replicas.py --join` passed as it was. It now
takes a later snapshot too, to show what is left.

**Cost.** Such a copy takes two more trips for each READ that has changed records, and up to twice the bytes, while the pin is within the
source's history. Those versions take room in the new replica's rings. A rebuild after a crash is as before.

**What is left.** A snapshot that is not its table's last still ends, for the records that changed between the two.

## When a read has waited

An audit of the promises found that a read gave up as `SnapshotTooOld` after six trips and 3.8 s, which is less than a failover, though
the versions were there. A read at a pinned state now goes on until its deadline, or until the horizon has passed it. The story is
`a_pinned_snapshot_is_not_too_old_because_a_fault_or_a_long_way_back_has_kept_a_read_waiting`.

## Because of later ones

This is open. Small reads no longer use an export's ring up (bug 301). For snapshots, bug 78 shows that no history of a fixed size can do
better while a snapshot is a plain value that is never released.

For exports, the proposal was to let the ring learn which have ended. It was worked through, and not built. That knowledge alone frees
nothing: the way to the running export's version leads through those of the ended ones, and the ring overwrites its oldest part first.
A new version could take the place of an ended export's at the head of its chain. But a late reader of that export would then find an
older version with a stamp that fits, which is a wrong answer. Each read would have to prove that its pin still stands, the log would
have to name all standing pins, and an exporter that crashes would need a lease.
