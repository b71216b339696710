# A job that finished during a change of its group could leave a table

**How it showed.** One run with faults left tables behind. It was not repeated, so the cause is from reading the code.

**Cause.** A worker that sees a change through makes a guard table, and then looks whether the group is still there. Its parent kills it as soon as the run is done, which may be between the two.
If another part had dropped the run's tables meanwhile, this parent dropped nothing, since it no longer found the run's first table.

**Fix.** Each parent drops what is left of the run once its workers have ended, unless a later run has taken the name.

**Test.** `a_part_that_never_comes_is_done_without_and_a_stopped_parent_holds_nobody_up` in `crates/cli/tests/louvain/surviving.rs` makes such a table.

**Left.** A part that is itself killed in that moment leaves the table until a run of that name ends.

## Tests that chased the job

They stopped a worker at each report and then asked the store for the stage. That is committed with the next meeting, so a fault could strike a stage later than meant, and one test failed on what `status` then said.
A stopped worker was also taken for lost if the test was slow. Now a worker hands its report, which names the stage, to the test, and waits for it while its heart beats on (`stepping.rs`).

Running them on crowded cores found one more race, in the job: a first worker whose disk was full removed the draft before another had opened it, and that one's missing file was given as the reason. All now open it before any writes.
