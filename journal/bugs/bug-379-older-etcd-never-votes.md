# Bug 379: an older etcd never got a vote, and `farline start` said nothing

A tester (a model) found it in 3f631199, with etcd 3.5 on the first machine and 3.4 on the others. etcd kept one member, so that machine's loss stopped everything.
Likewise, a cluster that was stopped under 3.5 and started under 3.4 said that it was waiting for more machines, while its members died of their data.

**Cause.** etcd admits no member below its cluster's version. The supervisor only logged that its member had ended.

**Fix.** A machine without a member compares its etcd with the cluster's version before it starts anything, since any machine may need a seat later. A start that finds
no quorum, and whose own member has ended, fails with etcd's last words.

To fail every start whose member ends was considered. But a learner that the others no longer want ends too, which is ordinary when many machines start together.

**Tests.** `cli/tests/start/etcd_versions.rs`, with a stand-in in front of the real etcd. The tester's script passes with a real 3.5.16.

**Cost.** One request to each known member, at a machine's start.
