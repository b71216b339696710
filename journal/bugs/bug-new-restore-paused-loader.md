# A restore failed when a node that loads was kept waiting

A test found it: `the_largest_schemas_are_restored_from_many_disks` failed once on a busy machine.

**How it showed.** The restore ended with exit status 4, after the old tables had gone, and said that an update did not happen because its client was paused. It could be run again.

**Cause.** The nodes load their files as ordinary clients, and by default a client gives an update up after a long pause, for the sake of the promised 2 s.

**Fix.** A loader sends it again instead. Nobody acts on its absence, since the tables get their names only when every update has been acknowledged.

**Test.** `a_restore_outlasts_a_pause_of_the_nodes_that_load`.

**Cost.** None.
