# Bug 472: a recovery took in the nodes that had been kept out, and deleted their logs

Found by a tester of the operator's tools, on real processes of acc21263.

**How it showed.** Three nodes waited outside another cluster, as they should. That one lost its power, and came back with all six.

**Cause.** A round made a member of everybody who answered.

**Fix.** The verdict names such nodes as outsiders. They are neither sealed nor loaded, and their labels would refuse the receipt (P18).

**Test.** `a_recovery_leaves_out_the_nodes_with_another_clusters_logs` in `stories/cluster/redo/giving_up.rs`.
