# Bug 344: a cluster that had grown refused the checkpoint of its own stop

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A cluster grew from three nodes to six, was filled to 85% with many small tables and a large one, and was stopped. The same six nodes refused the restore for lack of memory.

**Cause.** Six founders make twice as many shards as three, and each table takes a slot in every shard.

**Fix.** If the tables would fit only in the old number of shards, the stop leaves that number in the store, and the next first map has it.

**Test.** `the_nodes_of_a_cluster_that_has_grown_have_room_for_the_checkpoint_of_their_stop` in `crates/cli/tests/checkpoints/awaiting.rs`. The tester's script now restores.

**What is left.** A stop of 1839ed06 leaves no such number, and `farline up` does not pass it on. To have the restore found the cluster again would cover those, but members that serve do not notice that their map was cleared. `checks/known/grown-local-cluster-refuses-its-stop.py` is expected to fail.

**A tester found that the fix missed a stop with one node down.** Five nodes had room with neither number, so none was left. The stop now leaves the old number unless the nodes that it ends have room with as many shards as all the cluster's machines would make. `so_they_have_if_one_of_them_was_down_then` shows it.
