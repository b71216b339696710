# Bug 85: a hangup ended Louvain despite `nohup`

It was found by the review of 25be620. The command installed a handler for SIGHUP even if that was ignored. It now leaves an
ignored hangup ignored, in `export` and `load` too. SIGINT is still caught if it was ignored, since a shell ignores it in all the
jobs of a script that run in the background, and `kill -INT` should still end those. The fix costs nothing.

The test is `a_run_under_nohup_outlives_a_hangup`.
