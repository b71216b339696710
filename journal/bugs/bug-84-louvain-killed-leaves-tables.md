# Bug 84: a killed Louvain job left its tables for ever

Later jobs then failed for want of memory. It was found by the review of 25be620.

Only the job itself dropped them. Now part 0 names its machine and process in the name of a small table, as the benchmark does.
The next run on that machine sees that the process has gone, and drops the tables. A run on another machine cannot tell a killed
job from one that stands still, so if it fails, it names the other run's tables and says how to drop them. Dropping the tables of
any run that had fallen silent was rejected, since it would end a job that was only suspended.

The test is `the_next_run_drops_the_tables_of_one_that_was_killed_but_not_of_one_that_stands_still`. A run costs one more
connection and one more table.

## On another machine

Another machine needs a witness of the death. So part 0 now starts a small process, its watcher (`graph/watcher.rs`), in a session of its own. That holds a pipe from
part 0, which the kernel closes when part 0 ends and never when it is suspended. If the pipe closes with no farewell, the watcher says so in the owner's table, and the
next run on any machine drops the tables. It only reports, so that clearing up stays in one place. The test is `so_does_a_run_on_another_machine`.
A run on a named cluster costs one more process, which sleeps and has no connection.

**What is still open.** The watcher may die with the run, as when the machine loses power or a whole control group is killed, or it may fail to reach the cluster within 10 s.
Then only a run on the same machine, in the same boot, can tell. `checks/known/louvain-killed-elsewhere.py` shows that. A machine that is off and one that is suspended send the
same, which is nothing, so no rule can drop the tables of the first and spare the second. Two other signs were considered and not built. The nodes see a killed run's links close, but
a suspended run's links break too when the network does. A port that part 0 listened on would refuse callers once it had gone, but so would a firewall (bug 7).

A later look found no safe rule either. A run could take a machine's new boot for the end of the runs of its earlier ones. But that needs a name for the machine that outlasts a boot, and cloned machines and containers share
both the host name and `/etc/machine-id`, so it could drop the tables of a live run on a twin. The run's heartbeat is of no use, since a suspended run stops beating too.

## How it ended

The watcher is gone. A run that has not finished now keeps its tables on purpose, so that it can be resumed. `status` lists it, and `farline discard` drops it ([surviving-job.md](../surviving-job.md)).
