# Bug 360: the losers of a settled dispute hide the next rival from a stop

A tester (a model) found it. A dispute was settled, and a later backup of etcd still had its dead losers. That backup was restored while the
members could not reach etcd, and new nodes founded a second cluster. `farline stop` ended only those, and succeeded, as in [bug 343](bug-343-stop-beside-rivals.md).

**Cause.** The store has one place for displaced nodes, and nothing clears it when they end. The members that are displaced next leave it alone
(`custody.rs`).

**Open.** No fix has been tried. A stop could clear the place once it has seen that those nodes have ended, so that no later backup has them.
`checks/known/settled-dispute-hides-a-rival.py` shows it.
