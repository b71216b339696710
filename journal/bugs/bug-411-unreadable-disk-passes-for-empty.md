# Bug 411: a disk that cannot be read passes for an empty one

Of 3,000 new seeds with power cuts on `44fef260`, four failed. The first four paragraphs are what was known then.

**Seed 31000401803** has three nodes. The power cut takes two disks and etcd's data, and the third disk fails every call for 5.6 s. After 3 s the nodes found an empty cluster, though a cut had been durable.
P10 says that a node with a receipt never founds one. `reconfig/summons.rs` also keeps a node from founding until it has read its label. The first map still had all three, and the other two dropped that node at once. So they may have founded it without its consent. That was not traced.

**Seed 31000402887** has three nodes that crash one after another, two of which come back with old disks, while etcd goes back twice. They then recover by themselves, and the judge reports a second cluster.
It may be that the judge knows only of recoveries after a power cut. That has not been checked, and nor has what the recovery kept.

**Seeds 31000400306 and 31000401641** did not heal within 20 s. They have not been read.

Beside those, 5,100 new seeds with 8 to 16 machines passed on `dfe4d424`.

**What it was.** A tester then showed it on real processes, where a label that answered 0.1 s late was enough. A node applied to join before it had read its label,
`Label::admits` took any other cluster's receipt, and the writer deleted the files. The other three seeds were mistakes of the simulator's judge.

**Fix.** P18 and P22 of [the rules](../rules-of-disks.md). The label itself refuses, and nothing inherited is deleted before it has taken a receipt. A node that has not read its label joins only
a cluster in use, and only if that is short of replicas or the disk is 5 s late. To keep it out altogether would let one hung disk stop a cluster of three.

**Test.** `a_disk_that_is_read_only_after_its_node_has_joined_keeps_its_log` in `stories/cluster/redo/giving_up.rs`. The tester's script founded its second cluster in an emptied etcd, which no longer happens, so it was run with a `restore --empty` added.

**Cost.** A node whose disk hangs joins a healthy cluster 5 s later. One that has joined with a foreign log holds up `sync` until it is drained or emptied, and `status` names it.
