# What `farline down` keeps

**The problem.** Since nodes keep redo logs, those are by default the only saved copy of a local cluster. `down` deleted them, and `up` advised `down` ([bug 416](bugs/bug-416-advice-of-up-deletes-synced-logs.md)).
But scripts end with a plain `down`, in any state of the cluster, and count on the next `up` being empty.

| Option | Why, or why not |
| --- | --- |
| Refuse while there are tables. | It breaks every script that ends with `down`. |
| Take a checkpoint first. | It takes time and room, and cannot be done in just the cases of the bug: the cluster waits, or its nodes have died. |
| Leave the logs where they are. | The next `up` would come back from them. |
| Move them into one folder, which `up --redo` could name. | It needs no new option. But a log's folder may be a disk of its own, so it would have to copy, and could fail for room. |
| **Move each into `kept-NAME` within its own folder.** | It only renames. It needs `up --kept-logs NAME` to undo it. |

Only the last was built, and nothing was measured.

**What is not kept.** Logs go if they are of a cluster that serves with no tables, or of one whose stop has saved a checkpoint, or if they end with no tables.
The cluster is asked first, since a drop reaches the log only 100 ms later, and `down` kills the nodes. A log of over 256 MiB is kept without being read.
If one log is kept, all are, since a recovery needs most of the disks.

**What it costs.** Each `down` of a cluster with tables leaves one more set, as checkpoints do, until `--discard-checkpoints`. Keeping only the newest would destroy an earlier cluster's only copy.
`down` must write a small file, so on a disk that is quite full it fails after ending the nodes. One that is cut short is finished by the next, and `up` refuses meanwhile.
