# A configuration store that goes back or is emptied

## The problem

After `etcdctl snapshot restore`, a cluster of five looked well, and logged nothing. When one node then crashed, no read, update, salvage or checkpoint worked again:
a monitor proposes only if the store has its own map, and nothing could write that back.

Reading the code for the rest of the kind found worse. Each of these rested on epochs that only rise:

- A node dropped its records for any value with no map and a high enough epoch, or with another cluster's map of a higher epoch. New nodes in an emptied store write both.
- A coordinator went on with its proposal unless the store showed a *higher* one, and recorded its map on top of whatever the store held.
- A swap compared only etcd's revision, which a restored etcd counts again.
- A member that had been cut off could go on from its old map, if the store went back to that.

## What is safe

A map M may be followed only if no later map has served. A later map has sealed a witness of M, unless M made no cuts (C2, C9). It has sealed a complete replica of every shard (C4).
A sealed member says so for ever after (R10). So M is the last if all its witnesses, or all replicas of any one shard, say that they have M and are unsealed. They must say so after the store
has M in doubt, since from then on no swap can record a successor.

That alone would call an operator whenever a proposal was under way, since all are sealed then. But a later map serves reads only once its witnesses have opened it, and makes cuts only once all its active members have (C3, R5).
So while fewer than three machines are missing, a sealed member that still has M counts too. A successor may then have been recorded, but has served nothing. A node that opened it may have applied a last cut which the
next map leaves out, so it must never adopt that. Each map therefore names its 32 ancestors, and such a node stands aside until it is restarted.

Two things are assumed, and `docs/operations/etcd.md` states the first:

- A store that goes back to the very map of a cut-off group shows that group nothing. No rule can tell that from the crash of the others, which must be survived. The same holds for members that a salvage gave up.
  They wait 1.5 s after an outage, so that the others come first, and leap, so that two histories share no epoch.
- A restarted member's successor speaks for it while most members speak for themselves. That is wrong only if the one that restarted had first gone on alone, and handed over to new nodes which cannot reach the store.
  Without it, every restart in a cluster of three would need an operator.

## The options

| Option | Verdict |
|---|---|
| Write the map back, and go on. | A member that was left behind does so too. Without C10, the script `store-emptied-beside-a-minority.ron` opens a second map in epoch 2, 28 ms after that member reaches the store. |
| Write it back only after the proof. | Not built. Until then the store is empty, so new nodes found a cluster, clients and `status` find no node, and the operator's command needs an RPC and an address. |
| Write it back at once, in doubt, and lift that by proof or by the operator's swap. | Chosen. |
| Always ask a majority. | Not built. A map can follow without one, so a majority's word proves nothing. |
| Notice a restore by etcd's cluster id or term. | Not built. A directory has neither, and a restore with the same flags is expected to keep the id. |
| Use `obstacle` to tell the members. | Not built. Every member that hears of an obstacle polls the store. |

The costs are 1.5 s when a cluster is founded in etcd, or in a directory that is over a second old, and up to 1.5 s more for a failover that follows an outage of the store. A healthy cluster reads the store no more than before.

## What the simulator found

The seeds from 9,000,000,000 take the store down and bring it back one to six changes earlier, or empty, beside a crash, a pause, a partition, a join or a drain. Of the first 3,000, 14 failed.

- One was a loss. The store went back to the moment of founding, when it called the cluster unused, and a node cleared that map as stillborn. Such a clearing is now marked, and a node that has had tables does not obey it.
  The same run showed that a node whose swap had to wait could act on the old value meanwhile.
- The rest were the simulator's own: its operator's clock, its idea of the last map after a repair, and runs in which every node that had a map crashed.

After that, 4,000 seeds passed. An operator had to confirm 253 times that crashed members had ended, and 4 times to restart the nodes of a map that had never served.

## A snapshot from between a stop and its restore

At first the founders did not wait in a store that had been cleared on purpose. But a snapshot can hold such a value. With a real etcd, five new nodes then founded a second cluster
beside a healthy one, in an epoch that the first had used, and new clients found no tables. Founders now wait whatever the store holds, which adds up to 1.5 s to a restore on nodes that have just started.
