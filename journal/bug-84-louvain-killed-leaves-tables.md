# Bug 84: a killed Louvain job left its tables for ever

Later jobs then failed for want of memory. It was found by the review of 25be620.

Only the job itself dropped them. Now part 0 names its machine and process in the name of a small table, as the benchmark does.
The next run on that machine sees that the process has gone, and drops the tables. A run on another machine cannot tell a killed
job from one that stands still, so if it fails, it names the other run's tables and says how to drop them. Dropping the tables of
any run that had fallen silent was rejected, since it would end a job that was only suspended.

The test is `the_next_run_drops_the_tables_of_one_that_was_killed_but_not_of_one_that_stands_still`. A run costs one more
connection and one more table.

That a run on another machine leaves the tables is still open, and `checks/known/louvain-killed-elsewhere.py` shows it. Nothing more was tried.
