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
4. A restarted member's successor speaks for it, but only with [its last word](#a-successor-with-an-old-or-empty-home).

No time is assumed, and the sizes of the sides play no part. No limit of the simulator and no older story has changed.

## What it costs

- With three or four machines, a restart of etcd while one of three or two of four are missing needs them back, or an operator. That includes a new node for two machines whose third has been dead for long.
  To restart the missing node at its address is enough if most members still run, or if some member of etcd has run on. The same goes for larger clusters whose missing members have every shard.
- Five machines with even shards survive two crashes during a restart of etcd, and their failover waits for no check.
- A check is a page of 146 KB from each member of etcd, which took 3 to 5 ms with 3.4.23. A failover among four machines or fewer has two. So has a round of reads that asks the store (C9) one.
  Each node of such a cluster checks once a second. In larger ones it is every 10 s.
- `Status` has one more field, and etcd one more small key.

## What remains

- An etcd that is loaded from a snapshot with its memory has had no restart. Behind a proxy that keeps `/metrics` back, a gap of 3 s stands in for one. The manual names both.
- A coordinator opens its map before the second check if another member has read it from the store and tells it so within those few milliseconds.

## The tests

`model/restore.pml` finds two sides that serve, and an epoch that is used twice, under the old rule. Under the new it finds nothing in 4.6 million states with one restore or emptying, and in 21.7 million with two. It fails without any one of three clauses.
Six stories in `stories/cluster/unseen_restores.rs` fail without C11, and others hold it to its costs. `config/tests/store/continuity.rs` and a test in `cli/tests/failover/forgetful_store.rs` use a real etcd.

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
- **Even shards were taken to mean that no two machines of five have every shard.** A model that tested the fix found otherwise. When two machines join together, each shard moves one replica to them, and their crash during a restart of etcd then called an operator.
  A move that only evens things out now leaves the last shard that a pair lacks alone (`map/pairs.rs`). A pair can still have every shard if the machines' memories differ much. [A drain or a rebuild](#two-machines-of-five-with-every-shard) could leave it so too.

## A successor with an old or empty home

**How it showed.** The first fix left this open. One node of three is cut off, and acknowledges an update with two new ones. etcd is restored, and that node is restarted without its note, or with an old copy of it.
The other two then served the old value. Real processes in network namespaces showed that in both ways.

**The cause.** A successor vouched unless a note spoke against it, so no knowledge counted as good knowledge. Reading found three more ways to the same end.
A map without cuts was not noted, though records are handed on under it. The note could lag behind the map. And a cluster in a directory had no notes at all.

**The fix.** A successor now only passes on the *last word* of the member: its id and its last map. The node that asks takes it if it is sure that no later word was written.

- No copy of a file can keep its time of last change. So the note names that time of a second file, the stamp, which changes with every map.
- Where a map leaves out members with every shard, and makes cuts or copies, the node's own thread changes the stamp before it sends anything.
- An image of a disk does keep the time. So the successor must also prove the member's end, by running in the same boot or by [a farewell](bug-217-two-crashes.md), unless some member of etcd has run on.

The rule that successors speak only for a minority has gone. Both scenes on real processes now give no read, and wait for the new nodes or for an operator.

**The tests.** Four stories in `unseen_restores.rs` share `restart_after_a_handover`, and one of them was the test that was expected to fail.
`a_restarted_member_ends_the_doubt_only_with_the_very_note_that_it_wrote_last` has real files and a real etcd. `model/vouching.pml` finds two sides that serve with `WITHOUT_C10_LAST_WORD`.

**What it costs.** With three or four machines, and a restore or a restart of all of etcd, a restarted node no longer ends the doubt in four cases. It has lost power, its home was not kept, the kernel chose its port, or the cluster is in a directory.
`farline repair --confirm-ended` is then needed. A home directory that hangs holds a node up in a map that hands over to new nodes. `Status` has one more field.

**What no store can tell apart.** Two machines of three lose power with their members of etcd, and come back. Or they go on with a fourth, and are then booted from images of their disks from the moment at which they were cut off, while the fourth is out of reach.
The third machine and both new nodes see the same bytes in the two runs. A store that goes on by itself after two crashes therefore serves old records in the second.
The manual says to restart etcd's other members in that case, which makes the break a whole one. A disk that never carries out a write is such an image too.
A store could still wait for an operator in both runs. That would break the 5 s after every loss of power on two machines of three, and `two_machines_of_three_that_are_rebooted_with_their_parts_of_the_store_need_no_operator` with it, so it was not built.
Since that way exists, this is listed as an open bug. `nor_do_two_that_have_booted_from_old_images_beside_a_member_of_the_store_that_has_run_on` is expected to fail.

**Not built.**

- A note in `/dev/shm` would be exact within a boot, but every killed node would leave a file there.
- The inode of the note tells nothing, since `cp` over a file keeps it, and a new file often gets the same.
- To let no successor speak is simplest. But two machines of three that lose power would then always need an operator.

## Two machines of five with every shard

Evening out never gave a pair its last missing shard, but nothing took a shard from a pair that had them all. Among three or four machines every pair has, so growing to five could leave it so, and so could a drain or a rebuild.
Their crash during a restart of etcd then needed an operator.

A map in which nothing else moves now moves one replica away from each such pair (`map/pairs.rs`). `no_drain_or_rebuild_or_join_leaves_two_machines_with_every_shard` walks through 2,160 changes of the members, and failed in its first cluster without that.
The cost is at most a few more copies of a shard, and one may be a shard's oldest replica, on which an old snapshot rests.

It stays open while a fifth machine is still getting its share, and where machines have too little memory for one. `two_of_five_may_crash_during_a_break_though_one_machine_has_no_shards` is expected to fail.
To forbid two of five to go on alone would close that. But they would then serve no reads after three crashes that have left them every record, and the change is a rule of the core. It was not built.

**Later.** The boot from old images is [refused](../histories.md#old-disks) now.
