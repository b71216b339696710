# A `farline up` that was overtaken removed the next cluster at its path

Found by a tester.

**How it showed.** It was suspended, and `farline down` and a second `farline up` ran. When the first ended, the live cluster was gone.

**Cause.** An owner and its reaper tore down whatever was at the path.

**Fix.** They remember the secret of their cluster. If the directory has another, they neither remove anything nor add a node.

**Test.** `the_owner_of_a_cluster_that_is_gone_leaves_its_successor_alone` in `crates/cli/tests/local.rs`.

**Cost.** None.
