# Bug 284: another user could add a checkpoint to a sticky `--data`

A model found it while reviewing the check of who controls a `--data`. That check runs only at the start, and the sticky bit does not keep others from adding a name later. A restore would have taken their folder for a checkpoint.

In a directory that has the sticky bit and is open to others, a folder now counts only if it belongs to this user, to root or to the directory's owner. To refuse such a directory was not taken, since the manual allows it.

`a_folder_that_another_user_has_put_in_a_sticky_directory_is_no_checkpoint` in `crates/cli/tests/checkpoints/choosing.rs` shows it when root runs it. The cost is that `--from /tmp` does not find a copy that a colleague has made there.
