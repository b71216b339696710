# Bug 522: `discard` left the damaged copies of a run's tables

It was a known issue. After a salvage, a checkpoint and its restore, `farline discard` said that there is no such run, and left four tables whose names began with `damaged-in-salvage-job-`.

**Cause.** A copy has another name, and another nonce, so it has lost the mark by which a run knows its tables.

**Fix.** The command also drops the copies of that run. They are known by their names and their fields together, as the tables of a group from before the marks are.
A run that ends by itself leaves them, since the checkpoints from before the loss are kept for as long as a copy is.

**Elsewhere.** The second copy of a name is numbered, and `discard` takes those too. A group's refusal to begin afresh was made to do the same, and that was undone.
A tester (a model) found that the copy of the group `2027-daily` then kept `daily` from being made. The name cannot tell the two apart, and a numbered copy comes only beside a first one.

**Test.** `discard_drops_the_damaged_copies_of_its_run_and_no_other_table` makes its copies by renaming. The known issue's script, with a real salvage, left four tables before and none after, and has been removed.

**Cost.** The command lists the tables once more.
