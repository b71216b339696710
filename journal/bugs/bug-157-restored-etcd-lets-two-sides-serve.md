# Bug 157: after etcd was restored during a split, both sides served

## Who found it, and how it showed

The README admitted it as a limit. Two models that tested 1839ed06 showed it on the real programs. On three nodes, one was stopped, the others took in a fourth and acknowledged an update, and etcd was restored.
The first node then served the old value, and both sides had opened an epoch 2. On four nodes split two and two, both sides acknowledged updates, and one side's were lost.

## The cause

A store that has gone back to a node's very map shows it nothing wrong. `may_be_outdated` rightly said that the missing members could have gone on, but was overruled once the store had answered for 1.5 s.
It was asked only after a request had failed, so a node that had been stopped did not even wait.

## The fix

[The earlier entry](../store-goes-back.md) held that no rule can tell this from the crash of the others. That is true of the store's data, but not of the store: it cannot go back while it runs.
So a node finds out whether it has had a *break* (C11). Each member of etcd gives the start of its process in `/metrics`. A key beside the map counts the swaps, and etcd counts all writes, so an old value that is put back shows too.

1. A map that leaves out members with a replica of every shard is sent to the store only after a check that found no break. It is opened only after another, since a swap can be on its way for any time.
2. After a break, a node asks the members afresh. An answer counts from when its probe was sent.
3. If it needs a new map, and those that could have gone on do not answer, it puts the map in doubt. From there C10 applies, with its message, its leap and `farline repair --confirm-ended`.

No time is assumed, and the sizes of the sides play no part. No limit of the simulator and no older story has changed.

## What it costs

- With three or four machines, a restart of etcd while one of three or two of four are missing needs them back, or an operator. That includes a new node for two machines whose third has been dead for long.
  To restart the missing node at its address is enough if most members still run, or if some member of etcd has run on. The same goes for larger clusters whose missing members have every shard.
- Five machines with even shards survive two crashes during a restart of etcd, and their failover waits for no check.
- A check is a page of 146 KB from each member of etcd, which took 3 to 5 ms with 3.4.23. A failover among four machines or fewer has two. So has a round of reads that asks the store (C9) one.
  Each node of such a cluster checks once a second. In larger ones it is every 10 s.
- `Status` has one more field, and etcd one more small key.

## What remains

- **A successor still speaks for the process at its address.** That is wrong if the process had first gone on alone and handed over to new nodes, and if those reach neither etcd nor the old members after the restore.
  Without it, the reboot of a machine that has one node of three and the only member of etcd would need an operator.
- An etcd that is loaded from a snapshot with its memory has had no restart. Behind a proxy that keeps `/metrics` back, a gap of 3 s stands in for one. The manual names both.
- A coordinator opens its map before the second check if another member has read it from the store and tells it so within those few milliseconds.

## The tests

`model/restore.pml` finds two sides that serve, and an epoch that is used twice, under the old rule. Under the new it finds nothing in 4.6 million states with one restore or emptying, and in 21.7 million with two. It fails without any one of three clauses.
Six stories in `stories/cluster/unseen_restores.rs` fail without C11, and five more hold it to its costs. `config/tests/store/continuity.rs` and a test in `cli/tests/failover/forgetful_store.rs` use a real etcd.

## Failed tries and wrong guesses

- **To believe the store only while watching it**, with looks at most 10 s apart and a notice of 10 s before new nodes are taken in, was built first, and is at commit 60f12361.
  It made every replacement in a small cluster wait 10 s, and called an operator after any long pause. It changed seven stories and the simulator's limits. And three machines could give no notice, so it had to assume that a restore takes 2 s.
- **A majority of the old members** needs no timer, but gives up two crashes among three or four. Not built.
- **etcd's term, or the time left of a lease,** changes at every election, and a machine of three that crashes often has the leader. A restore can also give the same term again. Not built.
- **The age of etcd's processes** needs no memory of them, but is known only to a second or two. Not built.
- **One member of etcd that has run on is no proof**, since two that come back from old disks outvote it. But to demand most would call an operator when two machines of three reboot. Hence the partial break, in which successors speak for all.
- **Spin refuted the first rule twice, and C10 with it.** A coordinator vouched for its old map while the store's answer about its new one was on its way, and then opened that. So did one that was withholding its map. Neither vouches now.
- At first a coordinator that found late that it needed a check waited for its next poll, and a rival overtook it. An older story showed it.
- The first test with a real etcd passed without C11. Its stopped node found the later map waiting in its socket.
