# Three drains at once of five nodes were all accepted, and none ended

Found by a tester of the operator's tools.

**How it showed.** One after another, two nodes leave and the third is refused. Together, all three drained for good. The text of `farline status` called them active, and no more.

**Cause.** The client alone tested whether three machines would stay, against a map that showed none of the drains yet.

**Fix.** A drain is only a wish until a map shows it. Whoever may propose the next map takes the wishes one by one, while three machines stay, and the maps are in one order. A node drops its wish
when a map opens that leaves no place for it, and refuses the request under such a map. The client asks again until a map shows the drain or the node refuses. `farline status` marks the nodes that are draining.

**Tests.** `of_drains_that_begin_together_only_so_many_go_ahead_that_three_machines_stay` in `crates/protocol/tests/stories/cluster/stuck_drains.rs`, and
`of_three_drains_at_once_of_five_nodes_one_is_refused` in `crates/cli/tests/checkpoints/replicas.rs`.

`a_drained_node_stays_while_no_other_machine_can_take_its_shards` drained one of three nodes, which a node now refuses as the client always did. It now drains one of four and crashes the one that is taking the shards, and checks the same as before.

**Cost.** The call returns a change of map later. No format changed.

## A node that was only lost passed for one that had been drained

Found by a tester who attacked this fix.

**How it showed.** Of three drains at once, the node that was to be refused was paused for 9 s. Its command said "has left the cluster" with exit status 0, and the node then joined again.

**Cause.** The client took a map without the node for one that had admitted the drain. It cannot simply fail on such a map, since a node with no shards may be drained between two looks.

**Fix.** If no map has shown the drain, the node has left only once its address refuses connections, which that of a drained node does after 0.3 s. Until then the client waits. If the node joins again it is asked again,
and at the timeout the command ends with exit status 4. So it does at once if another process has become a member at that address, where it used to wait for 10 s and then say that the drain went on.

**Tests.** Those in `crates/admin/src/drain.rs`. The command's own loop has those in `crates/cli/tests/checkpoints/draining.rs`: a drain that cannot go on, and a node that is lost or joins again after a map has shown its drain.

**Cost.** Up to 0.3 s more, if the drain was too quick to be seen. A firewall that refuses the client's connections makes a lost node look like one that has ended.

## Three doubts that were followed up

These were settled by reading the code, except where a test is named.

- **A firewall that rejects.** The refusal is looked at only once the map lacks the node, so the cluster then counts on nothing that it holds. The command also ends with exit status 4 if a shard is short of replicas.
  So no record is at stake if the operator switches that machine off. What is left is that a node which was lost, and had dropped its wish, can join again after the command has said that it left.
- **A new process at the address.** It takes connections, so the node is not taken for ended, and once it is a member the command ends with exit status 4. The tests in `draining.rs` show that.
- **A list of tables as proof that the cluster serves.** The sequencer may give that list while its first cut waits for a replica, so it does not prove that updates are flowing. But it first has the witnesses show that its epoch stands, and a drain needs only a current map.
  The count of lost records after a salvage is made from that map and from the rescued records, which only a change of map or a dropped table alters. Updates may still wait for that replica when `farline salvage` says that the cluster serves.
