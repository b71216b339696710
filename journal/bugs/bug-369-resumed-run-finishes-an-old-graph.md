# Bug 369: a resumed run finished its old graph if a share was behind a link

A tester (a model) found it in 3f631199. It widened a known issue: parts that resumed a run took an absent part for a lost machine after 10 s, unless they could see that its file had been replaced.

**Cause.** Nothing tells a lost machine from a part that is late and has a new share. Looking at the absent part's path was a guess, and a link or a folder that could not be listed defeated it.

**Fix.** A run writes no output while it holds the share of a part that has not been alive in this start, unless `--without-parts` names that part. A part that is lost while the others run is taken over as before.
The look at the absent part's files has gone.

**Tests.** `a_run_is_finished_without_a_part_that_has_not_come_only_if_it_is_told_to`, and the former known test of a late part. The tester's script expects the old words of the refusal.

**Cost.** One option, after a machine has gone for good.
