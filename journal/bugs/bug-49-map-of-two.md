# Bug 49: when a map of two machines lost both, the members that trail served nothing

Found by the review of 25be620.

**How it showed.** One node of three is silent for 1 s, and the two others then crash. The first wakes with every update and served nothing, until those were restarted or an operator salvaged.
In a cluster of five, three machines that were well waited in the same way.

**Cause.** A new map had to seal a witness of the old one, or know that all of them had ended (C3). Two dead machines look the same as two that are cut off and still serve reads.

**What cannot be had together.** Let A and B be the last two. Suppose that they serve reads of the latest state with no word from anybody else, and that three others take updates once A and B have crashed.
Now cut A and B off from everything, with one client. The three cannot tell that from a crash, so they acknowledge an update. A and B cannot tell it from an outage of etcd, so they serve a read that misses it.
A lease would not help, since A and B would have to stop when it ends. A checkpoint is such a read too: one taken there would lack the update, and bear a later time than those that have it.

**Fix.** Rule C9 (`node/reconfig/takeover.rs`). A map that made no cuts may be followed without a seal. The size of the cluster decides what is given up for that.

- Where three other machines could take updates, the last two ask etcd before each answer. The clients' reads share one such question, and a checkpoint asks it too. The others then take over with reads and updates.
- In a cluster of three or four machines, the rest could take no updates anyway. So the last two need no etcd, as before. The others take over with reads and checkpoints, and their map lists the old witnesses as unsealed.
  It makes no cuts, even on new machines, until one of those is heard, or all have been restarted or given up. `farline status` says so. [One restart is now enough](bug-90-slow-members-beside-spares.md#two-waits-in-a-takeover), but [not after a reboot](bug-new-address-taken-elsewhere.md).

A member that is merely cut off reaches etcd too. So a takeover that would make no cuts waits 0.6 s after its proposal, and a witness that still serves overtakes it in the store.

**Tests.** `protocol/tests/stories/cluster/takeovers.rs`. In the simulator, `the_others_take_over_from_a_map_of_two` reaches both kinds of takeover and the objection, and finds a stale read without either half of C9.
Its outlook now requires service after such crashes in every run. `model/trailing/takeover.pml` checks the rule, and finds a stale read without each of five clauses.

Two older tests said that no map may follow, and now say that none may make cuts: one in `stories/cluster/trailing.rs`, and the salvage after a map of two in `cli/tests/failover/survivors.rs`.

**A tester broke the first fix twice.** A member that was cut off won a takeover while etcd stood still for 1 s, and then objected for ever to the two well machines, which served no read. And the last two of five kept
overtaking three that were slow to take over. A proposal now says how many machines it has, and nobody objects to a larger side. The tests are the last two stories of `takeovers.rs`.

**Cost.**

- Where five machines or more are down to two, every read waits for the sequencer and for etcd, and up to 25 ms more behind another read of its client. Without etcd there is then no read and no checkpoint.
- The witnesses of a map with no cuts read etcd five times a second. While a member is cut off from them and not from etcd, each side swaps the store's value about every 2 s.
- If the last two lose etcd just as such a member takes over, they cannot object. Should that member then die, it is an unsealed witness in its turn.
- The map has two more fields, so the protocol has a new version.

**What was not taken.** Either half alone is simpler. But the first alone takes reads from a cluster of three that has lost one machine and etcd, and the second alone leaves three well machines with no updates.

After a takeover in a small cluster, a restore also has to wait until the old witnesses are known to have stopped. Its error now says so, where it advised adding a node.
A tester compared the changed tests. They are as strict, except that the witness's run of the last two no longer checks that it met its case, nor restarts a small cluster. That has yet to be put back.
