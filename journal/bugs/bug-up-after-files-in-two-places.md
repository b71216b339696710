# `up` refused the folders that `down` had left

Found by a tester of the operator's tools.

**How it showed.** A user had files both in `logs/` and at the top of a local cluster's directory. After `down`, `up` refused the directory, and still did once the file at the top had been removed.

**Cause.** `down` kept its mark only if everything left had one of its own names. Without the mark, `up` took `logs/` for a stranger's.

**Fix.** The mark stays whenever one of the cluster's folders does.

**Test.** `nor_does_it_once_a_file_beside_the_logs_has_been_removed` in `crates/cli/tests/local.rs`. `files_that_others_have_put_among_the_clusters_are_left_alone` expected the mark to be gone in this case, and now expects it to stay.

**Cost.** One small file more is left in such a directory.
