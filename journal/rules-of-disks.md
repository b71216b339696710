# The rules of founding, stopping and coming back

## The problem

Testers of acc21263 showed about twenty ways to lose what `sync` had confirmed (bugs 411 to 431). Most took no fault but a slow, late or unmounted disk.
Each earlier bug of this kind had got an exception of its own, and the exceptions had begun to cause bugs. Two mistakes lay behind nearly all of them.

- **Absence passed for proof.** An unread label, a blank disk and `durable: None` were each taken to mean that there was nothing to lose.
- **"Later" passed for "contains".** So any newer cluster could delete an older log.

## What was chosen

| Rule | Its one place | What it replaced |
|---|---|---|
| P18: a disk gives its records up only for a cluster that contains them, or at an operator's word. | `Label::admits`, and `Configuration::releases` for the store | `is_foreign_to`, `begins_without` |
| P20: the store names the one cluster whose logs count. | `Configuration::named_cluster` | `has_unused_logs`, `has_strange_logs` |
| P19: a log that has been replaced says so itself. | The label's two marks | `may_keep_logs`, `may_have_a_state`, `unused_log` |
| P9: only a fresh write proves that records are safe. | `Receipts::lead` | Three commands' tests of `durable` |
| P21: a cluster that has come back takes changes only once they are safe. | `Metadata::is_mending` | Nothing: it took them at once. |
| P10, P12: one verdict says what happens, and every command repeats it. | `Findings::verdict` | The guesses of `status`, `up` and `restore` |
| P22: an empty cluster takes a permit, which works once. | `Configuration::may_found` | `is_brand_new` |

No stored format changed. Every new field is optional, and the logs and stops of acc21263 and 3f631199 came back in a tester's five upgrades.

## Rules that failed on paper

| Candidate | What breaks it |
|---|---|
| Delete a log once a later state is durable. | An empty cluster is durable within a second. |
| Rename doubtful logs aside. | It needs room for two logs, and a new command. |
| Read the label before joining. | One hung disk stops updates (seed 31000400120). |
| Go back only to a covered cut. | With one stuck disk, that undoes what two others have. |
| Ignore marked logs. | A replaced machine's older log passes for the last. |
| Let chains go on across histories, so that changes need not wait. | It needs a new format. |

## Where the build left the first design

- A cluster that is given up has a *released cut*, and not a flag. A flag could not say that a recovery had kept an ancestor only as far as R.
- `is_without_logs` and the advice for clusters without logs stay. They now need a proof: the map says that no member kept a log, or every member's disk has been found.
- An order must name every absent member only where there is no majority. With one, the names prove nothing more.
- A node whose label is unread joins if it is needed, or after 5 s, and its disk stays untouched. Keeping it out let one hung disk stop updates.
- The note of the last log is written only once a `--data` has had two places for one. Otherwise every temporary cluster left a file behind.
- Keeping the old logs until a restore is durable was not built. [Its checkpoint is copied instead](copying-checkpoints.md).
- An earlier build's map is read as a stop into the logs. Otherwise an upgrade during a power cut needed etcd to be emptied by hand. Only a recovery writes over that map, since its nodes may still run.

## Wrong guesses

- A store with no map, beside disks whose stakes it had all released, was taken for vacant. But just after a recovery the disks still name the ancestor's cut, and they are the only copy.
- The permit was written once. A solitary member of etcd that is founded anew lost it, and `farline start` then waited for ever.
- The wait of P21 was thought to end by a durable cut or a bad disk. A copy with no room gives neither ([bug 497](bugs/bug-497-mending-never-ends-without-room.md)).
- A mark of "passed over" was ignored whenever the store named the cluster, since a start with the wrong options leaves one too. That offered a minority's old logs as safe ([bug 500](bugs/bug-500-advice-takes-passed-over-logs.md)).
- A disk that was away was thought to matter only if it kept an order from going through. It may also have the cut that a forced order loses (bug 494).

A tester who read the change found six bugs in it within half an hour (496 to 501). [testing-the-rules-of-disks.md](testing-the-rules-of-disks.md) has the walks and the simulator.

## What it costs

- An operator has to act in more cases: for a missing or failed disk at a start, for a stranger's log, and for an old secret with a new etcd.
- Changes wait at each start until every record is on three disks again. That grows with the tables, and is likely to be about a minute at 2 billion records on 64 machines, which has not been measured.
- An idle `sync` takes a receipt, like any other.

[what-the-fixes-cost.md](what-the-fixes-cost.md) has the figures.
