# Bug 425: `restore --from` restored nothing, and a plain `restore` failed when it should do nothing

Found by a tester of acc21263, on real processes.

**How it showed.** In a cluster that had ever come back, `restore --from` ended with 0 and did nothing. Just after a start, a plain one failed in 10 tries of 15.

**Cause.** `--from` counted as plain. A sequencer that had yet to report on the disks passed for a cluster with no log.

**Fix.** `--from` is a real restore, and the map says whether logs are kept.

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md) have the first. The second is a race, and the tester's script now has 0 failures in 15.
