# Bug 444: a power cut around a run's output destroyed the earlier result, or blocked the daily command

A tester (a model) found it in acc21263. With `--from` as `--out`, a cut just after the file was replaced left a run that was refused as "begun with another --from".
With two parts it left one file of each day, which together lacked a quarter of the vertices.

**Cause.** The files were replaced durably while the commit of the stage `Output` was only in memory. A changed `--from` is excused only from that stage on.

**Fix.** If any part's `--out` is its `--from`, every part calls `sync` before it replaces its file. It tries for five minutes, and then fails with the run kept and the file as it was.

**Elsewhere.** A run that had ended with 0 could come back with its tables. With `--run` it then refused the next day's graph. So a run that has a name, or has replaced its `--from`,
syncs again once it has dropped its tables. That waits for 10 s at most, and then warns.

**Options.** To sync in every run would add a third of a second to runs of one second that can simply be done again. With one part, a run could instead be begun anew from the changed file,
which needs no sync. That would be a second rule, and does not help several parts.

**Without logs** there is nothing to wait for, and the cluster forgets the run. No order of renames can switch files on two machines at once, so the new lines must outlast the cut beside the old ones.
Each part now syncs a copy of them as `.NAME.new-0`, and only after a barrier does any replace its file. The copy has the checksum of the file that it is to replace, and those of all parts' new files.
The copies stay until the run is finished. A later `--from` reads the copy in place of that file if any part's file has become equal to its own copy from that attempt. That proves that all copies were written. Otherwise the old files are still one result.
The same holds with logs, if the run is discarded at that point. A second attempt writes `.NAME.new-1`, since a cut in that would otherwise destroy the copy that counts.
In a folder, the copy of a part that had no file yet is found too.

To keep the shared draft would save the copying, but a part that fails removes that, and must, so that a late worker has nothing to rename. To finish the renaming in the next run's first stage would change its `--from`, after which it could not be resumed.

**That fix had a bug,** which a tester (a model) found. Workers take turns at the lines of equal files, and equal old files with one copy each passed for equal. So of three parts that each had the whole earlier result,
two read half of their own copies, and 346 of 6,000 vertices got new numbers. The copies' checksums now count too, as `parts_that_had_the_same_file_each_read_all_of_their_own_copy` shows.

The same tester gave each machine a folder with the whole earlier result. The old file of one part was then still read on the other's machine, and the run was refused for a vertex in two communities.
So a copy also lists all the old files, which nobody reads if the new result is whole. The test is `an_old_file_is_passed_over_on_every_machine_that_has_it`.

At first any file with one of the new checksums was the proof, unless an old file had that too. The tester broke that both ways with empty files, which small graphs give to the last parts.
An emptied file proved nothing, and `--from /dev/null` proved too much, and 1,277 and 2,493 communities got other numbers. Contents do not say whose a file is, so the proof now lies beside it. The test is `only_a_parts_own_file_shows_that_the_replacing_has_begun`.
That also mended a second cut in which a file was replaced by its equal, which had removed the copy that counted. See `a_copy_still_counts_after_a_second_cut_that_has_changed_no_file`.

**Left.** Until the command is run again, other programs see one file of each day, as they do with logs. The manifest shows that. A `--from` that is a pipe leads to no copy.
A restore of a checkpoint from the middle of a run is still refused until the run is discarded, which loses nothing.

**Tests.** `the_daily_command_works_after_a_cut_as_it_replaces_its_file_and_as_it_ends`, and `without_a_log_a_cut_between_two_parts_leaves_one_whole_result_to_start_from`.
The second replaces a test that asked for the file of a killed part to be replaced with no process running. A first form of it proved less than it seemed to, since with 30 vertices one part had them all.

**Cost.** Two syncs for the daily command, which took 2.35 s against 1.59 on astro-ph, and one for a named run. While the disks cannot sync, the daily command does not finish.
A run in parts that replaces its `--from` also reads the old files once more, and writes the new ones twice. Any `--from` takes one more meeting.
