# Testing the redo log from outside

A tester who had written none of it tried to make the release build of 67e632e4 lose confirmed data. Power cuts under load lost nothing.
Every loss that was found came from choosing wrongly between the logs, a checkpoint and what etcd says.

## What is promised

1. After a power cut, the same commands bring back one committed state, with all that `sync` has confirmed and no operator.
2. With any two disks missing, old or damaged, one command that `status` prints does the same.
3. The cluster never goes back by itself while a member may hold later updates.
4. A living client gets `WentBack`, and `lost` is false only if all that it has seen is kept.
5. A bad disk stops no update, never lets `sync` lie, and is named.
6. A stop loses nothing even if the log is off or stuck, or else it refuses.
7. Only a forced restore gives the logs up. Checkpoints are kept and restored as before.
8. A folder that 3f631199 has stopped comes back whole.

## Power cuts under load

Each node had an ext4 file system on a loop device. A cut stopped the processes and shut the file system down without flushing its journal,
so unsynced writes were really lost. With `farline start`, etcd's data was on those disks too.

Three Python writers made updates of up to 5,000 records with every kind of edit, and a fourth client read and called `sync`. Each update was a function
of its writer and its number, and stored that number. So the checker could compute every byte of the table from those numbers, and compare an export with that.
It also required all that had been acknowledged or read before a confirmed `sync`, no update without those acknowledged before it was sent, no stale read, and a true `lost`.

| Nodes | Started by | Rounds | Result |
|---|---|---|---|
| 3 | hand | 18 | held |
| 4, 5 | `farline start` | 14, 18 | held |
| 5 | hand | 18 | held |
| 5, with new ports at each start | hand | 18 | held |
| 12 | hand | 38 | held |
| 5, beside keyed insertions and tables that were created, dropped, grown and renamed | hand | 12 | held |

A round ended in a cut of all nodes, at once or one by one, or of three or more while the others lived. Before it, nodes were lost, restarted, paused, drained or stopped,
or their disks hung. After it, up to two logs were truncated, damaged, emptied, swapped or put back from a copy. About a quarter had further cuts during the recovery.
The cluster served again after 2.3 s at the median and 4.6 s at most, with up to 100,000 records in the load's table.

Thirty more cuts came directly after a `sync` had returned, on 3, 5 and 12 nodes, each with two logs deleted. None lost anything. Nor did a group of
workers across three cuts, an upgrade with a cut just after it, cuts during the restore of a stop, five full disks, a stop that was killed, or a salvage before a cut.

## What was found

Each was shown on real processes. The first six had a script that passed with its trigger left out, and all seven were tried again after their fixes. None is open.

| Steps | What happened | Cause | Now |
|---|---|---|---|
| The logs' disks are full, and etcd is down during a stop, or is emptied after it. | The stop succeeded with a checkpoint. The next start went back to the logs, and `farline restore` said that no checkpoint was needed. A plain checkpoint before a cut was passed over too. | Only etcd knew that the checkpoint was later. | A checkpoint's mark has its last change. The cluster waits, and `status` names the restore. |
| The cluster runs for a while with `--redo off`, and then starts with its log on a new etcd. | The logs from before came back by themselves. | Nothing on the disk said that it had served since. | A node marks a log that it passes over, and the cluster waits. |
| etcd is restored from a backup that was taken at the upgrade from 3f631199. | The nodes founded an empty cluster and deleted their logs, with what `sync` had confirmed. | A stop that named no earlier cluster let every log be given up. | The cluster waits, and `farline recover` brings the logs back. |
| etcd is restored from a backup that is older than a `stop --checkpoint`. | `status` advised a restore that was not forced, and that deleted the later logs. | The fix of the last row counted another cluster's logs as none. | `status` says to empty the store, which brings the logs back. |
| A disk hangs after a recovery has read it. | `farline recover --without` its node waited for it for ever. | Only a disk that had not been read was excused. | It is excused after 5 s. |
| The cluster comes back several times, and takes scheduled checkpoints. | Each time left two more checkpoints on every disk for good, and `restore --checkpoint newest` was refused. | A cluster that had come back did not descend from its own checkpoints. | It replaces them. |
| A cluster with no log loses its power, and is started with one. | `status` offered only `recover --empty`, and the restore was refused. | Disks with no log of the cluster still counted as a way back. | `status` names the restore. |

A restore also returned before its tables were durable, so a cut just behind it left neither the old tables nor the new, until it was run again. It now ends with a `sync`.
After the fixes, 17 more rounds on twelve nodes and 12 on five held, in the dev profile.

These are smaller, lose nothing that was promised, and were left as they are:

- After a plain stop, nodes that are started with `--redo off` wait, which is right. But `status` says that "only 5 of its nodes have started", of five.
- With one hung disk among five, a stop refuses updates for a minute and then fails, though the other four disks have every shard.
- A stop within about a second of a recovery took a checkpoint, so nodes that were started by hand needed `farline restore` again.
- Where a checkpoint is later than the logs, the advice has two commands. The older state is served between them, and `status` then no longer names the restore.
- With logs that are stuck, a restore waits 30 s for its `sync`, and does not say so.
- A salvage does not end with a `sync`. After a cut just behind one, the state from before it came back, with the records that had been given up.

## What the older suites no longer try

Since b1158cd2 the tests of checkpoints and stops, the witness, the known issues, the audit's restores and the short walks run with `--redo off`. Their checks are the same,
but none of them tries checkpoints beside a log, which is the default. Most of the finds above lie in that gap.
That commit also broke `checks/known/etcd_lab.py`, which pairs its options word by word and was given `--redo=off`. Its one script could then not run, and nothing failed.

## Not tried

- `sync` and `WentBack` in C, and in Rust other than through Python and the command.
- Cut links, a slow disk, and a disk that fails with read errors.
- Tables of gigabytes, and `durable` stuck for longer than the floor's minute.
- Checkpoints that are removed for room on a disk which they share with a log.
- Real reboots. All nodes ran in one boot, so only the run with new ports made the disks alone prove that the old members had ended.

## A second look, once the old restore had gone

Another tester read the new [restore](one-way-to-come-back.md) and the fixes of bugs 403, 404 and 406, and tried the release build of de939101.
Each machine was a set of namespaces that ran `farline start`. A cut silenced a machine and killed its processes, so **no unsynced write was lost** in these runs.

Beyond the list above, the manual now promises these:

9. A restore that is not forced gives up no log, and no record that a node holds.
10. A restore gives nothing up before it has found a good copy of every shard. With no name, it takes only the last stop's checkpoint.
11. A recovery passes over a later checkpoint only if it is forced.
12. A hung disk fails no stop, and a stop or a restore that is killed can be run again.

### What was found

Each was shown at least twice unless the row says otherwise. Those that have a number passed with the trigger left out, and again after the fix.

| Steps | What happened | Now |
|---|---|---|
| The logs are full. A table is dropped, and another takes its name. Then comes a checkpoint and a cut, or a stop and a new etcd. | The logs came back by themselves with the old table. | [Bug 407](bugs/bug-407-table-changes-pass-for-none.md) |
| After a stop or a cut, the nodes are started with `--redo off`, and the restore that is advised is run. | Without `--force`, it gave up logs that had what `sync` had confirmed. | [Bug 408](bugs/bug-408-restore-gives-up-unused-logs.md) |
| One node of five is paused during a stop, and two other disks are then lost. | The start deleted the logs, which had everything, and the checkpoint lacked 11 shards. | [Bug 409](bugs/bug-409-short-stop-gives-up-the-logs.md) |
| With the first fix of that, such a checkpoint is restored onto empty disks, and a cut follows. It was run once. | `status` advised restoring it again, over later durable updates. | Mended with bug 409 |
| Five nodes are restored onto four. After a `sync` and a cut, all five start. | `status` said that no state was left, though no disk had been lost. | [Bug 410](bugs/bug-410-old-shard-count-hides-the-state.md) |
| The logs are still full when a checkpoint has been restored, and a cut follows. | `status` offered only `recover --empty`. | It offers the checkpoint. |
| 3f631199 is started after a plain stop of the new release. It was run once. | It served no tables. The logs stayed, and the new release offered `recover --force`. | The changelog says to stop with `--checkpoint` first. |
| A stop's checkpoint is short of copies, and later than stuck logs. A cut comes as the next start replaces those logs, between the receipt and the swap. | In six tries of seven the nodes waited for ever, and nothing named a command that works. | **Open**, but nothing is lost. `restoring.md` now gives the forced restore that brings all back. `status` still does not. |

Bug 410 turned up by chance, in a trial of the fix of bug 409 that ended with one more cut. The others came from reading the code.

### Stops, restores and recoveries that are cut short

Two writers each raised one field of 28 records to a rising number, and a third client read and called `sync`. All were the command, so the load was light.
A round was a stop, a cut of all or of three machines, or a forced restore. At a random moment the command, nodes or machines were killed, or nodes or etcd were paused.
Some rounds then lost two logs, and half had further cuts during the start. The operator ran whatever `status` printed, and that was killed too in two cases of five.

The checker required one state in all records, no stale read, all that `sync` had confirmed, all that was acknowledged if the stop had succeeded, and exactly the checkpoint if the restore had.

| Build | Runs, on three or five nodes | Rounds | Result |
|---|---|---|---|
| de939101 | 6, of which 3 began with an upgrade and 2 kept no logs | 29 | Held. One run ended waiting for a `repair`, as is known where two of etcd's three machines go. The operator has run that since. |
| 45e99552 | 3, with more stops beside a lost machine | 31 | Held |
| 44fef260 | 6, likewise | 45 | Held |

These rounds found none of the bugs above, so they are the weaker evidence.

A folder that 3f631199 had stopped came back whole with a member silent in that stop, and with two cuts in the first start.
If that stop is cut short before it has cleared the map, the new release refuses to start, and says why. Clusters in which two or four of five nodes kept no log came back by the printed command.

### Leads that were not followed

- A node reads the marks of its checkpoints only when it starts. A recovery in which only living members have a later checkpoint would not know of that.
- A node with a log of an unknown cluster joins any cluster that has followed a stop or a restore, since `is_foreign_to` excuses both. That deletes the log.
- An order outlives its command by 2 s. So a forced restore that says that nothing was done may still give the logs up, if the missing nodes come just then.
- A disk from before its node was replaced still vouches for its old roll. If all later disks are away, `recover --without` may say that it loses nothing which `sync` has confirmed.
- Among unequal nodes, a forced restore can give the logs up for a checkpoint that then does not fit. `restoring.md` promises otherwise.
