# Bug 434: a cluster with large schemas never came back

Found by the testers of disks and of limits.

**How it showed.** With schemas near their limit of 4 MiB, every recovery ended with a node that had "dropped out".

**Cause.** The limit counts the binary form, but the catalog crossed the wire as JSON. That is eight times as large, and over a message's 32 MiB.

**Fix.** It crosses the wire in the binary form. The log keeps its JSON.

**Test.** `a_cluster_whose_schemas_are_at_their_limit_comes_back` in `crates/cli/tests/reading_logs.rs`.

**Cost.** The wire protocol changes.
