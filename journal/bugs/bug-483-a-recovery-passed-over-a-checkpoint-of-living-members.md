# A recovery passed over a checkpoint that only living members had

It was a known lead. A tester of the operator's tools showed it on real processes.

**How it showed.** The logs' disks were full, and a checkpoint was confirmed. After three crashes of five, `status` printed a plain `recover`, which went back behind that checkpoint and did not name it.

**Cause.** A node read the marks of its checkpoints only at its start. A review found the same kind of mistake beside it: a folder or a mark that could not be read passed for no later checkpoint.

**Fix.** The threads that mark and remove checkpoints keep a list in memory, and the host hands each change to the node, whose own thread touches no disk. A mark that cannot be read counts as having a change in the checkpoint's last cut,
and so does a folder that cannot be looked at. A node whose `--data` cannot be listed does not start.

**Test.** Both tests in `crates/cli/tests/checkpoints/marks.rs`.

**Cost.** One damaged mark can make a cluster wait for an operator, though its logs were whole. A folder that is removed by hand counts until its node is restarted, so a recovery behind it takes `--force`.

**Left.** If a later cluster's checkpoint has lost its manifest on every disk that answers, nothing may say which cluster it came of.
