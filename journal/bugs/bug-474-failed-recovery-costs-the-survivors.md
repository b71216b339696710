# Bug 474: a recovery that failed had cost the survivors their memory

Found by a tester of the operator's tools, on real processes of acc21263.

**How it showed.** Three nodes of six crashed, and one came back with its disk. That machine failed for good while `farline recover` had the nodes load their records. The command said
"nothing was done", `status` named no way on, and no record could be read. A salvage before the command would have kept 92%.

**Cause.** A node has room for only one copy of its tables, so it drops the old ones before it loads. Its log still has them, but a recovery took only a state with every shard.
The command also took any later refusal for the first.

**Fix.** The command ends with status 4, and says that the recovery has begun. Where no cut has every shard, `status` offers `recover --partial` as a last resort. That takes the cut with the most shards,
and records the others as a salvage's losses, so reads of them fail, and `export --surviving` has the rest. It must name every absent disk. The receipt's line gets a history in between, as after a salvage,
so no client is told that its updates were kept. The same order serves after a power cut that has cost three disks.

**A wrong guess.** At first the cut with the most shards won at any age, and a whole one always. But former holders keep old chains of shards that have moved, so a tester was served a state from before the last `sync`,
though nine shards in ten had the synced one. A cut with all that was durable now comes first, and `status` names `--partial` beside `--force` where they differ (`a_part_of_the_durable_state_can_be_kept_though_an_old_state_is_whole`).
A disk that was named in `--without` and returns is emptied like any other of the old cluster, though it has the lost shards. The operator has given it up.

**Options.** To keep the old tables until the load is over needs twice the memory. To let `--force` give shards up needed no new word, but a script that forces a recovery would then lose
records where it had been refused, even for a sector that fails to read for a moment.

**Test.** The story `a_recovery_that_loses_a_third_disk_still_leaves_what_the_survivors_had` reads every record, also after a further power cut, and `no_shard_is_given_up_while_a_disk_that_may_have_it_is_only_away`
has the refusal. `a_recovery_that_fails_after_it_has_begun_says_so_and_leaves_the_shards_of_the_other_disks` runs the tester's case on real processes.

**Cost.** A salvage from the disks keeps the last durable state, and not the later updates that the survivors had in memory, unless they synced those when they were sealed. The simulator's judges know only whole states, so its operator does not give this order.
