# The last check of the promises

The core is that of be7a6580. Other work kept the machine's load between 100 and 250, and some of it strayed onto the checks' cores.

| Check | Commit | Result |
|---|---|---|
| `examined-held-faults`, five times | be7a6580 | All held. The longest wait was 1.9 s. |
| `examined-hundred-and-thirty`, five times on eight cores | 3111e26a | All held. The longest wait was 3.0 s. |
| `examined-storm`, five times | be7a6580 | The examiner found nothing in any. Four held, and the audit's own fault below broke one. |
| The walk, seeds 1 to 110 | c5e1bc49 | None was broken, and nine stalled. |
| The walk, seeds 111 to 200 | e49388cb | None was broken, and nine stalled. |
| A tester's (a model's) eight recorded loads, with 145,000 updates and 210 faults | e49388cb | Nothing was lost or wrong. It found bugs 359 to 362. |

**The stalls of the walk** were all on three machines, of which one rebooted while etcd was emptied or restored. The manual asks for
`farline repair --confirm-ended` there, which the walk's operator never gives.

**The audit knew processes by their ids.** The kernel used one again within a run, so the audit took a running node for one that it had killed,
and started a second on its folder. That was rightly refused. It now keeps the processes themselves.

**Of the 42 standard scenarios, 39 held** at e49388cb. `slow-for-long-kill-two` (5.2 s) and `overload-ends` (9.9 s) are known issues. In `slow-kill-two`, two
restarted nodes got no shards while a member trailed. Every shard had three complete replicas and no wait was over 3.4 s, but the scenario waits
until each node holds some. It has not been changed.

**The script of bug 165 failed once** in five runs at e31346be, while six others and a build shared its cores. After the loss of two machines, an
update failed at its timeout. That run kept no logs, and the cause is not known.

**Fixes by a guess failed again.** Testers broke the new rules for [repeated stages](bugs/bug-296-loop-loses-rounds.md), for
[an index of vertices](bugs/bug-285-melted-matrix.md) and for [jobs that are put back](bugs/bug-336-job-that-is-put-back-passes.md) within minutes. The first was
taken out, and the others were narrowed. No tester has run the last form of any of the three.

## The long checks on the new core

These ran on four cores, most of them beside one or two others. Nothing was lost, and no answer was wrong.

| Check | Commit | Result |
|---|---|---|
| The audit's 42 standard scenarios | adaacbe0 | 38 held. |
| `job`, and the examiner's `writers`, `stop`, `random` and `round-nine` | adaacbe0 | All but `random` held. |
| The three of `restore`, and the examiner's `stop` and `round-ahead-eight` | 8c4370ec | All but the last held. |
| The rows D46, D47, D97, D99 and D103 | 8c4370ec | All held but D99 and D104, whose rig still counted on one checkpoint being kept. With `--keep 1` they hold. |
| The walk with the log, seeds 31 and 47 to 53 | adaacbe0 | Seed 31 [stalled](bugs/bug-305-etcd-storm-after-a-power-cut.md#in-the-walk), and the others held. |
| The walk, seeds 1 to 5 without the log, and 54 and 55 with it | 8c4370ec | All held. |
| The newcomer's disasters | 8c4370ec | They passed. Its other two stories were not run to the end. |
| The models in `model`, `redo`, `guarded` and `lagging` | 7e03cc72 | All 154 cases passed. `going-round` was cut short, and `trailing` was not run. |
| 17 of the known issues that show mostly | 7e03cc72, 8c4370ec | Twelve showed. |

**Four scenarios broke only a time bound on shared cores.** Each then ran once by itself at 8c4370ec, as the audit's manual asks, and held.

| Scenario | Longest wait on shared cores, s | By itself, s |
|---|--:|--:|
| `overload-ends` | 27.3 | 2.8 |
| `examined-round-ahead-eight` | 19.8 | 2.1 |
| `random-any` | 6.0 | 1.4 |
| `examined-random` | 5.7 | 1.9 |

`slow-for-long-kill-two` waited 13.5 s, which is a known issue. `slow-kill-two` failed as above: no replica is moved while its shard has one that trails.

**The five known issues that did not show** had one run each, so they stay listed. They are the firewall among 128 nodes, the member of etcd on a full disk, the far rack with the sequencer, and the two of an overload.

`a_restarted_member_ends_the_doubt_only_with_the_very_note_that_it_wrote_last` had failed once, and left no log. It passed 34 of 34 runs on full cores, so its cause is still not known.
