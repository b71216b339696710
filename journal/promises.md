# The promises, and the evidence for each

**The problem.** Work on speed breaks promises quietly, and the people who wrote the code check what they thought of.
So the promises were listed again, and checked, by someone who had seen only the brief and the public documents. That check is
[the witness](../crates/witness/README.md), whose page has all 19 promises and how each is tested. A third person ran it on the last code.

## What it found

No wrong answer, and three waits that were too long. All had one cause: etcd's members were asked one after another,
with 1.5 s for each that was silent. The simulator has no such thing, and no earlier test had silenced the *first* members.

| | before | after [the fix](failover.md#nobody-waits-for-a-silent-member-of-etcd) |
| --- | --- | --- |
| two machines fall silent, with etcd's first two members | **5.19 s** | 1.85 to 1.96 s, same seed |
| a restarted worker connects during etcd's elections | **5.77 s** | no wait over 2.6 s, same seed |
| a new client while all of etcd is silent | **7.6 s** | 0.31 s |

It also found eight places where a document said more than had been shown, and those are corrected. The worst was the advice to run three
members of etcd, which do not outlive two machines.

## The runs

Commit 9ae1bd3, with the agent at `harsh`, and no violation in any. After it, the shipped code changed only by moving functions to another file.

| where | updates committed | reads | faults of the cluster, of workers | longest wait | planted faults caught |
| --- | --: | --: | --- | --: | --- |
| one machine as eight, the two seeds that had failed | 674,054 | 308,082 | 18, 66 | 2.61 s | |
| the same, a new seed | 2,293,254 | 983,834 | 52, 119 | 2.57 s | 20 of 20 |
| **ten separate machines** | 2,963,494 | 3,335,203 | 20, 95 | 2.80 s | 20 of 20 |

The ten had workers beside every node, and five members of etcd. They met full, one-way and partial cuts, pauses, kills, a power cut,
restarts with an old disk, the loss of etcd's leader with the sequencer, and two machines destroyed. One node was started again before its
old process had let go of its port, ended with that error, and so was away for the next fault.

## Each promise

| promise | evidence | commit |
| --- | --- | --- |
| 1. One committed state | Every word of 497 M records read on the ten machines equalled a replayed model. | 9ae1bd3 |
| No torn record | **20,000,743,424** records read under constant writes at `harsh`, each word checked: **91,686,486 tears caught, none let through**. Without R3 it lets 3,176 through in 2 s. | 36d6d6a, whose read path is the last |
| 2. Held on three machines | Nothing acknowledged was missing from any final audit, and nothing committed with two nodes left. The simulator counts the copies at each acknowledgement. | 9ae1bd3 |
| 3. Later reads see it | 403,747 acknowledgements were passed between workers on the ten machines, and each was seen. Only the simulator is shown to catch the lack of R7. | 9ae1bd3 |
| 4. A stopped writer, 2 s | Its update appeared within 0.75 s or never, and nobody waited behind it for over 1.13 s. | 9ae1bd3 |
| 5. A failover, 5 s | 2.8 s at most in the runs above. On 64 machines at full load with two destroyed, 3.7 s (d1110a4). Not with [several slow members at once](simulator.md#sweeps). | 9ae1bd3 |
| Conditions, refusals, timeouts, transactions, snapshots, errors | The same runs. | 9ae1bd3 |
| Checkpoint and restore, and replicas that agree | Each run on one machine ends with every node killed, two disks emptied, and a restore. | 9ae1bd3 |
| All five, in simulated time | 100,000 new seeds with no violation. | f705498 |
| All five, under random faults | [Two hours of `farline chaos`](chaos.md#two-more-hours), with no violation. | 36d6d6a, f705498 |

## What it does not show

The witness does not check the bindings, loading and export, draining, TLS or any speed; our own tests do. It accepts `SnapshotTooOld` at any
time, so it shows no snapshot's lifetime. It holds "a read waits for no writer" only to 2 s.

Its author changed its harness twice after runs that failed through the harness's own fault. A reviewer then stopped all nodes for 5.6 s
and killed a worker unannounced, and it reported both.
