# Bug 230: under the systemd units, nothing could be saved while etcd was down

A model that tested 1839ed06 found it.

**How it showed.** The cluster went on acknowledging updates, but no scheduled checkpoint came, and `farline-stop` failed.

**Cause.** Both are clients, and find the nodes through etcd or through a file that an earlier client has left. The node's unit has no place for that file, and the stop's unit had never run.

**Fix.** Every node of a cluster in etcd holds a second signpost. A client visits it only if etcd cannot be read and it remembers no node.
A `CacheDirectory` for the node would have helped only after the first scheduled checkpoint, and only under these units.

**Test.** `a_client_that_remembers_no_node_asks_the_one_on_its_machine_while_etcd_is_down` in `cli/tests/failover/forgetful_store.rs`.

**Cost.** One sleeping thread and one socket in each node, and a copy of each map.
