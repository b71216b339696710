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
- [failure-detector.md](failure-detector.md): one measure of lateness in place of 46 timers.
- [checkpoints.md](checkpoints.md): holding a state still while updates go on, and restoring it.

**Speed**

- [one-machine-speed.md](one-machine-speed.md): the work on speed on one machine.
- [overload.md](overload.md): telling the host from the store at twice the load, keeping a backlog before the reads, and what was wasted after an overload.
- [many-machines.md](many-machines.md): the runs on separate machines, and the walls at 256.
- [slow-machines.md](slow-machines.md): why the slowest machine set the pace, and how fewer messages gave it slack.
- [cuts.md](cuts.md): half the messages for a cut, receipts from the same machine, and why cuts do not overlap.
- [louvain.md](louvain.md): Louvain on the store, against sequential Louvain and plain memory.
- [bounded.md](bounded.md): why size limits run at a fifth of the rate of `moves`, and five designs on paper, of which none is built.

**Evidence**

- [promises.md](promises.md): every promise, its evidence, and the commit that was checked.
- [simulator.md](simulator.md): the simulator, its checker, the bugs that they found, and what they do not see.
- [review-fixes.md](review-fixes.md): ten bugs that an outside review found, their tests, and what the fixes cost.
- [chaos.md](chaos.md): faults on real processes, and the bugs that they found.
- [restructuring.md](restructuring.md): new crates and the field's words, what the renaming broke, and how we know that behaviour stayed.
- [checkers.md](checkers.md): three checkers in place of four, and where each scene of the fourth went.

**Using it**

- [local-clusters.md](local-clusters.md): a register in a directory, and leaving nothing behind.
- [errors.md](errors.md): how an error says that a part of a load has happened.
- [graph-files.md](graph-files.md): misread graphs, lost output and restarted parts.
- [small-machines.md](small-machines.md): the test command on two cores, and what was tried without root.
- [python.md](python.md): the Python package's speed, and its handling of Ctrl-C and forks.
- [watching.md](watching.md): figures for operators, when no node sees an operation go by.
- [tls.md](tls.md): TLS with no certificate authority, and its cost.
- [versions.md](versions.md): refusing another build, and a test that notices when the version must change.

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
| toucher; crew; janitor | prefaulter; thread pool; reaper |
| stranger; look; neighbour | unauthenticated connection; poll; local node |
| `Session`; `crates/fabric` | `ClientEngine`; `crates/verbs` and `crates/transport` |
