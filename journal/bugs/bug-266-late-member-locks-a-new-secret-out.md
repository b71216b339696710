# Bug 266: a member that a stop had missed locked a new secret out

A model that tested the fix of [bug 158](bug-158-stranger-erases-records.md) found it. That fix had caused it.

**How it showed.** One machine was frozen during `farline stop`. The secret was changed, and the other nodes were started. The frozen node woke before they had founded their cluster, and wrote its old map over their list.
From then on, no new node could start and no restore could run, even after the old node had been ended.

**Cause.** A value with no map, and without the reader's seal, counted as an empty store.

**Fix.** A node that has a map leaves such a value alone if it bears some other seal, and tells of a stop that is no older than that map. It then reports that it cannot use the store, as it does once the new cluster has a map.
It still writes over a backup from before its own cluster, and over what bears no seal.

**Test.** `a_member_leaves_alone_the_founders_who_have_followed_its_stop_under_another_secret` in `config/src/seal.rs`.

**Cost.** Somebody who can write to etcd has one more way to block failovers. The node drops no record for it, since it cannot tell who wrote the value.

**A wrong guess.** It seemed enough that the node had once read a map from the store. But a founder may have had its only map from another node, so it is the node's own map that counts.
