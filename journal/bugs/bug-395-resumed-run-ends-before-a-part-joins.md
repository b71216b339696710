# Bug 395: a resumed run ended before another part's worker had joined

One test failed once. Two parts were started together to resume a run whose last stage, the output, was all that was left. The first finished
and the second failed, though nothing was wrong with it.

**Cause.** A part takes its place in the run before its workers join the group. The roll call before the output waited for a part that
had not been heard of, but not for one that had shown life and had no worker there yet. In any longer run those workers come in time.

**Fix.** Before the output, the roll call also waits for each absent part whose place some process holds (650a5168). It waits until
10 s from the worker's own start at most, so a part that died later in a run delays nothing.

**Left.** A run on a generated graph calls no roll, so its late part still fails in this way. The others write all the output.

**Test.** `a_run_that_is_resumed_at_its_output_waits_for_the_workers_of_a_part_that_has_come` in `crates/cli/tests/louvain/publishing.rs`.
