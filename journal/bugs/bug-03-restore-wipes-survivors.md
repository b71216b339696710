# Bug 3: a restore that restored nothing had wiped the surviving nodes

Found by the review of 25be620.

**How it showed.** Three of five machines were lost with their disks. A plain `farline restore` said that some shards had no good copy. By then the two survivors had dropped their records, of which a salvage would have kept nine in ten.

**Cause.** Restore cleared the map as soon as one shard was known to be lost, and looked at the files afterwards. It had no way to find restarted nodes until they had bootstrapped a new cluster.

**Fix.** A plain restore clears the map only if every member is known to have ended, so that no memory holds a record. Otherwise it refuses, and names salvage.
A forced one first checks a copy of every shard on the nodes that answer, and needs enough of them for a new cluster. To find the nodes that are not in the map, it calls the roll:
it sets a field in the configuration store, which those nodes poll, and they add themselves to the founders. The checked copies are used afterwards, so no file is checked twice.
Having waiting nodes enter themselves unasked was rejected, since their writes would compete with the proposals of every failover.

**Test.** `crates/cli/tests/checkpoints/giving_up.rs`: the two tests that lose a shard.

**Cost.** After a power cut from which some machines stay switched off, restore needs `--force`, since silence does not prove that their nodes have ended. A forced restore of a cluster that has lost a shard
waits 3 s for the roll call. The configuration store's value has a new field, so the protocol has a new version.
