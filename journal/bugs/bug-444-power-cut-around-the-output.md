# Bug 444: a power cut around a run's output destroyed the earlier result, or blocked the daily command

A tester (a model) found it in acc21263. With `--from` as `--out`, a cut just after the file was replaced left a run that was refused as "begun with another --from".
With two parts it left one file of each day, which together lacked a quarter of the vertices.

**Cause.** The files were replaced durably while the commit of the stage `Output` was only in memory. A changed `--from` is excused only from that stage on.

**Fix.** If any part's `--out` is its `--from`, every part calls `sync` before it replaces its file. It tries for five minutes, and then fails with the run kept and the file as it was.

**Elsewhere.** A run that had ended with 0 could come back with its tables. With `--run` it then refused the next day's graph. So a run that has a name, or has replaced its `--from`,
syncs again once it has dropped its tables. That waits for 10 s at most, and then warns.

**Options.** To sync in every run would add a third of a second to runs of one second that can simply be done again. With one part, a run could instead be begun anew from the changed file,
which needs no sync. That would be a second rule, and does not help several parts.

**Left.** With `--redo off` there is nothing to wait for, so a cut between two parts' files still leaves one of each day. A restore of a checkpoint from the middle of a run is still refused until the run is discarded, which loses nothing.

**Test.** `the_daily_command_works_after_a_cut_as_it_replaces_its_file_and_as_it_ends`.

**Cost.** Two syncs for the daily command, which took 2.35 s against 1.59 on astro-ph, and one for a named run. While the disks cannot sync, the daily command does not finish.
