# Going on without a shard's last whole replica

> **Partly superseded** by [trailing.md](trailing.md) and [failure-detector.md](failure-detector.md). Losses are still kept in the map, but a partial replica now has a log, and keeps every record that it had copied.

**The problem.** A third failure during a rebuild can take a shard's last whole replica. The cluster then waits (R9), and the only
way on was a restore, which gives up everything since the checkpoint for the sake of perhaps one shard in a thousand.
An operator should be able to keep the rest. What is gone must never read as zeros, or as an older value.

## Where "lost" is kept

| option | why not |
|---|---|
| A special stamp in each lost slot. | Reads would see it for free. But an addition to a counter looks at no slot until its cut is applied, when the rest of its update has committed. |
| In the ledger, by an event in a cut. | The map that ends the wait opens before any cut, so the records would be served meanwhile. |
| **In the map.** | Chosen. It opens in one swap with the loss, every later map inherits it, and no client has an epoch's key without its map. |

A stream goes in order, so a loss is one position and one table id for each shard, however large the tables. While nothing is lost
a client tests one flag for each operation. That cost was not measured. The simulator's report for seeds 0 to 299 is the same, byte for byte,
before and after, since no message was added to a run with no operator.

The price: only a change of map could take a record out of the loss, so a load does not bring one back. The table has to be dropped.

## What a partial replica has right

The first guess was "whatever its stream has reached". It is wrong in three ways, and each has a story in
`protocol/tests/stories/salvage.rs` that fails when its check is taken out.

- **The last cut.** The members that are left apply it, and its writers are told that it happened. But if the primary died before it sent
  the images, the partial replica has older values, and cannot tell for which records, since it is posted no batches. Without this check
  the test on real processes read a stale counter. So the whole shard is lost unless that cut is known to have closed, has no batch, or came before the stream began.
- **Slots that the stream passed over**, because the primary was a cut ahead. If that cut died with the sequencer, no image came. The loss then begins at the first such slot.
- **Images that wait for their memory.** They are installed only on a replica that is still rebuilding, which the heir is not. The whole shard is lost.

Records beyond the stream that came as images are right too, but would need a bit each in the map. They count as lost.

## What falls short

**Under a steady load of updates, expect the affected shards to be lost whole.** The cut that the dead primary holds up then nearly always has batches.
A part is kept if the job was only reading, between phases, or waiting for a third machine. Three ways past that were weighed, and none was built:

| option | why not |
|---|---|
| Writers post to rebuilding replicas too, which then know what the last cut touched. | The best of the three. It changes every commit during a rebuild, and what every simulator seed does, for a part of a few shards. It was [built later](inheritance.md), and saves the shards that had been streamed to their end. A part of one is still judged as here. |
| Undo the last cut everywhere. | Only primaries keep older versions. And if the sequencer is dead, nobody knows whether that cut was acknowledged. |
| Serve the values from before the last cut. | Its updates would have happened on some shards and not on others, with no error to say so. |

If every replica of shard 0 is given up, R7 has no sealed witness. Nodes that are only cut off could then serve old records to clients on their side.
Nothing can prevent that. At first only the dry run warned of it, which an operator can skip. Now the order is refused without
`--confirm-ended`. The client checks that, and no node needs to: the order names the epoch and the missing members, and is void for any others.

Neither the models nor the simulator have an operator. The evidence is the stories and `cli/tests/failover/salvage.rs`.

## Why the command names the nodes

A plain `--yes` would also give up a node that failed after the operator had looked. So `--give-up` takes the addresses, and every member that
answers must miss exactly those. A node keeps no order: each starts one claim at most, and the claim is dropped if one of those nodes answers again.

## The simulated operator repeats its order

Seed 8,500,014,309 ended with "the cluster is stuck for good". The store was right. A node drops an order to salvage that comes while it reads the configuration store, and `farline salvage` repeats its order every 100 ms for that reason.
The simulated operator gave it once in 5 s. A trace showed that each of the four orders that had time to act met a read, which takes about 15 ms in every 215.

The operator now repeats the order every 100 ms, until the store changes or the cluster settles. That is no more than the command does, and it still has five looks, 5 s apart. The script is in `failed-once`. It ends at the salvage, since the seed's later steps then find nothing to strike.
A developer who did not write that change read it, and found the limits and the audit as they were.
