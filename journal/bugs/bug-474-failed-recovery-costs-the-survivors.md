# Bug 474: a recovery that fails has cost the survivors their memory

Found by a tester of the operator's tools, on real processes of acc21263. It is open in part.

**How it showed.** Three nodes of six crashed, and one came back with its disk. That machine failed for good while `farline recover` had the nodes load their records. The command said
"nothing was done", `status` named no way on, and no record could be read. A salvage before the command would have kept 92%.

**Cause.** A node has room for only one copy of its tables, so it drops the old ones before it loads. The command took any later refusal for the first.

**Fixed.** The command ends with status 4 and says that the recovery has begun. `status` asks for the verdict whenever the cluster does not serve.

**Open.** With a third disk gone, the survivors' logs still have most shards, and no command reads a part of a state. That needs a salvage from disks, which was not tried.
`a_recovery_that_loses_a_third_disk_still_leaves_what_the_survivors_had` is expected to fail.
