# Bug 157: after etcd was restored during a split, both sides served

## Who found it, and how it showed

The README admitted it as a limit. Two models that tested 1839ed06 showed it on the real programs. On three nodes, one was stopped, the others took in a fourth and acknowledged an update, and etcd was restored.
The first node then served the old value, and both sides had opened an epoch 2. On four nodes split two and two, both sides acknowledged updates, and one side's were lost.

## The cause

A store that has gone back to a node's very map shows it nothing wrong. `may_be_outdated` rightly said that the missing members could have gone on, but was overruled once the store had answered for 1.5 s.
It was asked only after a request had failed, so a node that had been stopped did not even wait.

## The fix

Rule C11 in `docs/design.md`, and `node/reconfig/vigilance.rs`. It applies only where the missing members could have gone on alone.

1. A node proposes, records or vouches for a map only if its looks at the store have been at most 10 s apart, since the members' answers last showed that map to be the last. An answer counts from when its probe was sent, so one that waited in a socket proves nothing.
2. Fewer than three machines take in a new node only after their proposal has stood in the store for 10 s. So nobody who watches can miss a map that makes cuts.
3. Until their map has stood there for 10 s, it may be read only within 10 s of a look. That uses R13's moment, so it holds for a node that is stopped, too.
4. Three machines give no notice, or they would miss the 5 s. So those who miss three machines may look away for only 2 s. So may those who find a proposal that could have run its course.

A node that may not go on says so, and `farline salvage` is the operator's word. Nothing stored has changed. `Status` has one more field.

## What remains

- **Clause 4 is an assumption about time.** Where three machines and the members that they left behind each have a replica of every shard, a store that records a map and goes back between two looks 2 s apart still lets both serve.
  The model shows it (`THREE INSTANT`). It takes five machines or more with lopsided shards. To close it, either the three must wait in every such failover, or the others may never go on alone. The second gives up C9's maps of two out of five, and was not tried.
- **A successor still speaks for the process at its address** (K9), and a member whose address another process has taken is given no notice.
- A coordinator that is stopped between its last check and its swap can record a map, if the backup was taken during that very proposal. The model makes those one step.
- A node's clock must count its stops. It does for a stopped process, but not for a suspended machine.
- A store that is restored to a map from before a salvage still depends on the operator's word having been true.

## What it costs

Nothing for two crashes among five machines of about the same size, however long etcd is away. No step is added to a read or a commit. With three or four machines:

- A new node at a new address waits 10 s if fewer than three machines are left, and so do updates. That includes a node that was already waiting to join. A restart at the old address waits for nothing, unless a second member is still missing.
- A crash together with over 10 s without etcd needs the member back, or an operator. So does a new node for two machines that have been without etcd for as long, and a member that was paused for as long while both others crashed.
- If etcd fails within 10 s after such a failover, reads stop 10 s later.
- While a member is missing there, each monitor reads the store once a second.

## The tests

`model/restore.pml` finds the stale read and the lost update under the old rule, nothing in 7.4 million states under the new, and a stale read without any one of six clauses.
Five stories in `stories/cluster/unseen_restores.rs` fail without C11. The others there hold the rule to its costs. Both testers' scripts pass unchanged, and so do their controls.

Seven older stories took in a new node, or read without the store, within the 10 s. They now let that time pass. The simulator excuses the notice, and a group that rightly waits for an operator.
Its runs without C9 or C10 now leave C11 out too, on both sides of the comparison, since it hid the harm.

## Failed tries and wrong guesses

- **A majority of the old members** needs no timer, but gives up two crashes among three or four. Not built.
- **To wait before proposing a new node** is not enough: a member that trails can take over from the map that waited. The proposal itself has to stand in the store. Found on paper.
- **To put the map in doubt in the store**, as the review proposed, lets one member that was paused stop the failovers of a side that is well. Not built.
- **Spin refuted the first rule.** A backup from the middle of a proposal revives it after it was overtaken, with its notice half served. So the notice begins again after any gap of 2 s.
- **At first any proposal of another member cut the 10 s to 2 s.** But proposals now last long, and seeds 5000000101 and 5000000137 called an operator after a pause of 3 s.
- **At first only the sequencer's own looks counted for its reads.** In `severed.rs` it alone lacked the store, and reads stopped for good. A witness now passes on that notice has been given.
- **At first the wait was always an obstacle**, which turns new clients away, even from a map that serves reads. It showed because a story did not fail without the rule.
- **Seed 757 seemed to acknowledge an update that only two machines had.** The third had joined, applied it and crashed before the audit had ever looked at its tables. The audit now looks before each crash.
