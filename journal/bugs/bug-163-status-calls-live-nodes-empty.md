# Bug 163: after etcd went back, status said that running nodes had lost their records

A model that tested 1839ed06 found it.

**How it showed.** etcd was restored from a snapshot of an earlier cluster at the same addresses. Status advised a restore, and `repair --keep` refused every address.

**Cause.** Both went by addresses. Status took any other id at a member's address for an empty node, and repair could not tell which of two maps an address was in.

**Fix.** If two sets of nodes claim the store, status shows the one that answers, with the trouble that the store records. A process that serves under any map is never called restarted. Repair asks the node for its id. It costs nothing otherwise.

**Test.** `nodes_keep_their_records_when_etcd_goes_back_to_an_earlier_cluster_at_their_addresses` in `cli/tests/failover/forgetful_store.rs`.
