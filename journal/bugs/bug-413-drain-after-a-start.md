# Bug 413: a drain soon after a start did not wait for the disks

Found by a tester of acc21263, on real processes.

**How it showed.** Three drains ended with 0 while no other disk had the records, and a power cut then lost every table.

**Cause.** The command skipped its `sync` if `durable` was `None`, which it is in each new history until the bases have been written again.

**Fix.** It asks whether any receipt has ever named a cut (`may_have_saved`), and takes no answer for a yes. The stop's two tests of `durable` went the same way (bug 414).

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md) have it. Both of the testers' scripts pass.
