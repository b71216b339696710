# A restore on 512 nodes or more had more loaders than there are writer ids

A tester found this by reading.

**How it showed.** It has not been seen on so many nodes. A loader that gets no writer id waits for one, and fails the whole restore if none comes free before its timeout.

**Cause.** Every node began four loaders, each a writer. There are 2,047 writer ids, and up to 1,024 members.

**Fix.** The members' loaders together take at most half of the ids: four on each of up to 256 nodes, and one on each of over 512.

**Test.** `every_loader_of_a_cluster_of_any_size_has_a_writer_id` in `crates/node/src/checkpoint_store/load.rs` checks the count for every size. No test runs that many nodes.

**Cost.** A restore on over 256 nodes may be slower.
