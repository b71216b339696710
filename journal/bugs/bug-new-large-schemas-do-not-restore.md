# A checkpoint with large schemas could not be restored

Found by a tester of the operator's tools. Its test then showed the second cause.

**How it showed.** With nine data directories and 4 MiB of schemas, every restore failed with "the node's response has 4631668 words, which is too many". Once that was mended, it failed with "the map is changing".

**Cause.** A node that saw several directories listed all the tables once for each. And the check that no field is declared twice compared every pair, which took the sequencer 0.3 s for such a restore. It was set aside, and its successor was sent the same order.

**Fix.** A list describes the tables once for each checkpoint, and the check uses a set.

**Test.** `the_largest_schemas_are_restored_from_many_disks` in `crates/cli/tests/checkpoints/restoring.rs` failed for each cause in turn.

**Cost.** None.
