# Bug 346, open: nodes that another cluster has displaced in etcd take no scheduled checkpoints

**Who found it.** A tester (a model) of the operator's tools.

**How it shows.** While an emptied etcd names a second, empty cluster, the nodes with the records take no scheduled checkpoint, and report no failure of one. They do warn of the dispute.

**Cause.** The sequencer takes a checkpoint as any client would, by the cluster's name. That leads to the other set, whose lack of tables counts as success.

**No fix was tried.** A client would have to connect to a given node, and keep to its cluster.

**Test.** `checks/known/displaced-nodes-take-no-checkpoints.py` is expected to fail.
