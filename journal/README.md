# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and why one was chosen.
An entry tells of the code as it was then. [docs/design.md](../docs/design.md) tells of it as it is.

**The design**

- [version-layout.md](version-layout.md): how published systems detect torn reads, and why every line carries a stamp.
- [fabric.md](fabric.md): the agent's whole lines, disorder and broken queues, and what each costs.
- [baseline.md](baseline.md): design A, in which writers lock, log and install, measured on one machine.
- [design-a-limits.md](design-a-limits.md): where design A stops on many machines, and the remedies that did not save it.
- [race.md](race.md): design A against the design that ships.
- [older-versions.md](older-versions.md): two rings and a horizon, so that a reader never waits.
- [hot-conditions.md](hot-conditions.md): back-off, turns and a combiner, raced on contended locks.
- [planning-ahead.md](planning-ahead.md): hiding the round trip in which the witnesses store a cut.
- [failover.md](failover.md): the choices in failover that the model leaves open, or that were changed.
- [paused-writers.md](paused-writers.md): why a paused writer no longer sends its updates again, and how the 2 s are spent.
- [slow-members.md](slow-members.md): telling a slow half from a busy whole.
- [overwork.md](overwork.md): why load got healthy nodes dropped, and telling a busy node from a faulty one.
- [inheritance.md](inheritance.md): making a whole replica from a dropped node and its replacement, so that a drop is no failure.
- [slow-reads.md](slow-reads.md): why reads waited 13 s while most nodes were slow, and what still does.
- [stalled-links.md](stalled-links.md): telling a stalled link from a stalled node, and leaving a slow relay.
- [salvage.md](salvage.md): going on without a shard's last whole replica, and what a partial one has right.
- [trailing.md](trailing.md): a late member steps aside, follows a log and comes back, so that the slowest machine no longer sets the pace.
- [sixty-four.md](sixty-four.md): what design D does on 64 real machines, and what they showed that the simulator had not.
- [saturated-machines.md](saturated-machines.md): four ways to keep one machine that is short of packets from slowing all, and why none is used.
- [deferred-batches.md](deferred-batches.md): batches that go round a slow member, and a late relay that holds back, on 64 real machines.
- [two-billion.md](two-billion.md): what the job costs at its full size, stage by stage.
- [fewer-passes.md](fewer-passes.md): what halved the job's time, and how it compares with PLM and igraph.
- [long-waits.md](long-waits.md): why updates waited for 12 s in a failover of 256 machines, and what is left of that.
- [two-hundred-fifty-six.md](two-hundred-fifty-six.md): the runs on 256 real machines.
- [rebuild.md](rebuild.md): spares that answer beside the cuts, the pace of a copy, and the locks that a drop leaves.
- [lagging.md](lagging.md): a cut closes without its slowest members, and a read goes round a slow replica.
- [locks.md](locks.md): each update waits only for its own locks, a read may reserve them, and most refusals need no cut.
- [one-trip-reads.md](one-trip-reads.md): agents follow version chains, reads leave their round early, and why the state is not asked for first.
- [read-bytes.md](read-bytes.md): what a read no longer sends, and reading only some fields.
- [steady-witnesses.md](steady-witnesses.md): who steps aside, who has the roles that everybody waits for, and what a change of map costs.
- [failure-detector.md](failure-detector.md): one measure of lateness in place of 46 timers.
- [checkpoints.md](checkpoints.md): holding a state still while updates go on, and restoring it.
- [keeping-and-stopping.md](keeping-and-stopping.md): keeping two checkpoints, stopping without a loss, and what a salvage writes to files.
- [scheduled-checkpoints.md](scheduled-checkpoints.md): who takes checkpoints unasked, and what those must never replace.
- [starting.md](starting.md): the wheel, versions, and how `farline start` runs etcd and brings the records back.
- [store-goes-back.md](store-goes-back.md): putting the map back in a configuration store that has gone back or been emptied.
- [a-thread-for-the-client.md](a-thread-for-the-client.md): why two threads stand in for a program that is away, and what that costs one that polls.
- [shared-back-off.md](shared-back-off.md): why 1,500 waiting clients kept a failover from ending, and the back-off that a machine's clients share.
- [rules-of-disks.md](rules-of-disks.md): the rules by which a cluster is founded, stops and comes back, and a disk gives its log up.
- [the-logs-room.md](the-logs-room.md): how a redo log keeps within its room.
- [what-down-keeps.md](what-down-keeps.md): what `farline down` keeps.
- [keyed-tables-as-one-thing.md](keyed-tables-as-one-thing.md): why the sequencer knows a keyed table's four tables for one.
- [one-request-at-a-time.md](one-request-at-a-time.md): why a deadline ends the waiting for etcd, and never the request.
- [false-breaks.md](false-breaks.md): withdrawing a break of the store that was none, and a new witness's first look.
- [oldest-first.md](oldest-first.md): the share of the combiner, turns and drops.
- [dividing-communities.md](dividing-communities.md): why `leiden` lets a cell go alone, and when it lifts the toll.

**Speed**

- [measured-runs.md](measured-runs.md): every run behind the figures of docs/performance.md, and the earlier ones.
- [one-machine-speed.md](one-machine-speed.md): the work on speed on one machine.
- [columns.md](columns.md): forms, calls that take many rows, and a quicker load.
- [interfaces.md](interfaces.md): the gaps between Rust, C, Python and the command, and what closed them.
- [growth.md](growth.md): tables that grow while they are in use, and what that costs.
- [overload.md](overload.md): telling the host from the store at twice the load, keeping a backlog before the reads, and what was wasted after an overload.
- [many-machines.md](many-machines.md): the runs on separate machines, and the walls at 256.
- [slow-machines.md](slow-machines.md): why the slowest machine set the pace, and how fewer messages gave it slack.
- [packing.md](packing.md): packing a line at a time, and the templates that take an eighth off the bytes between machines.
- [cost-of-a-move.md](cost-of-a-move.md): where the time of a move goes, how little came off it, and why a worker shares no memory with its node.
- [cuts.md](cuts.md): half the messages for a cut, receipts from the same machine, and why cuts do not overlap.
- [louvain.md](louvain.md): Louvain on the store, against sequential Louvain and plain memory.
- [entries.md](entries.md): posts that name a pattern of edits once, and what is left of the applier's time.
- [guarded-entries.md](guarded-entries.md): sending the post with the lock, which is modelled and has not been measured.
- [bounded.md](bounded.md): why size limits ran at a fifth of the rate of `moves`, five designs, and the bounded counters that run at four fifths.
- [counting.md](counting.md): the walls of 256 and 1,000 machines, and each kind of traffic that grows faster than the cluster.
- [large-clusters.md](large-clusters.md): what founding, connecting and a change of map are spared among hundreds of machines, and the storm of monitors.
- [steady-traffic.md](steady-traffic.md): what meets on the witnesses, planes against a grid, a tree for cuts, and why loading buried 256 machines.

**Evidence**

- [promises.md](promises.md): every promise, its evidence, and the commit that was checked.
- [examiner.md](examiner.md): a checker for the promises that had none, and the last check of them all.
- [simulator.md](simulator.md): the simulator, its checker, the bugs that they found, and what they do not see.
- [known-issues-again.md](known-issues-again.md): each known issue measured again, and the waits under hiccups on one machine.
- [simulated-weather.md](simulated-weather.md): shared machines' lateness in the simulator, and how near it comes to the real waits.
- [review-fixes.md](review-fixes.md): ten bugs that an outside review found, their tests, and what the fixes cost.
- [earlier-result.md](earlier-result.md): starting a run from an earlier result.
- [going-round.md](going-round.md): cuts that close without the members that lag, and five witnesses.
- [partners.md](partners.md): how a batch goes round a late member, and why only late posts are copied.
- [restoring-before-opening.md](restoring-before-opening.md): how an epoch ends where members may lag, and its salvage.
- [audit-under-e.md](audit-under-e.md): what the simulator requires of a cluster that goes round.
- [going-round-on-64-machines.md](going-round-on-64-machines.md): what that makes on 64 machines and on one, and where the time now goes.
- [a-second-look-costs-a-failover.md](a-second-look-costs-a-failover.md): how the further places slowed a failover among 2,000 clients.
- [packing-under-tls.md](packing-under-tls.md): fewer bytes between machines, and what their lengths show.
- [held-writes.md](held-writes.md): a relay that held its writes to a slow agent, and showed no gain.
- [large-calls.md](large-calls.md): measuring a worker that makes one call at a time.
- [reads-in-columns.md](reads-in-columns.md): the client's reads as columns, and why a move gained little by it.
- [redo-log.md](redo-log.md): chunks, chains and their format.
- [durable.md](durable.md): receipts, `durable`, and the simulator's disks.
- [bulk.md](bulk.md): a lower class for bulk.
- [bytes-of-a-move.md](bytes-of-a-move.md): the bytes of a move, by kind.
- [changed-fault-tests.md](changed-fault-tests.md): are the fault tests as strict as they were?
- [coming-back.md](coming-back.md): coming back from the redo logs.
- [fewer-meetings.md](fewer-meetings.md): the job with fewer meetings, sweeps and reads.
- [cheaper-meetings.md](cheaper-meetings.md): mail that takes one trip, and a job with less to wait for.
- [loading.md](loading.md): loading a large table, and the writers' shares.
- [local-links.md](local-links.md): reaching the relay through shared memory.
- [looking-ahead.md](looking-ahead.md): taking the arbiter's work out of the cut.
- [stocktaking.md](stocktaking.md): why nearly every batch of `bounded` waited for a value, and how the arbiter gets them in bulk.
- [overlapping-cuts.md](overlapping-cuts.md): cuts that overlap, and acknowledgements that are pushed.
- [power-cuts.md](power-cuts.md): power cuts on five machines.
- [one-way-to-come-back.md](one-way-to-come-back.md): what the redo log has replaced, and what it has not.
- [stopping-with-a-log.md](stopping-with-a-log.md): `sync`, clients that are left behind, and stops.
- [trios.md](trios.md): few trios of replicas.
- [two-lock-words.md](two-lock-words.md): a lock is any two of three words.
- [waits-in-the-client.md](waits-in-the-client.md): the waits in the client.
- [the-tail-at-a-fixed-rate.md](the-tail-at-a-fixed-rate.md): two races of many settings on 64 machines, the changes of map behind the slowest 1%, and what stands in the way.
- [the-slowest-moves.md](the-slowest-moves.md): what the slowest moves and large calls wait for.
- [where-the-time-goes.md](where-the-time-goes.md): where the time goes on 64 machines.
- [failures-at-peak.md](failures-at-peak.md): failures at peak traffic.
- [pacing-by-laggards.md](pacing-by-laggards.md): why loads set slow members aside, whom a crowd bears, and which members become spares.
- [stewards.md](stewards.md): the engines that a machine's workers share.
- [testing-stewards-and-locks.md](testing-stewards-and-locks.md): an outside test of the stewards and the locks.
- [testing-the-redo-log.md](testing-the-redo-log.md): testing the redo log from outside.
- [updates-in-columns.md](updates-in-columns.md): updates in columns.
- [where-the-cycles-go.md](where-the-cycles-go.md): the profile of a move, and every interface against 3f631199.
- [other-paths](other-paths/README.md): patches that were tried and not taken.
- [missing-posts.md](missing-posts.md): telling a missing post from none.
- [turns-for-transactions.md](turns-for-transactions.md): turns for transactions that keep losing.
- [handles-rounds-and-inputs.md](handles-rounds-and-inputs.md): handles, rounds and inputs: a group is told, and does not guess.
- [histories.md](histories.md): histories, old disks, and salvages that know nothing.
- [keyed-tables.md](keyed-tables.md): keyed tables.
- [shorter-readers-and-python.md](shorter-readers-and-python.md): what was written twice in the file readers and the Python package, and an index that repeats.
- [titles-choose-columns.md](titles-choose-columns.md): titles and options choose a graph's columns.
- [unnamed-restores.md](unnamed-restores.md): which checkpoint a restore with no name takes.
- [chaos.md](chaos.md): faults on real processes, and the bugs that they found.
- [restructuring.md](restructuring.md): new crates and the field's words, what the renaming broke, and how we know that behaviour stayed.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): what the fixes from 25be620 to b1e808a7 cost together.
- [cost-of-the-later-fixes.md](cost-of-the-later-fixes.md): the same for the fixes since 1839ed06.
- [last-check.md](last-check.md): the last check of the promises, and what it did not show.
- [last-check-of-the-new-core.md](last-check-of-the-new-core.md): the same for the new core, with power cuts, salvages and keyed tables.
- [open-waits.md](open-waits.md): what has been tried against each wait that is still open.
- [contradictions.md](contradictions.md): where the documents of 1839ed06 disagreed, and how each place was settled.
- [checkers.md](checkers.md): three checkers in place of four, and where each scene of the fourth went.
- [test-command.md](test-command.md): a test command that is quick and sure.
- [manual.md](manual.md): why the manual is divided by reader and task, and what following it to the letter found.
- [copying-checkpoints.md](copying-checkpoints.md): how a drain or a restore first brings a checkpoint back to three copies.
- [faults-at-every-step.md](faults-at-every-step.md): striking each call of several steps at each of them, and what that found.
- [one-budget-for-waiting.md](one-budget-for-waiting.md): one budget for the calls of a machine that waits.
- [what-the-fixes-cost.md](what-the-fixes-cost.md): what the fixes since acc21263 cost in speed and in waiting.
- [flaky-tests.md](flaky-tests.md): tests that fail now and then, and how likely a draw of seeds is to fail.
- [testing-the-rules-of-disks.md](testing-the-rules-of-disks.md): the walks, the tests and the judge that check the rules of disks.

**Using it**

- [local-clusters.md](local-clusters.md): a register in a directory, and leaving nothing behind.
- [errors.md](errors.md): how an error says that a part of a load has happened.
- [graph-files.md](graph-files.md): misread graphs, lost output, restarted parts, and files as other programs write them.
- [connected-communities.md](connected-communities.md): how communities are made connected without gathering the graph.
- [surviving-job.md](surviving-job.md): community detection that outlives its machines, in bounded memory, and Leiden.
- [groups-of-workers.md](groups-of-workers.md): the fence, finding losses, cheap waiting, and updates that happen once.
- [small-machines.md](small-machines.md): the test command on two cores, and what was tried without root.
- [python.md](python.md): the Python package's speed, and its handling of Ctrl-C, forks, pickles and asyncio.
- [watching.md](watching.md): figures for operators, when no node sees an operation go by.
- [tls.md](tls.md): TLS with no certificate authority, and its cost.
- [versions.md](versions.md): refusing another build, and a test that notices when the version must change.

## Bugs

One entry for each bug: how it showed, its cause, its fix and test, who found it, and what the fix cost. Those up to 88 have the numbers of the review of 25be620.
[docs/known-issues.md](../docs/known-issues.md) lists those that are open, and [how-a-node-ends.md](how-a-node-ends.md) every way in which a node can end.

- [Bug 1: a log line that could not be written ended the node](bugs/bug-01-log-ends-the-node.md)
- [Bug 2: a log that blocked stopped the cluster](bugs/bug-02-log-blocks-the-node.md)
- [Bug 3: a restore that restored nothing had wiped the surviving nodes](bugs/bug-03-restore-wipes-survivors.md)
- [Bug 4: a checkpoint saved half a restore, and removed the good checkpoint](bugs/bug-04-checkpoint-of-half-a-restore.md)
- [Bug 5: an interrupted forced restore, and then a checkpoint, lost tables](bugs/bug-05-interrupted-restore.md)
- [Bug 6: a second plain restore dropped live tables](bugs/bug-06-second-restore.md)
- [Bug 7: a plain restore behind a firewall gave up a healthy cluster](bugs/bug-07-restore-behind-firewall.md)
- [Bug 8: restore took the older checkpoint if a clock was fast](bugs/bug-08-restore-trusts-clock.md)
- [Bug 9: an unmarked folder was removed though it was the last good copy](bugs/bug-09-unmarked-folder-removed.md)
- [Bug 10: a leftover node of an old cluster made a new cluster throw its records away](bugs/bug-10-node-of-another-cluster.md)
- [Bug 11: just after a restart, status said that no shard was short](bugs/bug-11-status-misses-restart.md)
- [Bug 12: under `ulimit -v`, creating a table ended every node](bugs/bug-12-address-space.md)
- [Bug 13: `farline up` ended a running cluster whose processes it could not see](bugs/bug-13-up-ends-unseen-cluster.md)
- [Bug 14: `farline down` removed some of the user's own files](bugs/bug-14-down-removes-other-files.md)
- [Bug 15: huge pages made tables take several times `--memory`](bugs/bug-15-huge-pages.md)
- [Bug 16: a burst of updates took far more memory than the reserve](bugs/bug-16-memory-of-a-burst.md)
- [Bug 17, second part: a salvage gave up rescued records whose names took over 8 MiB](bugs/bug-17-rescued-names.md)
- [Bug 17: an update that a spare held did not survive the crash of its other holders](bugs/bug-17-whole-records-on-spares.md)
- [Bug 18: a spare's log was lost with it, and `short_shards` returned to 0](bugs/bug-18-lost-spare.md)
- [Bug 19: a member that had missed a large cut could never take over](bugs/bug-19-missed-large-cut.md)
- [Bug 20: salvage could not run if only members that trail had survived](bugs/bug-20-only-trailing-members-survive.md)
- [Bug 21: a frame that arrived a second time was carried out](bugs/bug-21-repeated-frame.md)
- [Bug 22: after a salvage, an update had happened twice](bugs/bug-22-salvage-doubles-an-update.md)
- [Bug 23: a scan that outlasted a salvage took zeros for records](bugs/bug-23-scan-outlasts-a-salvage.md)
- [Bug 24: a late order to salvage put an old map back in the store](bugs/bug-24-late-order-to-salvage.md)
- [Bug 25: an update that named a dropped table was committed by half](bugs/bug-25-update-of-a-dropped-table.md)
- [Bug 26: an order that the network held back happened again](bugs/bug-26-late-orders.md)
- [Bug 27: a table that was newer than the snapshot was read as zeros](bugs/bug-27-table-newer-than-snapshot.md)
- [Bug 28: Ctrl-C in `submit_update_each` left rows that could not be asked about](bugs/bug-28-python-rows-that-cannot-be-asked-about.md)
- [Bug 29: after Ctrl-C, Python's `update` and `transact` had committed and did not say so](bugs/bug-29-python-ctrl-c-without-cause.md)
- [Bug 30: `result()` after `close()` said that nothing had changed, for rows that had committed](bugs/bug-30-python-result-after-close.md)
- [Bug 31: Python rounded integers for float fields, and cut raw bytes](bugs/bug-31-python-values-changed.md)
- [Bug 32: a change that had happened ended with exit status 1 or 101](bugs/bug-32-exit-status-with-full-output.md)
- [Bug 33: `get --json` printed one f64 in ten with a wrong last digit](bugs/bug-33-json-floats.md)
- [Bug 34: `load` ignored the checksums of Parquet pages](bugs/bug-34-parquet-checksums.md)
- [Bug 35: `load` turned a large CSV value into infinity, and moved rows up past an empty one](bugs/bug-35-csv-values-and-rows.md)
- [Bug 36: a Louvain run that failed replaced older output, and one part exited 0](bugs/bug-36-louvain-failed-run-replaces-output.md)
- [Bug 37: Louvain misread some graphs, with exit status 0](bugs/bug-37-louvain-misreads-graphs.md)
- [Bug 38: Louvain ended with negative modularity when two workers swapped labels](bugs/bug-38-louvain-colliding-moves.md)
- [Bug 39: `/health` was 200 on every node while nothing committed](bugs/bug-39-health-while-stalled.md)
- [Bug 40: a node that still held shards was called drained, and never came back](bugs/bug-40-stuck-drain-says-drained.md)
- [Bug 41: a slow etcd stopped the whole cluster](bugs/bug-41-slow-etcd.md)
- [Bug 42: a burst of updates never drained](bugs/bug-42-burst-never-drains.md)
- [Bug 43: an update of the documented size never committed](bugs/bug-43-large-update.md)
- [Bug 44: a copy that could not go on was never given to another member](bugs/bug-44-stuck-copy.md)
- [Bug 45: one valid update kept the cluster failing over](bugs/bug-45-one-update-holds-the-sequencer.md)
- [Bug 46 again: a second try never served if every founder had enrolled in the first](bugs/bug-46-second-try-after-all-enrolled.md)
- [Bug 46: a second try at the first start never served](bugs/bug-46-stale-founders.md)
- [Bug 47: a disk that stopped answering hung the checkpoint](bugs/bug-47-hung-disk.md)
- [Bug 48: idle clients used up the nodes' descriptors, and then there was no failover](bugs/bug-48-descriptors.md)
- [Bug 49: when a map of two machines lost both, the members that trail served nothing](bugs/bug-49-map-of-two.md)
- [Bug 50: one flipped bit on the way to etcd kept all new clients out](bugs/bug-50-etcd-bit.md)
- [Bug 51: a node that could not start a thread during a restore panicked](bugs/bug-51-restore-short-of-threads.md)
- [Bug 52: Louvain ignored signals for minutes when the cluster took no updates](bugs/bug-52-louvain-deaf-to-signals.md)
- [Bug 53: Python aborted at exit if a daemon thread was in `transact` or `export`](bugs/bug-53-python-exit-with-daemon-thread.md)
- [Bug 54: a transaction that read many fields passed its deadline, and could not be stopped](bugs/bug-54-transaction-with-many-reads.md)
- [Bug 55: Louvain panicked when standard error was closed, and left its tables](bugs/bug-55-louvain-closed-stderr.md)
- [Bug 56: `export` to `.npy` panicked for a table with thousands of fields](bugs/bug-56-npy-with-many-fields.md)
- [Bug 57: a C program died under valgrind as it connected](bugs/bug-57-c-under-valgrind.md)
- [Bug 58: another user of the machine could get in without the secret](bugs/bug-58-proof-passed-on.md)
- [Bug 59: a stranger could fill every node's memory and log](bugs/bug-59-long-denial.md)
- [Bug 60: a new client gave up at the first denial](bugs/bug-60-one-denial.md)
- [Bug 61: a link that took no responses could cost its node any amount of memory](bugs/bug-61-unread-responses.md)
- [Bug 62: a dead writer's update committed seconds after its death](bugs/bug-62-old-heartbeats.md)
- [Bug 63: short pauses were not added up](bugs/bug-63-short-pauses.md)
- [Bug 64: a pause in a transaction's closure was not counted](bugs/bug-64-pause-in-a-closure.md)
- [Bug 65: during a slow failover, readers saw the old value for over 2 s, and then a dead writer's update](bugs/bug-65-slow-failover.md)
- [Bug 66: a thread that held the GIL made other threads' updates end as `Paused`](bugs/bug-66-python-gil-pauses-others.md)
- [Bug 67: everything waits while a member replays its backlog](bugs/bug-67-long-replay.md)
- [Bug 67, the hang: no map opened if it needed a member whose responses took over a second](bugs/bug-67-needed-member-always-silent.md)
- [Bug 68: with the documented memory, two crashes stopped updates for good](bugs/bug-68-no-room.md)
- [Bug 69: after one crash, a full log made updates wait for over 5 s](bugs/bug-69-log-fills-in-rebuild.md)
- [The fix of bug 69 could move a stale image over a newer one](bugs/bug-69-stale-image-moved.md)
- [Bug 113: a dropped table's images kept shards closed for good](bugs/bug-113-images-of-a-dropped-table.md)
- [Bug 114: giving a full spare room stopped every update](bugs/bug-114-room-stopped-every-update.md)
- [After each change of map, the first reads fetched their records twice](bugs/bug-first-read-of-an-epoch-fetched-twice.md)
- [One broken link to the relay ended a writer's session](bugs/bug-one-broken-link-ended-a-session.md)
- [Bug 70: overload stretched a failover, and long waits went on after it had ended](bugs/bug-70-overload-feeds-on-itself.md)
- [Bug 71: a worker waited for as long as a link was down](bugs/bug-71-worker-waits-for-a-link.md)
- [Bug 72: one slow or half cut-off client had healthy members set aside](bugs/bug-72-slow-client-is-believed.md)
- [Bug 73: the example's etcd did not outlive two machines](bugs/bug-73-etcd-of-three.md)
- [Bug 74: three nodes of five that barely run were kept, and blocked everything](bugs/bug-74-three-barely-run.md)
- [Bug 75: overload alone had a healthy member replaced](bugs/bug-75-overload-replaces-a-member.md)
- [Bug 104, still open: overload can still have a healthy member replaced](bugs/bug-104-overload-still-replaces-a-member.md)
- [Bug 76: tests that failed now and then](bugs/bug-76-tests-that-fail-by-chance.md)
- [Bug 77: fault tests that had become less strict](bugs/bug-77-tests-that-lost-strictness.md)
- [Bug 77, the rest: a wait of over 5 s outside the envelope](bugs/bug-77-waits-outside-the-envelope.md)
- [Bug 78: other clients' long reads used up a pinned snapshot](bugs/bug-78-long-reads-use-up-a-snapshot.md)
- [Bug 79: a pinned read failed because another read shared its round](bugs/bug-79-pinned-read-and-its-neighbour.md)
- [Bug 80: no checkpoint could be taken after etcd had lost its data](bugs/bug-80-no-checkpoint-without-etcd.md)
- [Bug 81: hundreds of tables beside a large one made every checkpoint fail](bugs/bug-81-many-tables.md)
- [Bug 82: a drain that had stopped for lack of room never went on](bugs/bug-82-drain-never-resumes.md)
- [Bug 83: a stray process that was refused ended a healthy Louvain run](bugs/bug-83-louvain-stray-part.md)
- [Bug 84: a killed Louvain job left its tables for ever](bugs/bug-84-louvain-killed-leaves-tables.md)
- [Bug 85: a hangup ended Louvain despite `nohup`](bugs/bug-85-nohup.md)
- [Bug 86: a load that a signal cut short said nothing](bugs/bug-86-load-cut-short-in-silence.md)
- [Bug 87: a `LocalCluster` outlived its owner if that had forked workers](bugs/bug-87-local-cluster-outlives-owner.md)
- [Bug 88: statements in the documents that were false](bugs/bug-88-false-statements.md)
- [Bug 89: the client's own work on a very large read counted as a pause](bugs/bug-89-large-read-counts-as-a-pause.md)
- [Bug 90, still open: with most machines far away, updates wait for over 5 s](bugs/bug-90-slow-members-beside-spares.md)
- [Bug 91: a worker waited for 1 s for a paused node that had been set aside](bugs/bug-91-paused-relay-is-left-late.md)
- [Bug 92: nothing was served while a shard's last replica reached no other node](bugs/bug-92-last-replica-reaches-no-node.md)
- [Bug 93: a pause that a hypervisor hides from the writer's clock](bugs/bug-93-hidden-pause.md)
- [Bug 94: a short pause during a failover ends updates as `Paused`](bugs/bug-94-short-pause-in-a-failover.md)
- [Bug 107, still open: after a reboot of the last active machines, updates wait for an operator](bugs/bug-107-reboot-of-the-last-active.md)
- [Bug 108: a client waited for 7.5 s if most nodes that it knows were left behind](bugs/bug-108-most-nodes-left-behind.md)
- [Bug 111, still open: one stalled connection sets a healthy member aside](bugs/bug-111-stalled-connection-of-a-witness.md)
- [Bug 115: a node on a clone passed for the successor of one that still ran](bugs/bug-115-clone-passes-for-a-successor.md)
- [Bug 116: a salvage said that the cluster was serving, while most updates waited](bugs/bug-116-salvage-says-serving.md)
- [A disk that hung could cost a node 96 MiB for each checkpoint](bugs/bug-old-versions-on-a-hung-disk.md)
- [A forced restore gave the survivors up for files on a node that was about to end](bugs/bug-restore-from-a-draining-node.md)
- [A restore that had changed nothing ended with exit status 4](bugs/bug-restore-that-waits-for-room.md)
- [Open: a call that fetches thousands of bounded counters can wait for over 5 s](bugs/bug-large-fetches.md)
- [A cluster with one smaller node could not restore its own checkpoint](bugs/bug-restore-with-a-smaller-node.md)
- [`up` refused the folders that `down` had left](bugs/bug-up-after-files-in-two-places.md)

**Found while those were being fixed**

- [A machine that took the address of one of the last two let them serve stale reads](bugs/bug-new-address-taken-elsewhere.md)
- [A node behind a forwarded port passed for the successor of a witness that still ran](bugs/bug-new-address-forwarded.md)
- [The test network's gates dropped calls after a cut had healed](bugs/bug-new-gates-drop-calls.md)
- [A node that had been left behind kept a client from asking the configuration store](bugs/bug-new-no-news-from-a-node-left-behind.md)
- [A node that joined again needed its addresses twice over](bugs/bug-new-addresses-twice-over.md)
- [A client could answer for another client's update](bugs/bug-new-another-clients-update-id.md)
- [Python took a buffer of bytes apart, and stored its last byte](bugs/bug-new-buffer-taken-apart.md)
- [A caught panic in an export's sink left its reads to be taken for completions](bugs/bug-new-caught-panic-in-an-export.md)
- [`farline chaos` copied logs to a name that other users could foresee](bugs/bug-new-chaos-logs-in-tmp.md)
- [A checkpoint counted on nodes that were draining, and a drain did not mention checkpoints](bugs/bug-new-checkpoint-counts-a-draining-node.md)
- [A checkpoint that was saving during a forced restore removed the one that was restored](bugs/bug-new-checkpoint-outlasts-a-restore.md)
- [A checkpoint removed the files of one that was still being saved, and both failed](bugs/bug-new-checkpoint-removes-one-being-saved.md)
- [Two checkpoints with the same cut removed each other](bugs/bug-new-checkpoints-remove-each-other.md)
- [Copies of a swap jammed a slow leader of etcd](bugs/bug-new-copies-of-a-swap-jam-etcd.md)
- [A new node was never filled on links of 1 Gbit/s or less](bugs/bug-new-copy-makes-its-member-late.md)
- [`load` guessed at a CSV field whose quotes were amiss](bugs/bug-new-csv-quotes.md)
- [A node followed a data directory that had been put aside](bugs/bug-new-data-directory-put-aside.md)
- [The word of a sequencer that had been replaced let a late read through](bugs/bug-new-deposed-sequencers-assurance.md)
- [`down` on a copy stopped the original's nodes, if the copy was where the original had been](bugs/bug-new-down-on-a-copy-in-the-old-place.md)
- [`farline down` on a copy of a directory killed the running original](bugs/bug-new-down-on-a-copy.md)
- [A spare that was being drained left with the last copy of the metadata](bugs/bug-new-drained-witness.md)
- [Three drains at once of five nodes were all accepted, and none ended](bugs/bug-new-drains-at-once.md)
- [A drained node that had to stay was said to be about to leave](bugs/bug-new-drained-node-that-must-stay.md)
- [A drop waited for as long as maps kept coming](bugs/bug-new-drop-starves-while-maps-change.md)
- [New bug: a client that kept dropping tables starved a large update](bugs/bug-new-drops-starve-updates.md)
- [Louvain read a table with an empty field between tabs as another graph](bugs/bug-new-empty-field-between-tabs.md)
- [A member was never asked again once another process had answered at its address](bugs/bug-new-ended-for-good.md)
- [Additions to a floating-point counter could leave a value that no order of them gives](bugs/bug-new-float-additions-summed.md)
- [Under Slurm, etcd rejected peers that called from another address](bugs/bug-new-etcd-rejects-another-address.md)
- [A forced restore emptied the survivors, and then found that the checkpoint did not fit](bugs/bug-new-forced-restore-does-not-fit.md)
- [A fork in a transaction's closure let both processes go on with the call](bugs/bug-new-fork-in-a-callback.md)
- [Schemas within 1% of the limit were checkpointed, and could not be restored](bugs/bug-new-full-schemas-do-not-restore.md)
- [Python crashed when two greenlets switched inside their transactions' closures](bugs/bug-new-greenlets-in-transactions.md)
- [A cluster that had grown could not restore its own checkpoint, and a forced restore emptied the survivors first](bugs/bug-new-grown-cluster-cannot-restore.md)
- [Louvain took some cut gzip files for whole, and kept doubled quotes in names](bugs/bug-new-gzip-cuts-and-quotes.md)
- [A terminal that closed ended all the nodes that were started from it](bugs/bug-new-hangup-ends-all-nodes.md)
- [After Ctrl-C on a checkpoint that waited for a hung disk, no checkpoint could be taken](bugs/bug-new-hung-disk-blocks-checkpoints.md)
- [A pinned snapshot was read wrongly from a member that had begun to take images](bugs/bug-new-images-under-an-old-snapshot.md)
- [A checkpoint with large schemas could not be restored](bugs/bug-new-large-schemas-do-not-restore.md)
- [Many checkpoints with large schemas could not be listed](bugs/bug-new-many-checkpoints-do-not-list.md)
- [Python refused a list of unsigned numbers that held both small and very large ones](bugs/bug-new-large-unsigned-numbers-in-a-list.md)
- [A node that had been away refused the next checkpoint](bugs/bug-new-leftover-save-blocks-a-checkpoint.md)
- [`farline load` went on after a long pause, if that fell while it read its file](bugs/bug-new-load-command-outlasts-a-pause.md)
- [A stop while a load checked its records was not counted, and connecting could take twice its timeout](bugs/bug-new-load-handed-over-late.md)
- [`farline load` could mix two versions of a file, and succeed](bugs/bug-new-load-mixes-two-versions.md)
- [One record's log entry, or one cut, could outgrow a frame](bugs/bug-new-log-entry-outgrows-a-frame.md)
- [Python stored a masked record that came in a list](bugs/bug-new-masked-records-in-a-list.md)
- [A member that lost all its large packets stayed active](bugs/bug-new-member-loses-large-packets.md)
- [A restore on 512 nodes or more had more loaders than there are writer ids](bugs/bug-new-more-loaders-than-writers.md)
- [Moving a local cluster's directory ended all its nodes](bugs/bug-new-moved-directory.md)
- [Beside a node in a crash loop, a spare that could not reach its sources held up every update](bugs/bug-new-new-maps-hide-a-broken-link.md)
- [A new client waited for as long as one node took no new connections](bugs/bug-new-node-takes-no-new-connections.md)
- [Two machines that could open no connection had healthy members set aside](bugs/bug-new-machines-open-no-connections.md)
- [A client that missed several members had the first of them set aside](bugs/bug-new-first-complaint-names-one.md)
- [A Python worker that was forked during another thread's first call hung for ever](bugs/bug-new-fork-during-a-first-call.md)
- [`load` took the integer 123456790 for an `f32`, and stored 123456792](bugs/bug-new-integer-that-looks-like-a-float.md)
- [Under `ulimit -f`, Louvain died and left its draft and its tables](bugs/bug-new-louvain-dies-of-a-file-size-limit.md)
- [Bug 98: a node that can neither take nor open a connection keeps new clients waiting](bugs/bug-98-no-connection-either-way.md)
- [Bug 99: workers on the shared route waited for 6 to 9 s while a ferry linked the nodes](bugs/bug-99-shared-route-beside-a-ferry.md)
- [Bug 100: two machines that could open no connection still had healthy members set aside](bugs/bug-100-complaints-after-a-return.md)
- [Nodes took no bridge while the map had more than three machines, though neither end could be spared](bugs/bug-new-nodes-take-no-bridge.md)
- [Short checkpoints and power cuts in turn left old checkpoints for good](bugs/bug-new-old-checkpoints-pile-up.md)
- [Bug 125: after a forced restore, a checkpoint removed those of the data that was given up](bugs/bug-125-forced-restore-costs-a-checkpoint.md)
- [Bug 126: a restore with large schemas failed on a starved machine](bugs/bug-126-starved-restore.md)
- [Bug 127: a node behind a firewall that rejects was said to have left, and joined again](bugs/bug-127-drain-behind-a-firewall.md)
- [Bug 128: in Python, updates that waited for room held up those of healthy shards](bugs/bug-128-parked-updates-fill-the-window.md)
- [Bug 129: the images of former spares stopped every update, though there was room](bugs/bug-129-images-of-former-spares.md)
- [Bug 130: closed shards waited for the probation of the member that had room for them](bugs/bug-130-closed-during-probation.md)
- [Bug 131: a checkpoint that was never tidied up after leaves no room for the next](bugs/bug-131-untidied-checkpoint-fills-the-disk.md)
- [Bug 132, open: a cluster with a smaller node refuses its own checkpoint after a change of map](bugs/bug-132-restore-after-shares-change.md)
- [Bug 133, open: a pinned snapshot ends though no node is lost](bugs/bug-133-snapshot-loses-its-replicas.md)
- [Bug 134, still open: two machines that can call only each other have healthy members set aside](bugs/bug-134-two-machines-behind-one-firewall.md)
- [Bug 135: a client that is starved of its core can get `Paused`](bugs/bug-135-starved-client-is-paused.md)
- [Bug 136: on a starved host, the test network's gates fell behind with calls and never caught up](bugs/bug-136-no-way-back-after-a-cut.md)
- [A Python thread that waited for a shared client got `Paused` on a crowded core](bugs/bug-new-waiting-thread-yields.md)
- [A client's `status` showed an old map, on the word of nodes that were left behind](bugs/bug-new-status-from-nodes-left-behind.md)
- [A client's `status` outlasted its timeout while etcd was silent](bugs/bug-new-status-outlasts-its-timeout.md)
- [A Python update that waited for its client forgot its first stop, and landed late](bugs/bug-new-first-stop-pushed-out.md)
- [`farline load` refused good files for their fields' names](bugs/bug-new-load-refuses-good-names.md)
- [On a busy host, fault tests paused each other's clients](bugs/bug-new-tests-share-a-memory-lock.md)
- [Bug 137, now a stated limit: an update is given up though one of its first three holders survives](bugs/bug-137-a-former-holder-survives.md)
- [Bug 138: Ctrl-C does not end `result()` while another thread has the client](bugs/bug-138-ctrl-c-waits-for-a-shared-client.md)
- [Bug 139: behind another thread's callback, a short stop does not count as the first](bugs/bug-139-short-stop-behind-a-callback.md)
- [Bug 140, open: the time bounds can be missed where a hypervisor takes half of the time](bugs/bug-140-starved-host.md)
- [Bug 141: a stop that woke late wiped the next cluster](bugs/bug-141-late-stop.md)
- [Bug 142: a stop that was cut off reported success while the cluster went on](bugs/bug-142-stop-takes-silence-for-an-end.md)
- [Bug 143: a Slurm job succeeded though nothing was saved](bugs/bug-143-slurm-job-saves-nothing.md)
- [Bug 144: a plain restore took an older checkpoint if the disks with the newest were away](bugs/bug-144-restore-takes-an-older-checkpoint.md)
- [Bug 145: a plain restore took another cluster's checkpoint from a reused machine](bugs/bug-145-another-clusters-checkpoint.md)
- [Bug 146: after a stop with no tables, a restore brought dropped ones back](bugs/bug-146-dropped-tables-come-back.md)
- [Bug 147: making room on one disk removed a checkpoint from all disks](bugs/bug-147-room-on-one-disk-empties-all.md)
- [Bug 148: a confirmed checkpoint was removed on a guess of the next one's size](bugs/bug-148-removed-on-a-guess.md)
- [Bug 149: the last checkpoint of a dropped table went if its name was like `job-42/results`](bugs/bug-149-dropped-job-table.md)
- [Bug 150: nothing was saved while one node lacked a disk, or one table had lost records](bugs/bug-150-one-node-or-table-blocks-every-save.md)
- [Bug 151: after a clean stop, the next start served with no tables](bugs/bug-151-records-stay-away-after-a-stop.md)
- [Bug 152: after a power cut before the first checkpoint, the printed command was a dead end](bugs/bug-152-power-cut-without-a-checkpoint.md)
- [Bug 153: a cluster with a smaller node refused its own checkpoint](bugs/bug-153-smaller-node-refuses-the-checkpoint.md)
- [Bug 154: some commands reported wrongly in corner cases](bugs/bug-154-commands-report-wrongly.md)
- [Bug 155: a command that named one cluster was carried out on another](bugs/bug-155-name-reaches-another-cluster.md)
- [Bug 156: drains destroyed etcd or its quorum, while status said that all was well](bugs/bug-156-drains-destroy-etcd.md)
- [Bug 157: after etcd was restored during a split, both sides served](bugs/bug-157-restored-etcd-lets-two-sides-serve.md)
- [Bug 158: without the secret, one write to etcd erased all records](bugs/bug-158-stranger-erases-records.md)
- [Bug 159: `farline start` trusted a `--data` that another user owned](bugs/bug-159-another-users-folder.md)
- [Bug 160: whoever saw the traffic between machines could read and write every record](bugs/bug-160-plain-traffic-by-default.md)
- [Bug 161: the systemd unit hid the device that tells a copied machine](bugs/bug-161-unit-hides-vmclock.md)
- [Bug 162: after a mistaken `--confirm-ended`, the nodes that were given up served old records](bugs/bug-162-given-up-witnesses-serve-old-records.md)
- [Bug 163: after etcd went back, status said that running nodes had lost their records](bugs/bug-163-status-calls-live-nodes-empty.md)
- [Bug 164: members of etcd shared a machine, so two losses stopped the cluster](bugs/bug-164-members-share-a-machine.md)
- [Bug 165: a member of etcd that could not start kept its seat for ever](bugs/bug-165-dead-member-keeps-its-seat.md)
- [Bug 166: a machine that booted from an old disk ran a second etcd with the same secret](bugs/bug-166-old-disk-runs-a-second-etcd.md)
- [Bug 167: a witness that could not reach etcd kept all the others from failing over](bugs/bug-167-witness-without-etcd.md)
- [Bug 168: `start --join` succeeded without joining, and ignored the secret that it was given](bugs/bug-168-join-stays-in-another-cluster.md)
- [Bug 169: a machine whose clock said 1970 could not use etcd](bugs/bug-169-clock-of-1970.md)
- [Bug 170: a group dropped the user's tables](bugs/bug-170-group-drops-the-users-tables.md)
- [Bug 171: a second group on a client lifted the first one's fence](bugs/bug-171-second-group-lifts-the-fence.md)
- [Bug 172: the updates of a member's other threads crossed the fence](bugs/bug-172-threads-cross-the-fence.md)
- [Bug 173: `outcome` called a large keyed update committed when one piece had](bugs/bug-173-outcome-speaks-of-one-piece.md)
- [Bug 174: `apply` said "refused" for a key whose update had happened](bugs/bug-174-applied-key-is-called-refused.md)
- [Bug 175: `run` returned a lost member's result](bugs/bug-175-lost-members-result-counts.md)
- [Bug 176: a new group skipped the tasks that a half-removed one had finished](bugs/bug-176-new-group-inherits-finished-tasks.md)
- [Bug 177: A run in parts clustered a new share together with an old one](bugs/bug-177-louvain-mixes-an-old-share-with-a-new-one.md)
- [Bug 178: `louvain` clustered a mix of two versions of its input](bugs/bug-178-louvain-mixes-two-versions-of-its-input.md)
- [Bug 179: an update of `apply` or `finish` appeared after a long pause](bugs/bug-179-keyed-update-appears-after-a-pause.md)
- [Bug 180: a collective call that was refused for its argument left the generation standing](bugs/bug-180-refused-call-mixes-rounds.md)
- [Bug 181: Python's `all_reduce` rounded integers, and counted masked items](bugs/bug-181-all-reduce-rounds-integers.md)
- [Bug 182: a member that woke late brought back a forgotten queue](bugs/bug-182-late-member-brings-back-a-queue.md)
- [Bug 183: a large `apply` refused the same additions in another order](bugs/bug-183-large-apply-refuses-another-order.md)
- [Bug 184: `apply` refused 100,000 changes to bounded counters](bugs/bug-184-apply-refuses-middling-updates.md)
- [Bug 185: A worker that died during an outage failed its whole part](bugs/bug-185-worker-that-dies-in-an-outage.md)
- [Bug 186: before a group had begun, nobody could take a dead member's number](bugs/bug-186-dead-members-number-before-the-start.md)
- [Bug 187: a load that had returned landed over another client's update](bugs/bug-187-load-lands-after-it-has-returned.md)
- [Bug 188: a sequencer that had been replaced said that a dropped table exists](bugs/bug-188-stale-rejection.md)
- [Bug 189: after a stop of under 0.25 s, an update could appear over 2 s later](bugs/bug-189-brief-stop-lets-an-update-appear-late.md)
- [Bug 190: hidden pauses and a stalled draft let updates appear late](bugs/bug-190-hidden-pauses-and-two-races.md)
- [Bug 191: a salvage gave up an active survivor's records if an update was on its way](bugs/bug-191-salvage-gives-up-a-survivors-records.md)
- [Bug 192: a salvage gave up what a trailing survivor held, though it had missed no update](bugs/bug-192-salvage-gives-up-a-trailing-survivor.md)
- [Bug 193: a salvage gave up what a lone trailing survivor held, and its file was not exact](bugs/bug-193-records-that-nobody-can-vouch-for.md)
- [Bug 194: one limit ended every node, and each freed the only copies](bugs/bug-194-one-limit-ends-all-nodes.md)
- [Bug 195: one large `submit_update_each` counted as a pause](bugs/bug-195-large-submit-counts-as-a-pause.md)
- [Bug 196: four stops of 0.15 s, far apart, ended a transaction](bugs/bug-196-brief-stops-end-a-transaction.md)
- [Bug 197: an update ended as `Paused` after a partition, or after a short pause in a failover](bugs/bug-197-paused-with-no-stop.md)
- [Bug 198: `--out` replaced the graph, or became part of its folder](bugs/bug-198-output-replaces-the-graph.md)
- [Bug 199: `load --by-id --fields` took one of the table's fields for the ids](bugs/bug-199-by-id-takes-a-field.md)
- [Bug 200: `load` took a folder's parts in the wrong order, or took parts that had been replaced](bugs/bug-200-parts-in-the-wrong-order.md)
- [Bug 201: `load` passed over an index in Parquet's metadata, or one that was written as floats](bugs/bug-201-index-passed-over.md)
- [Bug 202: The parts of one graph were read with different columns](bugs/bug-202-parts-of-a-graph-read-differently.md)
- [Bug 203: Headers, brackets, weights and missing values became vertices](bugs/bug-203-other-things-become-vertices.md)
- [Bug 204: `load` took rounded integers for exact, and a point between thousands for a decimal one](bugs/bug-204-load-takes-rounded-numbers.md)
- [Bug 204: Rounded ids merged, and a point between thousands shrank a weight](bugs/bug-204-rounded-ids-merge-vertices.md)
- [Bug 205: Edge lists were misread with status 0, as the manual admitted](bugs/bug-205-admitted-misreadings-of-graphs.md)
- [Bug 205: `load` missed lost parts, and empty fields between spaces](bugs/bug-205-load-misses-lost-parts.md)
- [Bug 206: `farline.communities` dropped a mask](bugs/bug-206-communities-drops-a-mask.md)
- [Bug 207: a cancelled `fetch_add` lost its value, and a receipt could be too long](bugs/bug-207-cancelled-fetch-and-long-receipt.md)
- [Bug 208: the result of a small read kept 16 MiB alive](bugs/bug-208-small-read-keeps-a-large-buffer.md)
- [Bug 209: A matrix that could not fit was not refused](bugs/bug-209-matrix-that-cannot-fit.md)
- [Bug 210: Python refused a list of ids that mixed its own integers with NumPy's](bugs/bug-210-list-of-numpy-integers-is-refused.md)
- [Bug 210: `load` refused pandas' index in Parquet, and other ordinary files](bugs/bug-210-load-refuses-ordinary-files.md)
- [Bug 210: An edge list with texts of two lines was refused](bugs/bug-210-texts-of-two-lines-in-a-graph.md)
- [Bug 211: a distant client's small read of hot records starved](bugs/bug-211-distant-reader-starves.md)
- [Bug 212: while a shard had no room, every change to a table changed the map](bugs/bug-212-growth-without-room.md)
- [Bug 213: with as many updates in flight as the limits allow, over half timed out](bugs/bug-213-deep-queue-times-out.md)
- [Bug 214: calls outlasted their timeout, some many times over, and then committed](bugs/bug-214-calls-outlast-their-timeout.md)
- [Bug 215: failovers of over 5 s on 130 local nodes, and on 256 machines](bugs/bug-215-failovers-of-large-clusters.md)
- [Bug 215: an update waited for 6 s through two failovers](bugs/bug-215-wait-on-the-shared-route.md)
- [Bug 216: overload had healthy nodes replaced, and left long waits behind it](bugs/bug-216-overload-looks-like-failure.md)
- [Bug 219: half-broken links kept operations waiting, or set healthy members aside](bugs/bug-219-half-broken-links.md)
- [Bug 219, in part: slow and far machines kept operations waiting](bugs/bug-219-slow-machines.md)
- [Bug 220: large fetches took over 5 s, and grown tables were rebuilt slowly](bugs/bug-220-large-fetches-and-grown-tables.md)
- [Bug 221: a snapshot ends though nothing was lost, or because of later ones](bugs/bug-221-snapshots-end-too-soon.md)
- [Bug 218, still open: after a third crash the whole cluster waits](bugs/bug-218-third-crash.md)
- [Bug 217, partly open: two crashes can need an operator, or cost over 5 s](bugs/bug-217-two-crashes.md)
- [Bug 222: a disk that refused only a sync cost all checkpoints but the newest](bugs/bug-222-late-quota.md)
- [Bug 223: a checkpoint removed one that had been confirmed just before it](bugs/bug-223-overlap-removes-a-confirmed-one.md)
- [Bug 224: one empty mark cost a checkpoint that had been asked for](bugs/bug-224-empty-mark.md)
- [Bug 225: a dropped table was kept only in a checkpoint with one copy](bugs/bug-225-thin-checkpoint-displaces-a-full-one.md)
- [Bug 226: the schedule removed the checkpoint that a table was being restored from](bugs/bug-226-restore-outlasts-its-hold.md)
- [Bug 227: a snapshot showed a table half restored](bugs/bug-227-snapshot-of-a-half-restored-table.md)
- [Bug 228: `restore --from` passed over a wrong path, and took an older checkpoint](bugs/bug-228-copies-with-no-checkpoint.md)
- [Bug 229: a restore that was refused after a power cut founded an empty cluster](bugs/bug-229-refused-restore-founds-an-empty-cluster.md)
- [Bug 230: under the systemd units, nothing could be saved while etcd was down](bugs/bug-230-no-checkpoint-without-etcd.md)
- [Bug 231: a crowd of clients kept scheduled checkpoints from being taken](bugs/bug-231-crowd-holds-off-checkpoints.md)
- [Bug 232: after a salvage without the witnesses, clients never learnt what became of their updates](bugs/bug-232-salvage-leaves-updates-unknown.md)
- [Bug 233: Python took a key of bytes for a number](bugs/bug-233-different-keys-count-as-one.md)
- [Bug 234: `forget` before `commit` had every task done twice](bugs/bug-234-forget-has-tasks-done-twice.md)
- [Bug 235: `run` returned nothing for a result that had counted](bugs/bug-235-run-drops-a-result-that-counted.md)
- [Bug 236: a receipt kept the value of an earlier call](bugs/bug-236-receipt-keeps-the-last-value.md)
- [Bug 237: a transaction that only read succeeded after its generation had ended](bugs/bug-237-reading-transaction-passes-the-fence.md)
- [Bug 238: a task was still held after `outcome` had called it finished](bugs/bug-238-finished-task-is-still-held.md)
- [Bug 239: a library built with `-Ofast` changed conditions and sums](bugs/bug-239-float-modes.md)
- [Bug 240: members in Python and C could not make one `all_reduce`](bugs/bug-240-python-and-c-cannot-reduce-together.md)
- [Bug 241: an `AsyncClient`'s `outcome` held up all its other tasks](bugs/bug-241-inquiry-blocks-all-reads.md)
- [Bug 242: cancelling 40,000 updates froze the event loop](bugs/bug-242-cancelling-freezes-the-loop.md)
- [Bug 243: a transaction that read ten fields many times was refused as too large](bugs/bug-243-repeated-get.md)
- [Bug 244: A slow part wrote a manifest of files that had been replaced](bugs/bug-244-stale-manifest.md)
- [Bug 245: `load --fields w` took the column of another field, `W`](bugs/bug-245-load-takes-another-fields-column.md)
- [Bug 246: a checkpoint whose listing was cut off removed all older ones](bugs/bug-246-cut-off-checkpoint.md)
- [Bug 247: on a disk that nodes share, a checkpoint was removed in vain](bugs/bug-247-shared-disk-in-vain.md)
- [Bug 248: `restore --force` dropped every table for a checkpoint that had just been removed](bugs/bug-248-restore-loses-its-checkpoint.md)
- [Bug 249: a restarted node forgot when the last checkpoint was taken](bugs/bug-249-restarted-node-forgets-the-schedule.md)
- [Bug 250: `status` did not say that a checkpoint had failed](bugs/bug-250-status-hides-a-failed-checkpoint.md)
- [Bug 251: one fast clock hid the age of all later checkpoints](bugs/bug-251-fast-clock-freezes-the-age.md)
- [Bug 252: `checkpoint list` did not find nodes at new addresses](bugs/bug-252-list-misses-nodes-at-new-addresses.md)
- [Bug 253: `join` waited for ever while the cluster took no change](bugs/bug-253-run-never-ends-with-two-machines.md)
- [Bug 254: among more than 32 nodes, one machine that took no new connections blocked new clients](bugs/bug-254-shut-machine-in-a-crowd.md)
- [Bug 255: a late `restore --table --force` replaced a later restore's table](bugs/bug-255-late-restore-of-a-table.md)
- [Bug 256: among more than 32 nodes, one machine that could open no connections held a failover up](bugs/bug-256-machine-without-links-in-a-crowd.md)
- [Bug 257: a stop with under three machines left waiting updates unanswered](bugs/bug-257-stop-of-two-machines-refuses-nothing.md)
- [Bug 258: a signal during a Slurm job's save threw the tables away](bugs/bug-258-signal-during-the-slurm-save.md)
- [Bug 259: the Slurm script killed a save that took over six minutes](bugs/bug-259-stop-gives-up-behind-a-long-save.md)
- [Bug 260: a change between `commit` and `forget` skips the next stage's tasks](bugs/bug-260-skipped-forget.md)
- [Bug 261: a stop during a handover left etcd on the drained machines](bugs/bug-261-stop-during-a-handover.md)
- [Bug 262: while etcd was down, a printed name did not find the node on its own machine](bugs/bug-262-printed-name-misses-the-node.md)
- [Bug 263: with a full or read-only home, the loss of the first machine stopped the cluster](bugs/bug-263-full-home-ties-failover.md)
- [Bug 264: a loop of sweeps with no commit ends early after a change](bugs/bug-264-forgotten-queue-comes-back.md)
- [Bug 265: a new store did not know what had been saved last](bugs/bug-265-new-store-forgets-what-was-saved.md)
- [Bug 266: a member that a stop had missed locked a new secret out](bugs/bug-266-late-member-locks-a-new-secret-out.md)
- [Bug 267: a drain that had not ended cost etcd its fifth member](bugs/bug-267-drain-costs-the-fifth-member.md)
- [Bug 268: a restarted machine joined the other cluster of its home](bugs/bug-268-restarted-machine-joins-another-cluster.md)
- [Bug 269: a restore called the cluster's own last checkpoint another cluster's](bugs/bug-269-own-checkpoint-called-anothers.md)
- [Bug 270: a hiccup of etcd in a stop brought dropped tables back](bugs/bug-270-hiccup-brings-dropped-tables-back.md)
- [Bug 271: a stop during drains left shards only on the machines that were leaving](bugs/bug-271-stop-during-drains.md)
- [Bug 272: a checkpoint by root locked a user's local cluster out of its own map](bugs/bug-272-roots-checkpoint-locks-the-map.md)
- [Bug 273: an early start of the old release blocked an upgrade](bugs/bug-273-early-start-blocks-an-upgrade.md)
- [Bug 274: after an upgrade, a restore said that saved tables had been dropped](bugs/bug-274-upgrade-calls-saved-tables-dropped.md)
- [Bug 275: `start` and `status` printed a restore that was always refused](bugs/bug-275-status-prints-a-refused-restore.md)
- [Bug 276: a machine without a node lost etcd once all its members had moved](bugs/bug-276-head-node-loses-etcd.md)
- [Bug 277: an awaited array timed out after 4 s of its 30](bugs/bug-277-awaited-arrays-time-out-early.md)
- [Bug 278: one awaited array held up every other call of its `AsyncClient`](bugs/bug-278-awaited-array-blocks-all-reads.md)
- [Bug 279: a cancelled `AsyncClient.outcome` could lose the answer](bugs/bug-279-awaited-outcome-is-lost.md)
- [Bug 280: among more than 32 nodes, trailing members took 7 s to take over](bugs/bug-280-crowd-takes-over-late.md)
- [Bug 281: `update_each` waited for room far past its timeout](bugs/bug-281-array-waits-for-room.md)
- [Bug 282: a load that named a lost record overwrote others](bugs/bug-282-load-of-a-lost-record.md)
- [Bug 283: awaited inquiries filled the loop's default executor](bugs/bug-283-inquiries-fill-the-executor.md)
- [Bug 284: another user could add a checkpoint to a sticky `--data`](bugs/bug-284-planted-checkpoint.md)
- [Bug 285: a melted matrix lost its sources, and its weights became vertices](bugs/bug-285-melted-matrix.md)
- [Bug 286: `5,0` and `5.000` were other vertices than `5`](bugs/bug-286-float-ids.md)
- [Bug 287: an index in a plain NumPy array became the sources](bugs/bug-287-index-in-an-array.md)
- [Bug 288: the header of NumPy's `savetxt` was passed over](bugs/bug-288-header-in-a-comment.md)
- [Bug 289: `nan` in an array of names was a vertex](bugs/bug-289-nan-among-names.md)
- [Bug 290: a resumed run kept another reading of its files](bugs/bug-290-resumed-with-another-reading.md)
- [Bug 291: `load` went by the order of the rows beside shuffled ids such as `v12`](bugs/bug-291-shuffled-ids-in-other-spellings.md)
- [Bug 292: `load` refused the parts `1-1`, `1-2`, `2-1`, and put January before November](bugs/bug-292-order-of-parts.md)
- [Bug 293: `--out` replaced a file that was filtered into the graph](bugs/bug-293-source-of-a-pipe.md)
- [Bug 294: some calls kept their time by rules of their own](bugs/bug-294-calls-with-clocks-of-their-own.md)
- [Bug 295: two machines that booted from early copies of their disks ran a second etcd](bugs/bug-295-two-early-disks-run-a-second-etcd.md)
- [Bug 296: a loop that keeps its place in the records loses rounds](bugs/bug-296-loop-loses-rounds.md)
- [Bug 297: a program's own fork counts as a pause](bugs/bug-297-fork-counts-as-a-pause.md)
- [Bug 298: a job that had named its generation passed the fence after a wait](bugs/bug-298-wait-renews-a-stated-job.md)
- [Bug 299: a comment such as `sorted by: weight, source, target` was taken for the titles](bugs/bug-299-comment-reorders-columns.md)
- [Bug 300: one node that cannot start a thread makes every checkpoint fail](bugs/bug-300-thread-shortage-blocks-saves.md)
- [Bug 301: a distant client's small reads end an export](bugs/bug-301-far-reader-ends-an-export.md)
- [Bug 302: `status` advises an empty start beside a checkpoint](bugs/bug-302-status-advises-an-empty-start.md)
- [Bug 303: `farline start` hides a mismatch of TLS](bugs/bug-303-start-hides-a-mismatch-of-tls.md)
- [Bug 304: some ordinary graphs are refused](bugs/bug-304-ordinary-graphs-are-refused.md)
- [Bug 305: after a power cut, the nodes keep etcd too busy to serve](bugs/bug-305-etcd-storm-after-a-power-cut.md)
- [Bug 306: the witness took nodes that were cut off for out of reach](bugs/bug-306-witness-overlooks-ferries.md)
- [Bug 307: a sealed member vouched for the old map, and the forgotten map served all the same](bugs/bug-307-sealed-member-vouches.md)
- [Bug 308: the update of a writer that was frozen in a crowd appeared late](bugs/bug-308-frozen-writer-in-a-crowd.md)
- [Bug 309: a part that was lost while it wrote to a pipe took its vertices with it](bugs/bug-309-lost-part-with-a-piped-out.md)
- [Bug 310: `forget` dropped a stage's input parcels before its commit](bugs/bug-310-forget-drops-unread-parcels.md)
- [Bug 311: a join made up for a `forget` that the program did not have](bugs/bug-311-join-forgets-a-queue-in-use.md)
- [Bug 312: the new tasks of a forgotten queue counted as done](bugs/bug-312-new-tasks-count-as-done.md)
- [Bug 313: a commit at a loop's top ended its stage when it was made again](bugs/bug-313-repeated-commit-ends-a-stage.md)
- [Bug 314: `farline_group_run` collided with a pool's threads](bugs/bug-314-run-collides-with-its-pool.md)
- [Bug 315: a node under systemd could leave no word for its successor](bugs/bug-315-systemd-unit-leaves-no-last-word.md)
- [Bug 316: a large keyed update began to appear seconds after its writer was stopped](bugs/bug-316-large-keyed-update-appears-late.md)
- [Bug 317: a large keyed update that named a dropped table changed the other tables](bugs/bug-317-large-update-of-a-dropped-table.md)
- [Bug 318: a large keyed update that named a lost record was left half done](bugs/bug-318-large-update-of-a-lost-record.md)
- [Bug 319: `outcome` called a keyed update partial after all of it had happened](bugs/bug-319-whole-update-is-called-partial.md)
- [Bug 320: after an upgrade, a group skipped a stage's tasks](bugs/bug-320-upgrade-skips-a-stage.md)
- [Bug 321: tables that were dropped without a break starved an update that needs over 1.5 s](bugs/bug-321-drops-starve-a-long-update.md)
- [Bug 322: a writer whose round trip was over 0.7 s never committed](bugs/bug-322-distant-writer.md)
- [Bug 323: no table could be made while every cut took over 1.9 s](bugs/bug-323-no-table-while-cuts-are-slow.md)
- [Bug 324: after a salvage, connecting took a trip for each message of names](bugs/bug-324-a-trip-for-each-message-of-names.md)
- [Bug 325: after a second salvage, the checkpoints from before it were removed](bugs/bug-325-second-salvage-loses-its-checkpoints.md)
- [Bug 326: after etcd was restored, `farline start` brought back an earlier stop's records](bugs/bug-326-start-resumes-an-earlier-stop.md)
- [Bug 327: after etcd was restored, a restore called the cluster's own last checkpoint another cluster's](bugs/bug-327-own-checkpoint-after-etcd-is-restored.md)
- [Bug 328: a salvage called a table whole that had grown without its survivor](bugs/bug-328-salvage-forgets-a-growth.md)
- [Bug 329, open: a refused update makes a salvage give up a trailing survivor's records](bugs/bug-329-refused-update-makes-a-salvage-lose-records.md)
- [Bug 330: a group began afresh beside its damaged copy](bugs/bug-330-group-begins-beside-its-damaged-copy.md)
- [Bug 331: after etcd was restored, a plain restore passed over the note of a later checkpoint](bugs/bug-331-restore-passes-over-a-sequel.md)
- [Bug 332: a table's last snapshot could still end as its records moved](bugs/bug-332-carried-versions-are-given-up.md)
- [Bug 333: a child that was forked while another thread first connected could hang](bugs/bug-333-child-hangs-on-the-back-off-table.md)
- [Bug 334: a writer whose commit took over 0.8 s was evicted for ever](bugs/bug-334-slow-writer-is-evicted-for-ever.md)
- [Bug 335, open: a sick machine that leads etcd stops everything](bugs/bug-335-sick-leader-of-etcd.md)
- [Bug 336: an old job that was put back in its queue passed the fence](bugs/bug-336-job-that-is-put-back-passes.md)
- [Bug 337: a queue that had been cleared made all later jobs old](bugs/bug-337-cleared-queue-fences-for-ever.md)
- [Bug 338: members whose threads served a queue each waited for ever](bugs/bug-338-waiting-claim-keeps-the-client.md)
- [Bug 339: the thread that had forked a member was never fenced in it](bugs/bug-339-forked-thread-is-not-fenced.md)
- [Bug 340: `--literal-names` merged `1` and `1.0`](bugs/bug-340-literal-names-are-merged.md)
- [Bug 341: after a repair, a plain restore took a checkpoint of the abandoned history](bugs/bug-341-abandoned-checkpoint-ranks-as-the-newest.md)
- [Bug 342: after a repair, an old handle read and overwrote another table](bugs/bug-342-ids-are-used-again-after-a-repair.md)
- [Bug 343: a stop succeeded while other nodes served under the cluster's name](bugs/bug-343-stop-beside-rivals.md)
- [Bug 344: a cluster that had grown refused the checkpoint of its own stop](bugs/bug-344-grown-cluster-refuses-its-stop.md)
- [Bug 345: after etcd went back to a stop with no tables, `farline start` offered no restore](bugs/bug-345-start-is-silent-after-an-empty-stop.md)
- [Bug 346: nodes that another cluster has displaced in etcd take no scheduled checkpoints](bugs/bug-346-displaced-nodes-take-no-checkpoints.md)
- [Bug 347: sealed members never opened a map that the store held in doubt](bugs/bug-347-map-in-doubt-never-opens.md)
- [Bug 348, open: a far rack with the sequencer changes the map again and again](bugs/bug-348-far-rack-with-the-sequencer.md)
- [Bug 349: `kept` returned parcels that had been forgotten](bugs/bug-349-forgotten-parcels-come-back.md)
- [Bug 350: a stage that began with `forget` lost its finished tasks](bugs/bug-350-stage-that-forgets-first-loses-tasks.md)
- [Bug 351: after an upgrade, a group whose queues have their own names was refused](bugs/bug-351-upgrade-refuses-own-names.md)
- [Bug 352: an earlier stage's queue that was forgotten before the commit was done twice](bugs/bug-352-setup-queue-is-done-twice.md)
- [Bug 353: a row of pandas' CSV that began with `# tag` was skipped](bugs/bug-353-row-is-taken-for-a-comment.md)
- [Bug 354: survivors that are linked only in a chain may not fail over](bugs/bug-354-survivors-in-a-chain.md)
- [Bug 355: a checkpoint that was taken during a stop kept the next start from restoring](bugs/bug-355-checkpoint-during-a-stop-is-a-successor.md)
- [Bug 356: jobs that made further jobs were refused after a change](bugs/bug-356-jobs-that-make-jobs-are-refused.md)
- [Bug 357, open: two racks of two set each other aside for ever](bugs/bug-357-two-racks-take-turns.md)
- [Bug 358, open: after a crash, one large update of wide records holds up all others](bugs/bug-358-wide-update-after-a-crash.md)
- [Bug 359: checkpoints that were taken during a stop removed the stop's own](bugs/bug-359-checkpoints-during-a-stop-remove-its-own.md)
- [Bug 360: the losers of a settled dispute hide the next rival from a stop](bugs/bug-360-settled-dispute-hides-the-next-rival.md)
- [Bug 361: after etcd is lost, a scratch table keeps `status` from offering the restore](bugs/bug-361-scratch-table-hides-the-restore.md)
- [Bug 362: a distant reader waits for over 5 s after the sequencer's node restarts](bugs/bug-362-distant-reader-after-a-restart.md)
- [Bug 363: a simulated cluster stayed stuck after four restores of etcd and a salvage](bugs/bug-363-stuck-after-restores-of-etcd.md)
- [Bug 364: a refused row of `update_each` was true](bugs/bug-364-refused-row-is-true.md)
- [Bug 365: `Group.run` of an `async def` ran nothing, and closed the group](bugs/bug-365-work-that-never-runs.md)
- [Bug 366: copies of an `Update` shared their steps](bugs/bug-366-copies-share-their-steps.md)
- [Bug 367: `all_reduce` added arrays of different shapes](bugs/bug-367-all-reduce-mixes-shapes.md)
- [Bug 374: a child that was forked during a first `communities` hung](bugs/bug-374-child-hangs-in-communities.md)
- [Bug 375: a start passed over its stop's whole checkpoint](bugs/bug-375-start-passes-over-a-whole-checkpoint.md)
- [Bug 376: the label `machine` was escaped twice](bugs/bug-376-label-is-escaped-twice.md)
- [Bugs 377, 378 and 380: a terminal's signals and a job's options reached the nodes of a Slurm job](bugs/bug-377-signals-end-a-slurm-jobs-nodes.md)
- [Bug 379: an older etcd never got a vote, and `farline start` said nothing](bugs/bug-379-older-etcd-never-votes.md)
- [Bug 385: a member took differing collective calls for an ordinary change](bugs/bug-385-differing-calls-pass-for-a-change.md)
- [Bug 390: a group's call in Python met the same pause for ever](bugs/bug-390-group-call-meets-one-pause-for-ever.md)
- [Bug 392: a stuck or unused redo log came back over a later checkpoint](bugs/bug-392-stuck-log-over-a-later-checkpoint.md)
- [Bug 393: `status` offered only to lose every table where no disk had a log](bugs/bug-393-no-restore-offered-without-logs.md)
- [Bug 394: a power cut just after a restore brought back half of it](bugs/bug-394-power-cut-after-a-restore.md)
- [Bug 396: etcd from before an upgrade made the nodes delete their logs](bugs/bug-396-etcd-from-before-an-upgrade.md)
- [Bug 397: a restore that was not forced deleted a later cluster's logs](bugs/bug-397-restore-deletes-a-later-log.md)
- [Bug 398: a recovery waited for ever for a disk that it was told to do without](bugs/bug-398-disk-hangs-in-a-recovery.md)
- [Bug 399: checkpoints piled up after each recovery](bugs/bug-399-checkpoints-pile-up-after-restarts.md)
- [Bug 391: a slow node said that a post was missing or damaged](bugs/bug-391-late-post-passes-for-a-lost-one.md)
- [Bug 395: a resumed run ended before another part's worker had joined](bugs/bug-395-resumed-run-ends-before-a-part-joins.md)
- [Bug 400: the arbiter could read a counter's old value while a table was dropped](bugs/bug-400-value-read-during-a-drop.md)
- [Bug 401: after two crashes, the answers to probes crowded out the updates](bugs/bug-401-inventories-crowd-out-updates.md)
- [Bug 402: a worker that had rested for long never used its steward again](bugs/bug-402-rested-worker-entrusts-nothing.md)
- [Bug 403: the advice for a checkpoint that is later than the logs served the older state](bugs/bug-403-older-logs-served-before-a-restore.md)
- [Bug 404: one hung disk failed a stop, and stuck logs held a restore up in silence](bugs/bug-404-hung-disk-fails-a-stop.md)
- [Bug 405: a node could void the note of its own last map](bugs/bug-405-note-voided-by-its-own-map.md)
- [Bug 406: a restore that was not forced deleted the logs of nodes that had just started](bugs/bug-406-early-restore-deletes-the-logs.md)
- [Bug 407: a checkpoint whose last change was to a table did not count as later than the logs](bugs/bug-407-table-changes-pass-for-none.md)
- [Bug 408: a restore that was not forced gave up logs which the nodes had been started without](bugs/bug-408-restore-gives-up-unused-logs.md)
- [Bug 409: a stop gave the logs up for a checkpoint with two copies](bugs/bug-409-short-stop-gives-up-the-logs.md)
- [Bug 410: the log of a larger cluster that had been given up hid what `sync` had confirmed](bugs/bug-410-old-shard-count-hides-the-state.md)
- [Bug 411: a disk that cannot be read passes for an empty one](bugs/bug-411-unreadable-disk-passes-for-empty.md)
- [Bug 369: a resumed run finished its old graph if a share was behind a link](bugs/bug-369-resumed-run-finishes-an-old-graph.md)
- [Bug 370: `louvain` cut small components up](bugs/bug-370-small-components-are-cut-up.md)
- [A slow transaction never committed beside a busy writer](bugs/bug-381-slow-transaction-starves.md)
- [Large updates unseated a healthy sequencer](bugs/bug-382-large-updates-unseat-the-sequencer.md)
- [A salvage said to mend the network, though that was well](bugs/bug-new-salvage-meets-a-new-witness.md)
- [Two overlapping checkpoints left a marked one that lacked shards](bugs/bug-new-overlap-guts-a-checkpoint.md)
- [Python's padding of records counted as a pause](bugs/bug-new-padding-counts-as-a-pause.md)
- [`export` wrote an invalid Parquet file for a field of over 64 bytes](bugs/bug-new-parquet-statistics.md)
- [Under gevent's monkey patch, greenlets still overlapped in transactions and crashed Python](bugs/bug-new-patched-threads-hide-greenlets.md)
- [A checkpoint ended every node if the path of its data directory was not UTF-8](bugs/bug-new-path-that-is-no-text.md)
- [An export failed when two crashed nodes were started again](bugs/bug-new-rebalancing-ends-an-export.md)
- [An update came before that of a writer which had died over 2 s earlier](bugs/bug-new-refusal-before-a-dead-writers-update.md)
- [A link that a firewall rejected kept a core busy](bugs/bug-new-rejected-link-spins.md)
- [A member that was `behind` came back every 7 s, and so was never replaced](bugs/bug-new-relapses-undo-a-replacement.md)
- [`load_scattered` could keep the earlier of two records with one id](bugs/bug-new-repeated-id-in-a-load.md)
- [A restore failed when a node that loads was kept waiting](bugs/bug-new-restore-paused-loader.md)
- [Restore looked only at the disks of the first nodes to enrol](bugs/bug-new-restore-sees-only-founders.md)
- [A salvage that had done nothing reported success](bugs/bug-new-salvage-false-success.md)
- [A salvage from a node that trails let the next checkpoint replace the only good one](bugs/bug-new-salvage-forgets-tables.md)
- [A salvage that met a change of map said that there was nothing to salvage](bugs/bug-new-salvage-meets-a-change-of-map.md)
- [A cluster that was salvaged before it had served could later clear its own map](bugs/bug-new-salvaged-cluster-seems-unused.md)
- [With the documented memory, the second of two drains never ended](bugs/bug-new-second-drain-never-ends.md)
- [A link that was down among the last three machines stopped all reads, or changed the map for ever](bugs/bug-new-severed-links.md)
- [A worker on the shared route waited for ever when a link between two members was down](bugs/bug-new-shared-route-waits-for-ever.md)
- [Several short stops did not end a load](bugs/bug-new-short-stops-do-not-end-a-load.md)
- [The rule for sizing was wrong for machines with different numbers of nodes](bugs/bug-new-sizing-of-uneven-machines.md)
- [A very slow sequencer began a change of map that could wait, and a read took 5.2 s](bugs/bug-new-slow-sequencer-brings-a-member-back.md)
- [An export with a slow sink failed as too old, though its snapshot was alive](bugs/bug-new-slow-sink-fails-an-export.md)
- [A `farline up` that was overtaken removed the next cluster at its path](bugs/bug-new-stale-up-removes-new-cluster.md)
- [A Python update that waited for its turn outlasted a stop](bugs/bug-new-stop-while-waiting-for-a-turn.md)
- [New bug: a load that had given up landed over a later update](bugs/bug-new-stopped-load-lands-later.md)
- [A restore that stopped after it had cleared the map left an empty cluster that served](bugs/bug-new-stopped-restore-leaves-an-empty-cluster.md)
- [Another user could read an export](bugs/bug-new-stranger-reads-a-draft.md)
- [A Louvain run that was suspended for over 30 s failed as it woke](bugs/bug-new-suspended-run-fails.md)
- [A worker never complained of a dead link while tables kept changing](bugs/bug-new-table-changes-silence-complaints.md)
- [A table that was created during a restore could fail it](bugs/bug-new-table-created-during-a-restore.md)
- [A transaction could outlast its timeout many times over](bugs/bug-new-transaction-outlasts-its-timeout.md)
- [Two replicas on one machine counted as two copies](bugs/bug-new-two-copies-on-one-machine.md)
- [One data directory that could not be listed blocked every restore](bugs/bug-new-unlistable-directory-blocks-restore.md)
- [A path that could not be looked at passed for absent, and an older checkpoint was restored](bugs/bug-new-unreadable-path-passes-for-absent.md)
- [`farline up` ended a running cluster that an older build had started](bugs/bug-new-up-ends-an-older-builds-cluster.md)
- [`farline up` ended a running cluster that it took for a copy](bugs/bug-new-up-takes-a-move-for-a-copy.md)
- [A job that met a fault left a table behind](bugs/bug-new-job-leaves-a-table.md)
- [Under a quota, a checkpoint removed older ones in vain](bugs/bug-new-quota-costs-older-checkpoints.md)
- [A keyed batch that was half done could be completed in another table](bugs/bug-new-batch-completed-in-another-table.md)
- [`farline start` restarted a damaged member of etcd for ever](bugs/bug-new-damaged-member-of-etcd.md)
- [An interrupted `up` left its directory behind](bugs/bug-new-interrupted-up-leaves-its-directory.md)
- [An update can end as paused after a long partition](bugs/bug-new-paused-after-a-partition.md)
- [Grown tables are rebuilt slowly on a poor network](bugs/bug-new-slow-rebuild.md)

**From the testers of acc21263, and of the fixes that followed**

- [Bug 412: after a plain stop, an earlier cluster's logs came back](bugs/bug-412-earlier-logs-come-back-after-a-stop.md)
- [Bug 413: a drain soon after a start did not wait for the disks](bugs/bug-413-drain-after-a-start.md)
- [Bug 414: a stop gave the logs up for a checkpoint with one or two copies](bugs/bug-414-short-stop-gives-up-the-logs.md)
- [Bug 415: `status` advised commands that gave up whole logs](bugs/bug-415-status-advises-giving-up-whole-logs.md)
- [Bug 416: the advice of `farline up` deleted the synced logs](bugs/bug-416-advice-of-up-deletes-synced-logs.md)
- [Bug 417: a replaced disk vouched for a state that was not the last](bugs/bug-417-old-disk-vouches-for-a-lost-state.md)
- [Bug 418: a cluster that had come of a checkpoint took in any log](bugs/bug-418-restored-cluster-takes-any-log.md)
- [Bug 419: a lock on a file server kept nobody out](bugs/bug-419-lock-on-a-file-server.md)
- [Bug 419: new nodes founded a second cluster in an emptied store](bugs/bug-419-second-cluster-in-an-emptied-store.md)
- [Bug 420: the cluster went back by itself while two disks were missing](bugs/bug-420-goes-back-without-two-disks.md)
- [Bug 421: a Slurm job with a log saved no checkpoint](bugs/bug-421-slurm-job-with-a-log.md)
- [Bug 422: a node wrote its log into a file of another user](bugs/bug-422-log-in-another-users-file.md)
- [Bug 423: old logs came back over a later cluster](bugs/bug-423-old-logs-replace-a-later-cluster.md)
- [Bug 423: `farline up` began empty beside synced logs, and `down` left them](bugs/bug-423-up-forgets-its-logs.md)
- [Bug 424: a founder that had ended left an empty cluster that answered reads](bugs/bug-424-ended-founder-hides-the-recovery.md)
- [Bug 425: `restore --from` restored nothing, and a plain `restore` failed when it should do nothing](bugs/bug-425-restore-restores-nothing.md)
- [Bug 426: one returning machine kept a stopped cluster from coming back](bugs/bug-426-returning-machine-blocks-a-start.md)
- [Bug 427: a reboot beside a silent machine passed for a restart of etcd](bugs/bug-427-silent-member-passes-for-a-restart.md)
- [Bug 428: the previous release misread an unfinished run](bugs/bug-428-earlier-release-misreads-a-run.md)
- [Bug 428: the way back failed after a `--redo`](bugs/bug-428-way-back-after-a-redo-option.md)
- [Bug 429: after a power cut, updates were acknowledged while shards had one replica](bugs/bug-429-updates-on-one-replica.md)
- [Bug 430: `sync` and `stop` counted a lost machine, one disk twice, and dead disks](bugs/bug-430-sync-counts-what-is-not-there.md)
- [Bug 430: `sync` took a tmpfs for a disk](bugs/bug-430-sync-takes-memory-for-a-disk.md)
- [Bug 431: a power cut soon after a start undid every update since the start](bugs/bug-431-power-cut-after-a-start.md)
- [Bug 431: an orderly shutdown dropped the log's queue](bugs/bug-431-shutdown-drops-the-queue.md)
- [Bug 433: a slow member, a heavy load or one full disk filled every log](bugs/bug-433-logs-outgrow-their-room.md)
- [Bug 434: a cluster with large schemas never came back](bugs/bug-434-large-schemas-never-come-back.md)
- [Bug 435: one read-only disk kept a stopped cluster from starting](bugs/bug-435-read-only-disk-blocks-a-start.md)
- [Bug 435: timers began a recovery's reading again](bugs/bug-435-timers-restart-a-reading.md)
- [Bug 436: a hung home directory stopped updates in a failover](bugs/bug-436-hung-home-stops-a-failover.md)
- [Bug 437: `verify --disks` passed damaged logs](bugs/bug-437-verify-passes-damaged-logs.md)
- [Bug 438: a table is accepted that does not fit after one crash](bugs/bug-438-table-fits-only-while-all-live.md)
- [Bug 439: `status` called healthy disks troubled during a rebuild](bugs/bug-439-healthy-disks-called-troubled.md)
- [Bug 440: the systemd units failed with `--redo`, and left a node down](bugs/bug-440-systemd-units.md)
- [A paused worker dropped a keyed table that another had filled](bugs/bug-441-paused-creator-drops-a-live-keyed-table.md)
- [A stopped `load` of a keyed table overwrote later updates](bugs/bug-442-stopped-keyed-load-lands-late.md)
- [A keyed table's parts went by their names](bugs/bug-443-keyed-parts-go-by-name.md)
- [Bug 444: a power cut around a run's output destroyed the earlier result, or blocked the daily command](bugs/bug-444-power-cut-around-the-output.md)
- [A damaged keyed table came back as though whole, and could not be mended](bugs/bug-445-damaged-keyed-table-passes-for-whole.md)
- [Bug 446: `outcome` said that nothing had changed, of an update that had happened](bugs/bug-446-errors-that-deny-a-change.md)
- [A keyed table's creation failed and had happened, and its drop succeeded and had not](bugs/bug-446-keyed-creation-and-drop-misreport.md)
- [Bug 447: `WentBack` said that nothing was lost, when something was](bugs/bug-447-went-back-vouches-for-too-much.md)
- [Bug 448: `--into` loaded another run's communities, or left the real keys stale](bugs/bug-448-into-loads-another-result.md)
- [Bug 449: `leiden --from` could not divide a community, and a new community took a gone one's number](bugs/bug-449-leiden-does-not-divide.md)
- [`load` took missing values, Python's `b'...'`, or a field for keys](bugs/bug-450-load-takes-what-is-no-key.md)
- [Bug 451: a refused row was true after `tolist` or `asarray`](bugs/bug-451-refused-row-is-true-in-a-list.md)
- [Bug 452: after the cluster had gone back, `check` still succeeded, and a pool never read a snapshot again](bugs/bug-452-going-back-goes-unnoticed.md)
- [A refused insertion kept nearly all of the cluster's memory](bugs/bug-453-refused-insertion-keeps-the-memory.md)
- [A keyed export pinned every table, and used up other programs' snapshots](bugs/bug-454-keyed-export-pins-every-table.md)
- [`load` refused ordinary files for a keyed table, and advised an option that it refused too](bugs/bug-455-keyed-load-refuses-ordinary-files.md)
- [`table grow` enlarged a keyed table's head](bugs/bug-456-grow-enlarges-a-keyed-tables-head.md)
- [Bug 456: `--into` had the wrong status, and `initial` failed on a first day](bugs/bug-456-into-status-and-first-day.md)
- [Bugs 457 and 464: retries buried etcd](bugs/bug-457-retries-bury-etcd.md)
- [Bug 458: a new witness made every member ask etcd for the next map](bugs/bug-458-new-witness-sends-all-to-etcd.md)
- [Bug 459: on more than 16 machines, a move of a hot record starved](bugs/bug-459-move-of-a-hot-record-starves.md)
- [Bug 460: turns and drops starved other updates](bugs/bug-460-turns-and-drops-starve-others.md)
- [Bug 461, partly open: waiting clients flooded the agents, and refusals passed for damage](bugs/bug-461-waiting-clients-flood-the-agents.md)
- [Bug 462, partly open: waits of over 5 s beside a slow machine, whose shards were then all copied](bugs/bug-462-a-slow-machine-holds-writers-up.md)
- [Bug 463: a crash in a turn kept the transaction waiting for 6 to 8 s](bugs/bug-463-failover-in-a-turn-is-tripled.md)
- [Bug 465: a clock that was being corrected ended updates as `Paused`](bugs/bug-465-a-corrected-clock-counts-as-a-pause.md)
- [Bug 466, partly open: `farline bench` ran on after its cluster had gone back](bugs/bug-466-bench-runs-on.md)
- [Bug 467: a map counted on a log that its keeper had dropped, and two crashes stranded 15 shards](bugs/bug-467-silent-keeper-has-dropped-the-log.md)
- [A paused keyed `delete` went on, and deleted a key that was inserted meanwhile](bugs/bug-468-paused-keyed-delete-lands-late.md)
- [A name with `\"` before a line break was exported as CSV that `load` refused](bugs/bug-469-keyed-export-cannot-be-loaded.md)
- [Bug 470: a test of notes failed now and then](bugs/bug-470-a-test-of-notes-fails-now-and-then.md)
- [Bug 471: an old snapshot of etcd and one retired disk brought an earlier cluster back](bugs/bug-471-old-snapshot-and-one-old-disk.md)
- [Bug 472: a recovery took in the nodes that had been kept out, and deleted their logs](bugs/bug-472-recovery-takes-in-strangers.md)
- [Bug 473: after `repair --keep`, the nodes that had lost did not join, and later became the cluster](bugs/bug-473-losers-of-a-repair-come-back.md)
- [Bug 474: a recovery that fails has cost the survivors their memory](bugs/bug-474-failed-recovery-costs-the-survivors.md)
- [Bug 475: the store remembers only 32 clusters](bugs/bug-475-the-store-remembers-32-clusters.md)
- [Bug 476: `restore --force` was refused as not forced](bugs/bug-476-forced-restore-is-refused.md)
- [Bug 477: an order was carried out after its command had said that nothing was done](bugs/bug-477-refused-order-is-carried-out.md)
- [Bug 478: a forced restore gave the logs up for a checkpoint that then did not fit](bugs/bug-478-checkpoint-does-not-fit-the-new-map.md)
- [Bug 479: a power cut just after a salvage undid it](bugs/bug-479-power-cut-undoes-a-salvage.md)
- [Bug 480: nodes without the awaited logs waited, and nothing said why](bugs/bug-480-founders-wait-without-a-word.md)
- [Bug 481: logs are deleted before the checkpoint that takes their place has been restored](bugs/bug-481-logs-go-before-the-restore-is-durable.md)
- [Bug 482: a disk with a damaged label passed for a blank one](bugs/bug-482-damaged-label-passes-for-blank.md)
- [A recovery passed over a checkpoint that only living members had](bugs/bug-483-a-recovery-passed-over-a-checkpoint-of-living-members.md)
- [Without logs, `status` advised the wrong checkpoint](bugs/bug-484-status-advised-the-wrong-checkpoint.md)
- [A checkpoint from before a repair was removed](bugs/bug-485-a-checkpoint-from-before-a-repair-was-removed.md)
- [Drains took the last checkpoint away](bugs/bug-486-drains-took-the-last-checkpoint-away.md)
- [Bug 487: `WentBack` ignored the restore of an earlier cluster's checkpoint](bugs/bug-487-went-back-ignores-an-earlier-checkpoint.md)
- [Bug 488: a refused `deposit` had dropped the last depot](bugs/bug-488-refused-deposit-drops-the-last.md)
- [Bug 489: half of an exchange was kept as the whole](bugs/bug-489-half-an-exchange-is-kept.md)
- [Bug 490: Rust's `run` began new generations without end](bugs/bug-490-run-begins-generations-without-end.md)
- [Bug 491: an old client's `join` failed with `Failed` after a power cut](bugs/bug-491-join-misses-a-power-cut.md)
- [Bug 492: `Group::table` ignored what it was asked for](bugs/bug-492-group-table-ignores-what-is-asked.md)
- [Bug 493: a node that joined had drained members let go too soon](bugs/bug-493-a-joiner-released-drained-members.md)
- [Bug 494: `status` offered a recovery that lost confirmed updates as safe to run](bugs/bug-494-advice-loses-a-durable-cut.md)
- [Bug 495: `status` offered only to lose every table, where emptying one disk would have done](bugs/bug-495-a-refused-disk-is-not-named.md)
- [Bug 496: `farline down` deleted the logs of another cluster](bugs/bug-496-down-deletes-another-clusters-logs.md)
- [Bug 497: a cluster that came back without room for every copy never took a change](bugs/bug-497-mending-never-ends-without-room.md)
- [Bug 498: the advised `recover --empty` never ended](bugs/bug-498-empty-recovery-never-ends.md)
- [Bug 499: an `up` that failed forgot whose logs count](bugs/bug-499-failed-up-forgets-the-logs.md)
- [Bug 500: `status` offered logs that had been passed over](bugs/bug-500-advice-takes-passed-over-logs.md)
- [Bug 501: a power cut just after `up` leaves it waiting for logs that never were](bugs/bug-501-early-cut-blocks-up.md)
- [Bug 502: `outcome` waited for an update that the client never had](bugs/bug-502-outcome-of-a-strange-id.md)
- [Bug 503: an old member of etcd hid a restore, and two sides served](bugs/bug-503-old-member-withdraws-a-restore.md)
- [Bug 504: `farline secret` gave up on an etcd that was just starting](bugs/bug-504-secret-does-not-wait-for-etcd.md)
- [Bug 505: a change to a field of `update_each`'s result was lost](bugs/bug-505-field-of-outcomes-drops-a-change.md)
- [Bug 506: a loop that asked `outcome` again never ended after a restart](bugs/bug-506-asking-outcome-again-spins.md)
- [Bug 507: `WentBack` ignores the forced restore of one table](bugs/bug-507-went-back-ignores-one-tables-restore.md)
- [Bug 508: acc21263 did not see a keyed table that this release had created](bugs/bug-508-new-keyed-head-is-not-ready.md)
- [Bug 509: the daily command could not finish if one node kept no redo log](bugs/bug-509-daily-command-waits-for-a-node-without-a-log.md)
- [Bug 510: a run that acc21263 had begun loaded respelt keys after the upgrade](bugs/bug-510-resumed-run-loads-respelt-keys.md)
- [Bug 511: `initial=` gives a gone community's number to a new one](bugs/bug-511-initial-gives-a-gone-number-again.md)
- [Bug 512: `--into` said that nothing was changed after it had replaced its file](bugs/bug-512-into-says-that-nothing-was-changed.md)
- [Bug 513: `status` advised another cluster's logs in the place of a stop's checkpoint](bugs/bug-513-advice-takes-another-clusters-logs.md)
- [Bug 514: a group's creation said that nothing had changed, after a restart in its middle](bugs/bug-514-groups-creation-meets-the-next-cluster.md)
- [Bug 515: `restore` had status 0 though a power cut had undone it](bugs/bug-515-restore-succeeds-though-undone.md)
- [Bug 516: a rack that came back was taken back in pieces](bugs/bug-516-a-rack-comes-back-in-pieces.md)
- [Bug 517: a member that kept standing still was called back each second](bugs/bug-517-a-halting-member-is-called-back-each-second.md)
- [Bug 518: new maps prolonged the stop of a command that had died](bugs/bug-518-new-maps-prolong-a-stop.md)
- [Bug 519: gaps in the copying of checkpoints](bugs/bug-519-gaps-in-the-copying-of-checkpoints.md)
- [Bug 520: drains at once overtake each other's checkpoints](bugs/bug-520-drains-overtake-each-others-checkpoints.md)
- [Bug 521, open: transactions starve beside far members](bugs/bug-521-transactions-starve-beside-far-members.md)
- [Bug 522: `discard` left the damaged copies of a run's tables](bugs/bug-522-discard-leaves-damaged-copies.md)

## Older words

Earlier entries use words that the code and the documents have since replaced with the field's own.

| In the journal | Now |
|---|---|
| steward; watch; claim, claimant; founding | reconfiguration; failure detector; proposal, coordinator; bootstrap |
| register, registrar | configuration store |
| whole replica; short shard | complete replica; under-replicated shard |
| ledger; account; seat; stay; pulse | metadata; session outcome; writer id; session; heartbeat |
| board; receipt | control region; acknowledgement |
| parcel; ticket; verdict; testimony | forwarded updates; request id; outcome; statistics |
| kept state; way back; void lock | pinned snapshot; version chain; stale lock |
| question; answer; order; call | request; response; command; RPC |
| description; edition | the client's metadata; its version |
| errand; finding; keeper; walk | job; result; checkpoint store; snapshot scan |
| vigil; scout; tardiness | stall detector; standby connection; relay health |
| scout, in the entries on bridges; way; call-back | path probe; path; reverse connection |
| toucher; crew; janitor | prefaulter; thread pool; reaper |
| stranger; look; neighbour | unauthenticated connection; poll; local node |
| `Session`; `crates/fabric` | `ClientEngine`; `crates/verbs` and `crates/transport` |
