# Keeping two checkpoints, stopping, and what a salvage keeps

Three ways to lose records that still existed were found by trying the product as a user would. Only the chosen options were built, so the others have reasons and no figures.

## Keeping two

A checkpoint replaced the only earlier one. With an hourly timer, a table that was dropped by mistake was gone within the hour.

The client lists the confirmed checkpoints of all nodes, and each node keeps the latest of those that the new one has come of. A node's own folders would not do, since one that missed a checkpoint would keep another than the rest.

Disks that were sized for two had to go on working, so the oldest may go before the save:

| how to tell that room is short | why, or why not |
| --- | --- |
| Always remove first | A checkpoint that then fails leaves only one, on disks that had room. |
| Only after a write has failed | It is exact, but fills the disk to the brim at every checkpoint, and etcd may share that disk. |
| Only by the free bytes and the size of the last checkpoint | It misses quotas, nodes that share a disk, and tables that have grown. |
| Both of the last two | Chosen. Each has a test on a real small disk. |

[Bug 131](bugs/bug-131-untidied-checkpoint-fills-the-disk.md) had named the dangers: a mark may claim too many copies, the newer checkpoint may be damaged, and a restore may need the older one.
So marks are not trusted, and the later checkpoint is read back. That costs one read of it for each checkpoint, on small disks only. The present state must have come of both, and a node refuses the removal once a restore has replaced that state.

At first the later one also had to be on as many machines. That was a trap. A node that crashed during a checkpoint left one of two copies beside the last full one, and with room for two, neither could go.
Every later checkpoint failed, and so did `farline stop`, which at a job's time limit loses all updates since. Random faults on small disks ended so in 2 runs of 6. One damaged copy of the newest, or a member that kept trailing, did the same.

| what goes then | why, or why not |
| --- | --- |
| The short one | It is the only copy of the newest confirmed state. |
| Nothing, but the short one is first copied up to three machines | The nodes would need a way to send files, and it would not help while a machine is away. |
| The full one, as soon as room seems short | The estimate may be wrong, and then copies are given up for nothing. |
| The full one, after a save has failed for room, if a later one is whole on at least one machine that stays | Chosen. It costs a save that is thrown away. Until the next is confirmed, the disks have only the short one's copies. |

These stay loud failures on disks with room for two, since either folder may be the only whole copy of what a restore should bring back:

- The cluster has gone back to the older of two.
- Some shard of the newer has no good copy on the members that answer.
- The newer is marked on none of those, and a member that is away may have its mark. That takes a crash and the death of the command, with at most two machines left.

## Stopping

The Slurm script ended every node at the time limit. A checkpoint first would still have lost the updates that were acknowledged while it was saved.

| where the refusal lives | why, or why not |
| --- | --- |
| In the sequencer's memory | A failover lets updates in again. |
| In the map | A stop would then need etcd, and a change of map each way. |
| In the metadata, by an event in a cut | Chosen. It goes wherever the tables go. |

The cut that begins a stop evicts every writer, and none gets a session afterwards. So no check was added to the path of an update. A writer that asks to join is told what became of its last batches, and fails the rest.

A refusal that lasted until it was called off would leave a killed command's cluster useless. So it is a lease of 6 s. That is safe, since the decision to end is another event, which is made only if this attempt's refusal has lasted throughout.
Nodes end by themselves a second after they have applied that. Had the command ended them one by one, its death would have left half a cluster.

With fewer than three machines there are no cuts, and so no refusal can be recorded. The command then tells each node to end, and a node obeys only if it has applied nothing beyond the checkpoint.
A command that is killed within those milliseconds may leave one of the two running, with everything saved.

Under `salloc` no warning reaches the script, so it also reads the job's end from `scontrol`. A fixed ten minutes would have stopped a short job as it began, so such a job is stopped halfway.

## What a salvage keeps

[Bug 137](bugs/bug-137-a-former-holder-survives.md) cannot be mended by serving the record, but the salvage need not destroy it. Which records are lost is known only once the new map has opened, and by then nodes have begun to free memory.
So every record of the stranded shards is written and synced first, and those that are still served are taken out afterwards. Of several versions, the one with the highest stamp is kept.

The log's edits are not applied to a trailing replica's records. They could make some newer, but a record with a gap in its edits would be a state that never was.
The files are CSV, so that they can be read with anything. That loses the payload of a NaN, and the padding between fields.
