# Bug 479: a power cut just after a salvage undid it

It was in the journal, and a tester of the operator's tools showed it on acc21263.

**How it showed.** The state from before came back. If the three nodes stayed away, `status` offered only to lose every table.

**Cause.** The command did not wait for the disks.

**Fix.** It ends with a `sync`, and says so if the logs are stuck.

**Test.** [The tests on real processes](../testing-the-rules-of-disks.md). Both forms of the tester's script pass.
