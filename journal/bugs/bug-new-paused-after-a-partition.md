# An update could end as paused after a long partition

This was fixed as [bug 197](bug-197-paused-with-no-stop.md). What follows is from before that.

Seeds 5029002022 and 5029002054 found it, among 48,150 at 461683e6. Both pass at a7a3bf1d, where the runs may take other courses.

**How it shows.** Some milliseconds after a partition has healed, an update ends as `Paused`, and the simulator knows of no pause that allows that. In both runs, a map had just left nodes out.

**Cause.** It has not been traced. The suspect is the rule that a writer assumes a hidden pause if no member can rule one out (`client/commit/hidden.rs`). No fix was tried.

**Test.** `checks/known/paused-after-a-partition.ron` is expected to fail.
