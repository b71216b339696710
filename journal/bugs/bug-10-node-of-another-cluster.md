# Bug 10: a leftover node of an old cluster made a new cluster throw its records away

**How it showed.** A machine hung. The other nodes were started under a new name, with the same secret and addresses, and restored. When
the machine woke, three new nodes dropped their tables. A client of the old name was also served the new records. The review of 25be620 found it.

**Cause.** Nothing on a link said which cluster it belonged to, and a node took any map with a higher epoch from anybody.

**Fix.** Both proofs of the handshake cover the name of a cluster in etcd. Two clusters can still have one name, as when the key is deleted, so the
protocol also goes by the cluster's number:

- A node takes a map with another number only from its own configuration store. A node with no map takes one from a peer only if it is a member of it.
- A node compares the number, and not only the epoch, before it proposes a map. It forgets an applicant that turns out to follow another cluster.
- A new client takes its first view only from the cluster that the store names, and no later description from any other.
- A client's command is refused by another cluster. Before, a client from before a restore could drop whichever table now had the same id.

A client that cannot read the store goes by the name alone.

**Tests.** `clusters_with_one_secret_do_not_serve_each_other` in `crates/transport/tests/transport/strangers.rs`; `a_map_of_another_cluster_...` and
`a_client_of_another_cluster_drops_no_table` in `crates/protocol/tests/stories/node.rs`; and the last story in `first_contact.rs` beside that.

**Cost.** The fabric's version went from 7 to 8, once for this and bugs 21 and 58. Older builds are refused with both numbers, as before.
