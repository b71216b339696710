# Bug 423: `farline up` began empty beside synced logs, and `down` left them

Found by a tester of the operator's tools.

**How it showed.** After a power cut, `up` without its `--redo DIRECTORY` founded an empty cluster. `down --discard-checkpoints` left such logs, and the next cluster served their records.

**Cause.** Nothing recorded where the logs were.

**Fix.** The file `farline-logs` has `--nodes`, `--redo` and every folder that has been named since the last `down`. A copy of the directory leaves those folders alone.

**Test.** `up_remembers_how_many_nodes_there_were_and_where_their_logs_are`, `down_of_a_copy_leaves_the_logs_that_the_original_has_elsewhere` and the first test in `crates/cli/tests/kept_logs.rs`.

**Cost.** `--redo off` is remembered too. A folder that an earlier release was given is unknown until `up` is given it again.
