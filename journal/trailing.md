# Members that trail

A late member now steps aside, keeps its memory, follows a log, and comes back. This entry tells why, what was built
differently from the plan, and what went wrong on the way. [failure-detector.md](failure-detector.md) tells how a
member is found to be late, and [docs/design.md](../docs/design.md) has the rules, C1 to C7.

## The problem

Every read, batch and cut needed every member, so the slowest machine set the pace. On 64 ordinary machines the store
made 4.2 million moves a second of the 6 that the customer needs, with 2 to 6 cores idle on each. On 16 machines, one
that was 60 ms late left the others 26% of their rate, and was never dropped. On one machine, a node that ran for 10 ms
in every 60 left them 9 to 12%.

The only remedy was to drop the member, which cost one rebuild then and another when it came back. Because that was so
dear, the decision had to be sure, and it had grown to 46 timers. [slow-members.md](slow-members.md),
[overwork.md](overwork.md), [stalled-links.md](stalled-links.md) and [inheritance.md](inheritance.md) each added a
threshold for a rarer stall than the last. They had one cause: a wrong verdict cost too much.

## The options

They were emulated on the old code, with 16 nodes of which one was 60 ms late.

| | rate | move p50 / p99, ms |
|---|--:|--:|
| nobody late | 100% | 51 / 84 |
| the old code | 18% | 281 / 505 |
| reads go round the late member; or cuts do | 22%; 24% | |
| everything but locks goes round it | 44% | 126 / 315 |
| every operation goes round it, and skipping costs nothing | 90%, and 70% at 400 ms | 52 / 230 |
| the member steps aside | 96%, also at 400 ms | 51 / 225 |

Going round a member needs a log and spares too, and puts more on the path of every read and commit. It would do better
only with hiccups too short to step aside for. So we built the in-sync set of Kafka and PacificA, with a spare for each
replica that trails, so that an update is still on three machines. [model/trailing](../model/trailing) checks its rules.

## Where the code differs from the plan

| The plan | What was built | Why |
|---|---|---|
| A replica that replays keeps the log too. | Only holders keep it. | A stretch is dropped only when three complete replicas have applied it, so the holders' copies are enough. |
| A new replica replays while it copies, passing over slots that it lacks. | It copies first, and then replays from the cut at which it began. | Replay skips a slot whose stamp is already as new, so C6 needs no tracking of which slots have come. The log is kept for longer. |
| A member comes back as a backup first. | It may be a primary at once. | The cuts already put it to work, and this saves a change of map. |
| Every replica keeps all older versions. | Every replica keeps those of pinned snapshots. The recent ones stay on primaries. | An ordinary read can simply begin again under the new map. |
| A proposal has timeouts. | It has none. It keeps asking who should be active, and is done when those have answered. | A member that fails meanwhile is simply left to trail. |
| A shard keeps its three replicas while they are late. | If all three are late, it gets a fourth. | See "Three late machines" below. |

A map of two machines makes no cuts, since a cut could be lost. Reads, snapshots and checkpoints work in it, but
dropping a table now needs three machines, as creating one does.

FIGURES

## What went wrong

- **We dropped the log too early during a rebuild.** It looked safe to drop what the serving replicas and the copier had
  applied. The simulator's seed 265 then crashed two nodes and left a replica with no way forward. C5 is now taken
  strictly: three *complete* replicas must have applied a stretch.
- **A salvage could lose shards that were still there.** Once an operator had given members up, the choice of the next
  members no longer asked whether leaving a slow one out would strand a shard. A review found it by reading, and a test
  on real processes lost 249,856 records the same way. A salvage now takes everybody who is left.
- **A sealed member's report went stale.** The proposal trusted what a member had said when it was sealed, while other
  members went on dropping their log (seed 5000000367). It now goes by the newest report made under the seal.
- **A late member with no replica yet was let go**, and came back as a newcomer with a clean record, for ever. It now
  stays a member, and so do its relapses.
- **A copy whose log had been dropped kept its member from ever returning.** It now counts as a partial copy.
- **Each change of map drew new spares**, so a member that had missed several maps had to search the cluster for each
  stretch of log. The former spare is now preferred.
- **A scan visited a record twice** if its shard was copied again meanwhile, which would have put duplicates in a checkpoint.
- **Frequent changes of map would fill etcd**, which keeps every revision. It must now be run with
  `--auto-compaction-retention`, as [docs/operations.md](../docs/operations.md) says.

### Three late machines

We expected three late machines of 16 to be the same as one, three times. The first run gave 36% of the calm rate. Two of
the 256 shards had all their replicas on those three machines, so the last could not step aside. That is no rare
accident: any three machines of 16 share a shard in 37% of clusters.

Replacing the whole member would have copied 48 shards to free two. Instead, a shard whose only serving replica is late
gets a fourth replica on a prompt member. When that has caught up, the late member steps aside, and the extra replica
goes when three serve again.

## What is left

- The budget allows 1 s for a replica to replay its log when both its partners crash. Nothing enforces that but the
  log's size of 1 GiB. With real processes it took 1.0 to 1.2 s from the crash to the next commit.
- If only members that trail survive, which takes three crashes, `salvage` cannot run.
- A pinned snapshot ends once every replica of some shard has trailed since it was taken.
- With three of five machines 600 ms late the cluster keeps all five, but moves waited for up to 10.7 s. That is outside the envelope.
- One fix has no test of its own: a scan must not start on a replica that is still catching up at an epoch's first cut.
