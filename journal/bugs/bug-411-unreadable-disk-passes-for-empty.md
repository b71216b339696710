# Bug 411: a disk that cannot be read passes for an empty one

This is open. Of 3,000 new seeds with power cuts on `44fef260`, four failed. None has been tried on real processes, or on an earlier commit.

**Seed 31000401803** has three nodes. The power cut takes two disks and etcd's data, and the third disk fails every call for 5.6 s. After 3 s the nodes found an empty cluster, though a cut had been durable.
P10 says that a node with a receipt never founds one. `reconfig/summons.rs` also keeps a node from founding until it has read its label. The first map still had all three, and the other two dropped that node at once. So they may have founded it without its consent. That was not traced.

**Seed 31000402887** has three nodes that crash one after another, two of which come back with old disks, while etcd goes back twice. They then recover by themselves, and the judge reports a second cluster.
It may be that the judge knows only of recoveries after a power cut. That has not been checked, and nor has what the recovery kept.

**Seeds 31000400306 and 31000401641** did not heal within 20 s. They have not been read.

Beside those, 5,100 new seeds with 8 to 16 machines passed on `dfe4d424`.
