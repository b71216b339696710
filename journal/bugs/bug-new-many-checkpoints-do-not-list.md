# Many checkpoints with large schemas could not be listed

Found by reading the code for [other limits on a restore](bug-new-full-schemas-do-not-restore.md), and then shown by a test.

**How it showed.** A data directory held nine checkpoints with 4 MiB of schemas each, as earlier clusters can leave them. No restore could list it.

**Cause.** A node's list held the tables of every checkpoint, and did not fit in a response. A new checkpoint begins with the same list.

**Fix.** A list holds the tables of the one checkpoint that it is asked about. A restore lists once to choose, and again for the tables. If a newer checkpoint has appeared by then, it asks about that. It never falls back to an older one.

**Test.** `many_checkpoints_with_the_largest_schemas_keep_none_from_being_restored_or_taken` in `crates/cli/tests/checkpoints/restoring.rs`.

**Cost.** A restore that names no checkpoint lists the disks once more. The request has a new field, so the protocol's version rose.
