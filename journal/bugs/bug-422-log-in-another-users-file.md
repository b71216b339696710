# Bug 422: a node wrote its log into a file of another user

Found by a tester of the operator's tools.

**How it showed.** In a `--redo` folder with the sticky bit, another user made the next files of the log, and read the records from them.

**Cause.** `RedoDirectory::create` truncated whatever had the name.

**Fix.** It removes the name and creates the file with `O_EXCL`, also for the label's draft and reserve. A file of another user counts as absent for listing, opening and removing, by the rule that checkpoints already had. Had it only been refused, the writer would have tried to delete it for ever, and deleted nothing else.
The tester's script keeps its cluster on a tmpfs, so since bug 430 it needs `--redo on`. It then reads no record, and the log goes on at the next free number.

**Test.** `nothing_is_written_into_a_file_that_somebody_else_has_made` in `crates/node/src/redo/directory.rs`.

**Cost.** Two more system calls for each new file. Another user can still take a name such as `disk.new`, and so stop that disk.
