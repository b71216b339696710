# `sync`, clients that are left behind, and stops

The redo log knew which cut was durable, but no program could ask. A client that outlived a stop waited out every timeout,
and a stop always wrote a whole checkpoint. [The design](../docs/design/redo-log.md) has the rules (P9, and P15 to P17).

## What `sync` waits for

| Option | What became of it |
|---|---|
| The last cut that the client has seen, read from the sequencer's word. | It was the plan. But `farline sync` has seen nothing, a deposed sequencer's word would have to be ruled out, and a word cannot say which disk is behind. |
| A new cut, which the sequencer names. | Chosen. It costs one cut, covers what other clients have seen, and needs no work on the path of an update. |

An idle cluster answered in 20 ms, and one that had just been loaded in 150 to 280 ms.

The new cut mended the drain as well. `durable` used to follow `closed` whenever nothing had changed. It now does so only while the receipt's cut is covered by
the present members, so a `sync` after the node has left waits for the others' disks. Keeping the drained member in the map until then was the other way. It would have
touched three rules of placement, and let one full disk hold a member in the map for ever.

## How a client knows what it has lost

The plan compared the last cut that a client had seen with the recovered one. An idle cluster makes ten cuts a second that no disk has, so a client
that had only read would always have heard that it had lost something. The plan made up for that with the client's last `durable`, which every read would have had to fetch.

So a client counts changes and not cuts. A read already tests every slot's stamp, and now keeps the highest. The acknowledgement has one more word in the same line.
A session outcome and a description name a cut too, since each tells of changes without an acknowledgement.

A node of another cluster at a member's address proves nothing, even if it has restored this cluster's checkpoint. It only sends the client to the configuration store at once.

`farline up` draws a new secret, so its clients still time out. There is no `reconnect`, since a new client costs the same.

## What a stop leaves

The first plan left the map in the store, so that the next start would look like a power cut. But another build cannot read a map, and every upgrade would have failed.
So a stop clears the map as before, and its record says that the logs have the records. That also keeps nodes without their logs from founding an empty cluster.

Bug 384, a stop that is killed in its last second, would have become a loss: with a log that is stuck, the next start would have gone back to `durable` and ignored the stop's checkpoint.

| Option | What became of it |
|---|---|
| The command records the stop before the nodes are told to end. | If it then dies, updates are let in again, and the record is false. |
| The command records it just after. | That only shortens the gap. |
| Each node clears the map as it ends. | A node that is still lingering would see no map, and enrol as a founder. |
| The command records a will before, the witnesses mark it as final, and whoever starts next carries it out. | Chosen. |

A cluster of `farline up` is still stopped into a checkpoint, since `farline down` removes its logs and must not remove what a stop has saved.

Bug 383 was a checkpoint that failed because one disk had stalled for 5 s. That node's share is now left out, as a silent member's is. The report's script then gets a checkpoint with 76 shards on two disks, and is told so.

A cluster of five that 3f631199 had stopped was started with the log on. Its records came back, and did again after every process was killed, and after a stop into the logs, which took 1.4 s.

## Disks that have filled

Three nodes had disks of 170 or 320 MiB, and a table of 12 MiB was loaded 60 times.

| After | 170 MiB | 320 MiB |
|---|---|---|
| Failed tries are deleted at once. | Still stuck after 90 s of rest | The same |
| Renewals keep their pace from shard to shard, and room is kept for new bases. | Filled once, and was back 58 s after the load. The next 60 loads did not fill it. | Never filled, and took 129 MiB at most when measured. |

The first change was a wrong guess at the cause. It mends a real fault, which a story shows, but the disks were full of the durable cut's own chain.
A renewal may copy four bytes for each byte of log, and that account began anew with each shard. So it rested 100 ms in nearly every shard, however fast the log grew, and took over 5 s for 64 small ones.
The two changes of the second row were measured only together. A story shows that the reserve is enough where no base is ever renewed.

## What the log costs

Five nodes and two workers ran `moves` on a million records, on four cores of a shared machine, in the dev profile. The figures are CPU-µs for each move, over all nodes.

| | Moves a second | The nodes' own threads | The writers | All threads |
|---|--:|--:|--:|--:|
| No log | 256,000 and 234,000 | 3.58 and 3.22 | | 6.90 and 6.05 |
| With the log, in turn | 244,000 and 254,000 | 3.99 and 3.59 | 0.37 and 0.34 | 7.53 and 6.74 |

That is 0.6 to 0.8 µs, against a target of 1. The 1.1 to 1.9 of [the last entry](redo-log.md) were measured before its last three changes, and on a busier machine. Nothing was done for speed since.
