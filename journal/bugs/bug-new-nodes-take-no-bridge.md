# Nodes took no bridge while the map had more than three machines, though neither end could be spared

Found by a tester. It is [bug 71](bug-71-worker-waits-for-a-link.md) in another form.

**How it showed.** One member of six trailed, because its links to two others were down. The two partners of one of its shards crashed. No read or update ended again, though a third node reached both ends of each link.
With one dead link between two members that each had a shard's last replica, updates waited for 4.8 to 5.7 s, until those shards had been copied.

**Cause.** A node took "more than three machines are active" to mean that one end of a link can step aside. But an end cannot if it has a shard's last replica, and a map counts crashed machines for as long as no other can open.

**Fix.** A node also takes bridges, to any member, while it is *held up*: it knows of an obstacle to the next map, or of a stall of the cuts, or a new replica of its own has waited in vain (`own_neighbours` in `crates/node/src/host.rs`).
So it goes by whether stepping aside has worked, and needs no rule for when it could. The tester's two cases now have longest waits of 1.3 and 1.0 s.

**Test.** `the_last_witness_reaches_the_last_replica_of_a_shard_over_another_node` in `crates/cli/tests/failover/links.rs`.

**Cost.** While it is held up, a node sends up to four scouts a second for each member that is silent. A link that has taken a bridge keeps it until the direct way works, so both ends may then stay active. No format changed.

**What stays.** The tester's case with five machines still waits. There the member with the last replica is cut off from both the other nodes that are left, so there is no bridge, and three machines are faulty.
That became [bug 92](bug-92-last-replica-reaches-no-node.md), and has since been fixed, last of all [on the shared route](bug-99-shared-route-beside-a-ferry.md).
The simulator's nodes take no bridges.
