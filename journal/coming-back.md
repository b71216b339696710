# Coming back from the redo logs

A power cut lost up to 15 minutes. In one trial 2.75 million of 20.3 million acknowledged updates came back, and only by an
operator's command, which had to guess which checkpoint was the newest. [The design](../docs/design/coming-back.md) has the rules (P10 to P14),
and [another entry](stopping-with-a-log.md) has `sync` and stops.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| How far back does a shard go? | All go to one cut. | Only the stranded shards would keep more updates, but a read could then mix two states. |
| When does it begin unasked? | When other processes hold all the members' disks. | A majority and a timer would be quicker after a lost machine, but could undo updates that a paused member still has. |
| What proves the last state? | Receipts on a majority of the disks. | etcd can be away or go back, which is what most bugs of restoring came from. |
| Where do the records go? | Straight into the slots of a new cluster, on the nodes that have the chains. | Loading them as a restore does would send every record over the network three times. |

Only the chosen ways were built. Loading on several threads, reading the files once less, and touching fresh memory from both ends were each meant to
shorten a recovery. No figure is left for any of them by itself.

## Turning it on

The log had passed its own tests and the simulator. Running the older tests with it on, and then a tester (a model) who had not written it, found these within an hour.
None lay in the rules that the models cover. Nearly all lay where the log meets checkpoints, stops and drains.

| Fault | Cause | Rule now |
|---|---|---|
| Draining half the nodes at once stopped `durable` for good. | Most of the former roll had left before any receipt knew of it. | A drained member leaves the rolls first, and the map only then. |
| A named restore without `--force` could delete the logs while they were being read. | Restores asked only who still had records in memory. | It is refused while the logs may come back. |
| A stop with a stuck log lost updates if etcd was away or emptied. | Only etcd knew that its checkpoint was later than the logs. | A checkpoint's mark has its last change. One beyond R leaves the choice to an operator. |
| Logs from before a time with `--redo off` came back by themselves. | Nothing on the disk said that the node had served since. | Such a node marks the label. |
| etcd restored from a backup of an earlier stop made the nodes delete later logs. | Any stop in the store counted as leave to begin anew. | Only a cluster that the store has given up may be done without. That list now outlasts an upgrade and `up`. |
| The log could fill the disk that etcd uses. | Only checkpoints kept a reserve. | Both keep it. |
| A power cut just after a restore brought back half of it. | It returned before its tables were durable. | It ends with a `sync`. |
| `recover --without` waited for ever for a disk that hung after it had been read. | Only a disk that had never been read was excused. | A named disk is excused after 5 s. |
| Each recovery left two more checkpoints on every disk. | The new cluster did not descend from them. | It counts as restored from the last. |
| The nodes of a stop founded the next cluster in their last second. | A restarted node carried out the stop's will at once. | It waits 3 s, and a node that is ending ignores an empty store. |

These tries were wrong:

- For the drain, the members first reported whose disks were still enrolled, and only answers under the present map counted. With no answer yet, the monitor let the member go and the
  coordinator kept it: 1,200 maps in 5 s. Counting older answers let it go after 4 ms, since those knew of no drain. Members now report whose disks are *released*, so that silence keeps a member.
- Comparing a checkpoint's cut with R would have asked for an operator after every checkpoint of an idle cluster, whose empty cuts are on no disk. So the mark has the last change.
- The first fix for the backup of etcd trusted a store that knew no earlier cluster, as after an upgrade. The tester lost data that way within half an hour.
- Falling back on the old advice where no disk had a log of the stored cluster let a restore delete the logs of a *later* cluster. That lasted twelve minutes.

The Slurm script turns the log off. Its folder is on one file server, and the next job has other machines.

## What was measured

All of this ran on four cores of a shared machine. The timings are of the release build of aa2d1790.

| What | Target | Found |
|---|---|---|
| How far `durable` is behind, with three nodes at 95,000 moves a second each | Under 1 s | 0.25 s at the median, and 0.48 s at most, in two runs |
| The same with twelve nodes, at only 58,000 moves a second in all | | 0.25 s, and 0.48 s at most, in one run |
| The nodes' CPU-µs for a move, off and on in turn, with five nodes at about 100,000 moves a second each | At most 1 more | 3.67 and 4.26, 3.31 and 3.59, 3.23 and 3.78 |
| Three nodes whose every sync takes 4 s, at 300,000 moves a second offered | No slower | 272,000 to 287,000, against 280,000 to 297,000 with no log. The p99 was 3 to 24 ms, against 4 to 21. |
| Three nodes come back with 1, 2 and 4 GiB each | 4 GiB in under 30 s | 5.4, 8.9 and 14.7 s, once each. The logs were in memory (tmpfs), so no disk's speed is in that. |

At a fixed rate below the limit, the CPU for a move varied from 3.3 to 6.3 µs with the size of the cuts, which hid the log's cost. So that was measured at full load.

Twelve nodes were killed ten times under `farline-ledger`. They came back in 2 to 4 s with all that `sync` had confirmed, and had lost at most 74 ms of updates.
A folder that 3f631199 had stopped came back whole, and did again after a kill of all processes and after a stop into the logs.

The simulator ran 2,300 seeds with failing disks and power cuts, against a target of 20,000: 1,400 at b1158cd2, and 800 and 100 just before c80bba35 and d88c8f19 were rebased.
None lost anything. Three failed, all in the simulator itself. In 31000000557 and 31000001081 nothing had ever been durable, and the judge took the new, empty cluster for a recovery.
In 31000001520 etcd had gone back, and the simulated operator did not know the `repair` that `status` asks for.

The walk ran 46 seeds with power cuts, four of them with fewer steps, against a target of 200. None broke a promise. Five stalled. Four of those were three machines of which one rebooted as etcd forgot,
which needs a repair without the log too. In seed 31, etcd did not answer after two machines came back with old disks. That was [bug 305](bugs/bug-305-etcd-storm-after-a-power-cut.md#in-the-walk), and not the disks.

## What is left

- [Another entry](one-way-to-come-back.md) has the design's last step.
- A log in a folder of its own (`--redo DIRECTORY`) is not marked when the log is turned off.
- After a stop into the logs, nodes that are started by hand with `--redo off` do not say that the logs are what they wait for.
