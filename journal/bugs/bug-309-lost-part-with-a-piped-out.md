# Bug 309: a part that was lost while it wrote to a pipe took its vertices with it

A model that tested 7fffed03 found it. One of two parts was killed while its reader was slow. The other ended with status 0 and half
of the vertices, and dropped the run. Nothing told this from a run in which the survivor had written them all.

**Cause.** A stream gets its lines only after the run has counted as done, and the first part to end dropped the run.

**Fix.** A part marks its place once its stream has all its lines. Only a part that finds all those marks drops the run. Any other
names the parts that are missing.

**Not built.** To have each part wait for the marks, and fail without them, would hang `cat <(part 0) <(part 1)`, which works today.
So an early part still has status 0, which speaks of its own lines.

**Test.** `a_run_is_kept_until_every_pipe_has_its_lines` in `crates/cli/tests/louvain`.

**Another look.** To close the stream before the wait would spare `cat`, but not a caller that waits for each part's end in turn, as that test does. The second part cannot
deliver until the first has ended, and may be killed after that. So no status of the first can speak for it, and this is a limit, which the manual states.
