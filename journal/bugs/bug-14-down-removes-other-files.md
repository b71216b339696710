# Bug 14: `farline down` removed some of the user's own files

Found by the review of 25be620.

**How it showed.** Files under the cluster's `data/` and `logs/` were removed, and so was `secret.backup`.

**Cause.** Those folders were removed whole, and a draft of the secret was known only by having six letters after the dot.

**Fix.** Only the nodes' logs, entries and checkpoints are removed, and then the folders if they are empty. Drafts begin with `.farline-draft-`.

**Test.** `files_that_others_have_put_among_the_clusters_are_left_alone` in `crates/cli/tests/local.rs`.

**Cost.** None.

**A flaw of that fix.** `down` left such a folder but removed the directory's mark, so the next `up` refused it. The mark now stays if only farline's own folders are left.
The test is `a_file_that_down_has_left_among_the_logs_does_not_keep_the_next_cluster_out`.

**A second flaw.** `down` kept a checkpoint and said that `up` and `restore` would bring it back, but `up` refused the directory if anyone had put a file in it.
A tester found that. In a directory that has the mark, `up` now leaves such files alone, as `down` does. One without the mark must still be empty. The test is
`a_checkpoint_comes_back_as_down_says_though_a_file_has_been_put_beside_it`. An older test required that refusal, and as `nor_does_a_file_beside_the_logs` it now requires that the file survives.
