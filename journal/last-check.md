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
