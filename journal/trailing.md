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

## What it gave

**Sixteen machines of 4 cores**, with `moves` in a closed loop. Each fault lasted 12 s between calm spells, and only the well machines' workers count.
Each column is one run on its own draw of machines, so compare the ratios and not the rates. No answer was wrong in any.

| the rate, as a share of calm | aim | before (273be96) | first version (377bdc0) | ee6144b | last (3b77765) | its median move, against calm |
|---|--:|--:|--:|--:|--:|--:|
| one machine 20 ms late | 85% | 64% | 91% | 87% | 91% | 1.02 |
| one 60 ms late | 85% | 26% | 125% | 101% | 96% | 1.01 |
| one 400 ms late | 85% | 114%, by dropping it | 91% | 81% | 98% | 1.01 |
| one starved of CPU | 85% | 74% | 85% | 93% | 87%, and **84%** | 1.13, and 1.19 |
| one loses 2% of its packets | 85% | 98% | 102% | 101% | 98% | 1.03 |
| one pauses for 200 ms of each second | 85% | 72% | 129% | 76% | 95% | 1.03 |
| the sequencer 60 ms late | 85% | 22% | 99% | 106% | 94% | 1.08 |
| three 60 ms late | 70% | 17% | 36% | 117% | 96% | 1.01 |

The aim for the median was 1.25, and the first 3 s of each fault are left out. A share can pass 100% because the slow machine's own workers compete less, and because calm drifts:
at ee6144b it went from 0.96 to 1.71 million moves a second. In the last run it stayed between 1.20 and 1.53, and no healthy member was set aside in its 290 s.

**A starved machine is at the edge of the aim.** Five turns with the present rules gave 80% to 97%. It costs the others about a quarter while it is active, which is close to what passes for noise, so it
took from 1.4 to 11 s to find. It then looks prompt, is let back once, and has to be found again. We would next let each node report how long its threads wait for a core, which shows starvation without a trial.

**One machine, eight nodes**, with `scripts/slow-machines`.

| case | rate before | rate after, in three runs | longest stall before, ms | after, ms |
|---|--:|--:|--:|--:|
| one runs for 10 ms in every 60 | 9% | 86%, 90%, 93% | 315 | 330, 276, 268 |
| the sequencer does | 10% | 82%, 89%, 80% | 362 | 304, 362, 293 |
| one keeps pausing | 71% | 86%, 91%, 85% | 246 | 269, 264, 243 |
| one is frozen for 3 s | | | 1,788 | 332, 342, 323 |
| the sequencer is | | | 1,768 | 350, 339, 344 |
| one is killed | | | 557 | 338, 320, 343 |
| the sequencer is | | | 554 | 363, 368, 345 |

The first of the three runs was at e4bf726, and the others with planning ahead, all before the last changes to the failure detector. A frozen node was active again 0.7 to 1.2 s after it woke,
and nothing was copied. One more run, at ee6144b, had stalls of 173 to 350 ms and a frozen node back after 0.6 s. Its rates were 101 to 128% of calm, which says little,
since calm itself drifted by up to a factor of two.

Three runs of the last code, on 24 cores, gave 99 to 116% with one node starved, 102 to 111% with the sequencer starved, and 96 to 117% with one pausing. Calm itself varied by a fifth within a run.
A frozen or killed member stalled the others for 292 to 324 ms, and the sequencer for 300 to 343 ms. A frozen node was active again after 0.6 to 0.9 s, with nothing copied.

**Exports and checkpoints through a fault**, at aa45147. Eight nodes and their workers shared eight cores, where `moves` in a closed loop made about 0.9 million moves a second on 30 million records.
`farline export` (to `.npy`, 2.9 GB) and `farline checkpoint` (8.7 GiB) began together, and the fault came 1 s later. Each row is one run, on a new cluster.

| case | export, s | checkpoint, s | its copies | longest stall, ms | active again after, s |
|---|--:|--:|--:|--:|--:|
| no fault | 11.7 | 4.5 | 3 | 321 | |
| one is frozen for 3 s | 10.8 | 5.9 | 3 | 434 | 0.7 |
| the sequencer is | 10.6 | 5.9 | 3 | 475 | 0.9 |
| one is killed | 10.2 | 3.8 | 2 | 454 | |
| the sequencer is | 10.2 | 4.2 | 2 | 438 | |

Another cluster, with 20 million records, went through 14 freezes and then 3 kills, each with an export and a checkpoint of its own. The fault came at moments from 3.4 s before those began to 2.5 s after,
and struck the sequencer about half the time. The stalls were 280 to 380 ms for a freeze and 345 to 453 ms for a kill, and a frozen node was back within 0.7 s.

Every export and every checkpoint succeeded, and no freeze had anything copied. In every export, each community's total and count agreed with its members' labels, which a mix of two states would break. So they did in the six checkpoints that we restored.
A frozen node often misses the checkpoint, as 10 of those 14 did. Its shards then have two copies, and the command says so.

The stalls in the table are near the limit of 0.5 s partly because a cluster's first export stalls it for about 0.2 s every second, with no fault at all. The second export's longest stall was 91 ms.
The likely cause is that all eight nodes back their pinned rings with memory at the same moments, but we did not confirm that. `crates/cli/tests/checkpoints/trailing.rs` has the same four faults as tests, on a small table.

**Calm.** Storing a cut on the witnesses before anybody applies it costs a round trip. Timed alternately on an idle machine, in millions of moves a second:

| commit | runs | median |
|---|---|--:|
| before (6db93a7) | 3.45, 3.62, 3.46, 3.48, 3.47 | 3.47 |
| the first version (ea41c2e) | 3.27, 3.33, 3.38, 3.32, 3.29 | 3.32, or 4.3% less |
| before (5e6e7ad), while the host grew quieter | 2.87, 3.07, 3.29, 3.35, 3.38, 3.40 | 3.32 |
| with [planning ahead](planning-ahead.md) (6e82f5f) | 2.84, 3.04, 3.14, 3.17, 3.28, 3.43 | 3.16, or 5.0% less |
| before (5e6e7ad), on a host that took cores away | 2.37, 2.61, 2.88, 3.08, 3.13, 3.21 | 2.98 |
| the last code (3b77765) | 2.36, 2.56, 2.61, 2.61, 2.73, 2.89 | 2.61, or **12% less** |
| before (5e6e7ad), on a quiet host | ten runs, from 2.76 to 3.35 | 3.04 |
| the last code (3b77765) | ten runs, from 2.79 to 3.32 | 2.96, or 2.7% less |

Pair by pair, the second comparison lost 2.3% on average and 5.4% at worst. In the third, the new code's runs lost more time to the host, and runs that lost alike differ by about 7%.
So the cost is within the 5% that was allowed on a quiet host, and above it on a busy one. A lone move takes 0.86 ms where it took 0.68.

**Size.** Detection and reconfiguration have 17 timers where they had 46, and there is one way of bringing a copy up to date. The code did not shrink:
the node's and the map's part of the protocol had 7,386 lines, and has 7,637. The log, replay and spares took the place of images, undoing, relics and the rescue.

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
- **A scan could begin on a replica that was still catching up.** Its node takes no cut from the sequencer, but applies an epoch's last cut when the next map opens. A scan now waits until a cut has closed in its epoch.
- **A node that had been emptied for a forced restore opened the old cluster's first map again**, when a node that was not yet emptied told it of that, and served it with no tables.
  It showed in 5 of 44 runs of a test in which nodes were paused at random. A node now refuses every map up to the epoch at which the store was cleared.
- **Frequent changes of map would fill etcd**, which keeps every revision. It must now be run with
  `--auto-compaction-retention`, as [docs/operations/by-hand.md](../docs/operations/by-hand.md) says.

### Three late machines

We expected three late machines of 16 to be the same as one, three times. The first run gave 36% of the calm rate. Two of
the 256 shards had all their replicas on those three machines, so the last could not step aside. That is no rare
accident: any three machines of 16 share a shard in 37% of clusters.

Replacing the whole member would have copied 48 shards to free two. Instead, a shard whose only serving replica is late
gets a fourth replica on a prompt member. When that has caught up, the late member steps aside, and the extra replica
goes when three serve again.

### Exports ended once every replica had trailed

At first replay saved no older versions, since nobody reads a follower, and a read at a pinned snapshot went to a replica that had served ever since. We took it to be rare
that none was left. But healthy members step aside several times a minute on shared machines, so an export of some minutes would have failed as a rule. With four
members that trailed in turn, the snapshot ended at the third. Checkpoints and `verify` were not affected, since their scans are handed the old versions directly.

Replay has to know which versions a pin needs, and a member that trails sees no events.

| Option | Verdict |
|---|---|
| Go by the pins that the member knew when it began to trail. | It would not serve those pinned meanwhile, and each replica would need a list of the stretches that it lacks. |
| Send the latest pins with each response. | An earlier pin may lie inside the stretch, so every version up to the latest would have to be saved. That fills the ring, and gives a hot record a long chain. |
| Have each entry of the log name its table's latest pin. | Chosen. It costs 4 bytes an entry, and replay saves exactly what the applier does. |

Replay now runs on the applier's lanes, because each lane owns a part of the ring. That also closed a race that we found by reading: two responses for one shard could be replayed on two threads at once.
The ring is no longer filled in the order of the cuts, so a segment notes its highest cut instead of its last.

In 6,860 new seeds the simulator made 6,370 reads of a pinned snapshot on a replica that had come back since, with no violation. With the saving taken out, 65 of 400 trailing seeds gave a wrong answer, so it does see such a fault.
On six real nodes under 200,000 moves a second, an export of 15 million records took 15 s while the nodes were frozen in turn for 400 ms, ten times in all. Each of its 150,000 communities agreed with its members' labels.

## On 64 machines

One run of 3b77765 on 64 virtual machines of 8 cores, with 2,000 M records, 512 workers, and 1,024 operations in flight for each. The median machine lost half a core to its host, 16 lost more than one, and the worst 2.8.
No answer was wrong, and the audit of every record was clean.

| | measured | the customer needs |
|---|--:|--:|
| moves a second, in the 56 s before the fault | 2.77 M (2.25 M before members trailed, on other machines) | 6 M |
| move p50 / p99, over all 120 s | 120 / 675 ms | p99 200 ms |
| read p50 / p99 | 36 / 135 ms | p99 100 ms |
| the sequencer's machine and another destroyed: the longest wait | 1.65 s (2.7 to 3.7 before) | |
| three copies again after | 28 s | |

The median machine had 4.7 cores idle, so it is the trips that bind, and not the work. Setting members aside does not cure that, because many machines are a little slow and none stands out for long.

**At this size healthy members still step aside too often.** That happened five times in those 56 s. Each time, with the return, cost up to a second of work and brought waits of 1 to 2 s, since every writer joins again and repeats what it had under way.
The longest wait of the run, 2.2 s, came of that and not of the two machines. The map also changed 90 times while the table was being loaded, which took 200 s where earlier runs took 83 to 127. We have not found out whether the one caused the other.
The next thing to try is a change of map that keeps the writers' sessions.

## What is left

- The budget allows 1 s for a replica to replay its log when both its partners crash. Nothing enforces that but the
  log's size of 1 GiB. With real processes it took 1.0 to 1.2 s from the crash to the next commit.
- If only members that trail survive, which takes three crashes, `salvage` cannot run.
- A copy brings no older versions, so a pinned snapshot cannot be read where every serving replica of a shard has been copied since. The read fails at once, even if a replica that has the versions is about to come back.
- With three of five machines 600 ms late the cluster keeps all five, but moves waited for up to 10.7 s. That is outside the envelope.
- About one overloaded run of the simulator in 70 is [still working off its backlog](overload.md#after-an-overload-has-ended) 5 s after the overload.
- A new replica still copies its base from one member at a time, and waits 3 s for one that it cannot reach. The log is [no longer fetched so](failure-detector.md#asking-for-the-log).
