# Bug 177: A run in parts clustered a new share together with an old one

A model that tested 1839ed06 found it.

**How it showed.** Part 1 of `--run nightly` was started alone on one day, and ended. The next day both parts were started on new files. Part 1 was refused. Part 0 took it
for lost, read its old file, and exited 0 with half of each day's graph.

**Cause.** The run's table keeps each part's files, so that another part can read them. Nothing said whether that part still stood by them. A refusal left no trace.

**Fix.** There are three ways to the wrong graph, and a place now records two more things against them.

- A part that is refused for its contents marks its place as *disputed*, unless a living process holds it. The others fail if a missing part's place is disputed. They look at the start of
  each generation and before the output. The part's return with its first files clears the mark.
- The new part 1 may come late, or never. So a place has a *pulse*, which its part changes ten times a second until the edges are read. Each part notes all the pulses when it comes.
  A missing part's files are read by another only if its pulse has changed since, which shows that the two were alive together.
- With the edges in the store, a part whose share is unchanged resumes at once, and finished a small graph before the other had been refused. So parts that resume without one of which
  they have heard nothing write their output no sooner than 10 s after their start.

Both fields follow the old ones in a record that is padded with zeros, so the format is still 2. `tests/louvain/format-2` has a checkpoint of 1839ed06 with two unfinished runs, and `released.rs` resumes them.

**Tried and dropped.** The mark alone, as the finder sketched it, missed the second and third ways. I saw the third only because a test took 1.3 s where I expected 10. Letting new files replace the old at stage 0
would race with a part that is reading the old ones. Times of day would need the machines' clocks to agree.

**Tests.** The first four in `crates/cli/tests/louvain/given_input.rs`.

**Cost.** If a part ends before any other has come, its files are no longer read by another. The run waits 60 s for it and fails, since nothing tells that case from this bug. A short run that is resumed without
one of its parts takes 10 s. A part that is refused only after the others have finished cannot stop them: they have then resumed the whole graph that the run was begun with.

**A second look at the late part.** Until it comes, nothing tells it from a lost machine, without which a run must resume. A longer wait only moves the limit, and to refuse would
strand every run that has lost a machine for good. So this stays open. The run now names each stored share whose part has not come, which is no fix.

**A third look.** Where the others can see the late part's path, they can tell after all: if it has other contents, they now fail before the output
(`a_run_is_not_finished_without_a_part_whose_share_the_others_see_replaced`). That costs one more reading of an absent share. A path that a present part has for its own share
says nothing, since each machine may have its own file there. A share under a new name, or on a disk that the others cannot see, is left, and has a test that is expected to fail.
