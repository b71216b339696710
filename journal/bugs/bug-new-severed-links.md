# A link that was down among the last three machines stopped all reads, or changed the map for ever

A tester found three cases, and a story that tries every set of links among three nodes found the rest. Nothing was lost or wrong.

**How it showed.** In each case only three machines were left.

- A spare got no answer to its own calls. It could not fetch its images, so the open cut never closed, and R13 held every read for good.
- A member that could call only etcd found the two others silent, and went on alone. They came back, set it aside and took it back, and it began again: 62 maps in 40 s.
- A member that nobody could call brought itself back every 2 to 3 s.
- One link from the sequencer, or from the second witness to it, was enough for five maps a second and no update. If the sequencer also lacked etcd, reads stopped too.

**Cause.** There were two.

A cluster keeps its last three machines, since slow updates are better than none. That rule also kept members beside which no cut can close at all.
[An earlier fix](bug-65-slow-failover.md) had excepted only a sequencer that reaches nobody.

And a monitor took the sequencer for silent when its own calls failed, even while that was probing it and making cuts.

**Fix.** `node/reconfig/severance.rs` goes through the calls for which a cut waits: the sequencer's to every active member, and a holder's to the serving replicas. If one of those cannot work, one end may step aside although
only two machines are then left. The sequencer gives way for a single link, and comes back at once in another role. So a cluster of three now takes updates with any one link down.

A monitor does not go below three machines for want of the sequencer, as long as no other machine says that it misses that too, and its probes say that it knows of no stall (`turn` in `node/reconfig/mod.rs`). The probes of a sequencer that has crashed lapse before it counts as silent, so no failover is slower.

Both only choose who is active. Every map still has to pass `will_do`.

**Tests.** `crates/protocol/tests/stories/cluster/severed.rs`. One of its stories tries all 63 sets of one-way links among three nodes, with and without etcd. The tester's scripts pass too: the longest read took 0.3 s, and the second case had 4 maps.

**What failed.** To set aside every spare that cannot fetch took the updates from a cluster that had them. A member that comes back with all that it needs is a spare for one map, and then serves without calling anybody.
To believe any witness that knows of no stall, and not only the sequencer, would have made a monitor believe itself, and delayed real failovers.
And to believe the sequencer though the third machine missed it too kept one that no client could call: seed 171,540,373 then waited for 7.4 s.

**Cost.** A complaint of the sequencer's clients alone can now move the sequencer in a cluster of three, which takes two or three maps. [That has since been taken back](bug-92-last-replica-reaches-no-node.md).

**What is left.** With three or more of the six one-way links down, some sets still change the map for as long as that lasts, such as a ring in which each node misses the next. No choice of three could take updates in a ring, and reads go on in all of them for a client that reaches every node.
If nobody can call the sequencer, and the two others cannot call each other either, each takes the fault for its own, and the sequencer stays.

Those two cases are from the stories and from reading, where nodes take no bridges. On real processes behind proxies, one run of each showed neither: in a ring the map stood still, and with such a sequencer a read took 2.2 s.
