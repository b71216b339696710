# Checkpoints, restore and verify

## The problem

Memory does not survive a power cut. A checkpoint must hold one committed state while updates go on. At
the target size a node has 12 GB of slots and under 1 GiB to spare. Its thread must never wait for a
disk, since a cut closes only when every node has applied it.

## How the state is held still

Only the last of these was built. The figures for the others are arithmetic.

| option | why not, or why |
| --- | --- |
| Pause the cuts | 10 GB a node at 200 MB/s is a stall of 50 s. |
| `fork` | Moves land all over the table, so nearly every page would be copied within seconds. |
| A client exports a snapshot | Everything crosses the network three times. The ring of kept versions must hold every record that changes during the whole run. |
| Each replica walks its own memory | No traffic. It holds only the old versions that are not on disk yet. |

An event in a cut fixes the state. Each node scans the shards of which it is a whole replica, on a thread
of its own, and takes the slots stamped at or below that cut. Before the applier overwrites such a slot
ahead of the scan, it hands the old version over, and the walk takes those first. If 96 MiB of them pile
up, the checkpoint fails and the applier goes on. With no walk under way, the applier pays one branch.

The applier holds the pile's lock until it has written the slot. Otherwise the walk could take the version
that was handed over and then scan it too, which a sum would count twice. The walk holds that lock only to
swap two buffers.

`verify` is the same walk with no file: it sums a hash of each record's id, stamp and fields, for each table
and shard. A checkpoint makes the sums too, and is not confirmed if replicas differ. With the handing over
taken out, both tests that run under load fail.

## On disk

`crates/node/src/keeper/format.rs` gives the layout. A node writes one file of blocks, and a manifest with
each block's BLAKE3 hash. It syncs every 8 MiB and drops the pages.

1. Every node saves and syncs.
2. Then every node marks its folder as confirmed. So one mark proves that three copies were synced.
3. Then every node removes the checkpoints that this one descends from. Those of another cluster stay,
   unless this cluster was restored from them: forgetting to restore must not cost the last good one.

So a disk needs room for two checkpoints.

**A wrong guess.** At first each shard's last, partly filled block was written at the end of the walk. A
test that cut one file in half and flipped a bit in another showed that the short file had lost a piece of
*every* shard. Now a shard's last block is written as the scan leaves it.

## Restore

This is the first design. Bugs [3](bugs/bug-03-restore-wipes-survivors.md) to [9](bugs/bug-09-unmarked-folder-removed.md) changed steps 1, 2 and 4, and [design.md](../docs/design/checkpoints.md#checkpoints-and-verify) has the present one.

1. If the cluster serves and has no tables, it is used as it is. If every whole replica of some shard is
   known to have ended (another process answers at its address, or nothing listens there), the map in the
   register is cleared, and the nodes found the cluster anew. Anything else needs `--force`. Silence
   proves nothing, since a node may only be paused.
2. The nodes list their data directories and those of `--from`. The newest confirmed checkpoint is taken.
   An older one is never taken in its place unasked.
3. One copy of each shard is checked, and another wherever that is damaged. No table is touched before
   every shard has a good copy.
4. The nodes load their files as ordinary clients, into tables named `unfinished-restore-...`. So the
   number of nodes and shards does not matter.
5. One cut gives all the tables their real names. A second run drops what a first one left.

Any failed load fails the whole restore. If another node took its share over, the first might only have
been paused, and could overwrite newer updates when it woke.

`farline up` on a directory whose nodes are dead starts an empty cluster and keeps `data/`. `farline down`
keeps it too if it holds a confirmed checkpoint, and says so.

## Figures

Five nodes on one busy 32-core machine, 20 million records, 1.5 GB of slots a node. They share one virtual
disk, which took 1.2 GB/s from `dd`. One run each.

| | |
| --- | --- |
| `verify`, during `moves` at 300,000 a second | 1.5 s |
| `checkpoint`, in the same run | 5.8 GiB in 4.7 s; the run's longest stall was 31 ms |
| the rise in a node's peak memory, and the file's pages left in the cache | 15 MiB, and none |
| `uniform` at full speed for 10 s | 1.11 M moves/s, p99 9.8 ms |
| the same with a checkpoint, which took 4.8 s | 1.00 M moves/s, p99 12.5 ms |
| `restore` onto four nodes | 7.5 s |

## With members that trail

At first a checkpoint needed every member of one map, and failed if the map changed. Once a pause of 200 ms could change the map, one flapping
machine would have prevented every checkpoint. There were three options.

- Wait for the member, or try again. That has no bound, since a member may trail for days.
- Let a checkpoint with two copies replace the one before. Two lost disks could then take both, where the older one would have survived.
- Keep each checkpoint until a later one has as many copies. This was chosen. There are three numbers of copies, so at most three checkpoints stay.

Healthy machines turned out to trail often, for about a second each time, and a checkpoint that began in such a second had two copies for no good reason.
So it now waits first, but only for late members that respond, and for at most 5 s.

The number is written in the mark, and not counted from the folders that can be found. A full checkpoint would otherwise look short just when one of its disks is out of reach.
A job that fails on an active member still fails the checkpoint, since a full disk would otherwise go unnoticed.

Pinned versions are now kept on three replicas, so the ring fills three times as fast. We exported the benchmark's 10 million records from five nodes on one shared
machine, under `moves` at 1.1 to 1.4 million a second, with the default of 512 MiB. It took 2.6 s as NumPy, 4.0 to 5.7 s as Parquet and 11 s as CSV, and
all five exports finished. So the default stayed. With 1 GiB the ring would hold all 6 million slots of a node, at the cost of 640 MiB of the memory for tables.

## A mark that comes too late

With 16 copies at once on 8 cores, `checkpoints_with_fewer_copies_replace_each_other_and_leave_the_full_one` failed in 28 of 80 runs. The node that had been
frozen had three folders. We printed the marks: that node's said 3 for a checkpoint whose other marks said 2. The request to confirm had waited in its
socket. On waking, the agent drops a request whose caller has hung up, but the node's thread can take it first. The node was never told that it had been left out.
So each such freeze left a folder that passed for a full checkpoint, and that only a full one would remove.

| option | why not, or why |
| --- | --- |
| Refuse a late request, or look for the hang-up first | A node can also freeze between marking and answering, with the same result. |
| Send the silent node a request to take the mark back | It can be lost, as can any request to a silent node. |
| Let a node drop a marked folder of which it heard no more | It may have been counted, and only have missed the last request. The others have then removed the checkpoint before. |
| Record the outcome in a cut | With one of three machines frozen, no cuts are made. |
| Name the silent nodes in the others' marks | This was chosen. The outcome is on the same disks as the copies that count. |

A checkpoint now begins by listing the active members' folders. If a member has marked one and the others name it as not counted, that folder goes. A restore
would use it, though. So the others first compare its shards with their checksums, and it stays unless each is good on as many machines as their marks say.
The usual cost is the listing. After a late mark, the copies of one node's shards are read once.

The same test then failed in none of 80 runs. The two tests in `crates/cli/tests/checkpoints/uncounted.rs` deliver the late request themselves. One fails every time
without the removal, and the other without the comparison.

## Limits

- A folder that was marked late stays until the next full checkpoint if its node restarts, or is away until the others have replaced that checkpoint.
  So do the older folders of a node that was counted but missed the request to remove them, if their marks claim more copies than later checkpoints have. Both cost only room.
- It has not been run on 64 machines. There a node changes about 850,000 records a second, so at first up
  to 90 MB/s of old versions must go to disk, and the pile holds 0.8 s of them. A disk that is slower than
  that, or stalls for longer, fails the checkpoint.
- A checkpoint or verification fails if every replica that was scanning some shard dies. It is not tried again by itself.
- The tests cut the power by killing processes, which loses no unsynced write. They fill a disk by a limit
  on the size of files.
