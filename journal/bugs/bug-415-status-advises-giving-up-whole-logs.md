# Bug 415: `status` advised commands that gave up whole logs

Found by a tester of acc21263, on real processes.

**How it showed.** It printed `restore --empty` or `recover --empty` beside disks that were not mounted, could not be written, had missed a recovery, or had yet to be read, and beside one disk of an abandoned line.

**Cause.** Finding no receipt passed for proof that there were no logs. The newest receipt was chosen by its number, across lines.

**Fix.** P20 and P12 of [the rules](../rules-of-disks.md). The map says who keeps a log, and a cluster is without logs only if each such member's very disk has been read. An ancestor's logs count where there are no others. Receipts are ranked by descent. A failed disk is named, and a command that could cost whole logs is never printed on a line of its own.

**Test.** `disks_that_are_not_mounted…`, `nor_do_disks_that_cannot_be_written…`, `the_log_of_a_disk_that_has_missed_a_recovery…` and `a_disk_of_an_abandoned_line_hides_no_log` in `stories/cluster/redo/verdicts.rs`.

**Cost.** A restore over logs that are really gone takes `--force`.
