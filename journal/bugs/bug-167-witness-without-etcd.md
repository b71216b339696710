# Bug 167: a witness that could not reach etcd kept all the others from failing over

A model that tested 1839ed06 found it. One node of seven could not reach etcd, and the two other witnesses crashed. Nothing was served for as long as that lasted, though four healthy nodes reached etcd.

**The cause.** A member becomes a monitor only when no witness probes it. The witness could not change the map, but went on probing.

**The fix.** A witness that has just woken already says in its probes that they must not keep the others from watching. It now says so too while it wants a new map, and its last request to the store has failed or is a second overdue.
The deputies of a crowd do the same.

**The test** is `a_member_that_reaches_the_store_makes_the_map_if_no_witness_does` in `stories/cluster/config_store.rs`. It fails without the fix.

**The cost.** When etcd is down for all during a failover, the members become monitors, as they do when all witnesses have crashed. In a crowd, the number of deputies then doubles each second.

**A failed try.** At first those monitors stopped holding their clients' requests for the next map, so in a large cluster with a slow store a writer asked 15 nodes where it had asked two. A story in `large_clusters.rs` showed it.
A monitor that still hears a witness now holds them.
