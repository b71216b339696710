# Bug 267: a drain that had not ended cost etcd its fifth member

A model that tested 49c0676d found it. One machine of five was drained while the others had no room, so its node served on.
Its member of etcd was removed all the same, and two crashes then stopped the cluster.

The fix of [bug 261](bug-261-stop-during-a-handover.md) caused it. That began the handover with the drain, and a handover with
no successor is a removal. Now a member whose node is still active makes way only for a successor that has its vote.

`a_drain_that_cannot_end_leaves_etcd_its_five_members` shows it, and fails without the fix. The cost is that a drain with no
successor removes the member after the node has left, which takes about a second more.
