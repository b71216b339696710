# A path that could not be looked at passed for absent, and an older checkpoint was restored

Found by a tester of the fix for [directories that cannot be listed](bug-new-unlistable-directory-blocks-restore.md).

**How it showed.** A path of `restore --from` was there, but could not be looked at, for its permissions, an error of the disk, or a link that led nowhere. The restore took an older checkpoint from the other folders, and gave no warning.

**Cause.** `Path::is_dir` says no both for what is absent and for what cannot be seen. The earlier fix had replaced it only for a node's own directory, and still took a link that leads nowhere for absence.

**Fix.** One function, `is_directory`, now answers that question for all that chooses or removes checkpoints, and fails in doubt. Reading the code showed these siblings, which are fixed with it.

- The command left such a directory out of those of a local cluster. `farline down` did too, and so removed the unmarked folders of a checkpoint whose mark was on that disk.
- A node that was not active could fail to list the paths without stopping the restore. Now only its silence is passed over.
- A node said that it had withheld its mark from a folder that it could not look at.
- A mark that was a link to nowhere passed for no mark, and a data directory that could not be opened passed for one that no node uses.

**Tests.** Those in `crates/cli/tests/checkpoints/unreadable.rs`. One of them also covers the forced restore that the earlier fix had left without a test. The last three siblings have no test of their own.

**Cost.** A link that leads nowhere, among a local cluster's data directories or under a checkpoint's name, must be mended or removed before `up`, `down`, or a restore that names no checkpoint. Under a checkpoint's name it stops new checkpoints too.

**What cannot be seen.** An empty mount point looks like an empty data directory.
