# What has been tried against each open wait

Each row of [checks/known](../checks/known/README.md) that is about a wait is listed here, with the attempt that was made and its outcome. The rows about
snapshots that end and forks that pause are listed too. An *attempt* is a change that was built and measured. Some were made only in a model, or by hand
from outside, and say so. An argument alone is not counted as one.

| Known issue and row | Attempt | Outcome | Entry |
|---|---|---|---|
| A third crash | Maps with waiting shards, in the model only. | Two sides serve, unless majorities are added. No code was built. | [218](bugs/bug-218-third-crash.md) |
| A firewall among 128 nodes | Four times as many machines may be blamed. | No gain. | [Below](#a-firewall-among-128-nodes) |
| The last active machines lose power | The last witnesses ask etcd for every read. | Its story passes, but reads then need etcd. | [217](bugs/bug-217-two-crashes.md) |
| No room for a lost node's shards | Images are counted as packed. | The wait comes three times later. | [217](bugs/bug-217-two-crashes.md) |
| Both partners of a slow member, two rows | Writers join in the first cut. | No gain. | [217](bugs/bug-217-two-crashes.md) |
| Uneven shards and a restart of etcd | A pair that has every shard gives one up. | Kept. **None** for the case in the row, where no machine can take one. | [157](bugs/bug-157-restored-etcd-lets-two-sides-serve.md) |
| Three members of etcd | The last member is made an etcd of its own, from outside. | From the whole fault to 3.2 s, but a split then destroys etcd. Nothing was built in. | [Below](#three-members-of-etcd) |
| A sick leader of etcd | The lead is moved, or the leader is killed, from outside. | 14 s and 2.4 s. Nothing was built in. | [335](bugs/bug-335-sick-leader-of-etcd.md) |
| Far racks: two of two | A member that has relapsed displaces nobody early. | From 35 s to 5.2 s. | [357](bugs/bug-357-two-racks-take-turns.md) |
| Far racks: the sequencer's | A verdict outlasts its change of map. | From up to 25 s to up to 10 s. | [348](bugs/bug-348-far-rack-with-the-sequencer.md) |
| A wide update after a crash | **None.** | | [358](bugs/bug-358-wide-update-after-a-crash.md) |
| etcd after a power cut | Requests slow down after 3 s of silence. | Kept. The restore ends after 40 s, where it never did. | [305](bugs/bug-305-etcd-storm-after-a-power-cut.md) |
| Survivors in a chain | **None.** | | [354](bugs/bug-354-survivors-in-a-chain.md) |
| Slow machines: `stutter-three` | The excess load is kept out. | From 11 to 15 s to 7 to 15 s. | [219](bugs/bug-219-slow-machines.md) |
| Slow machines: `slow-three` | Seven fixes. | Kept. From 9 s to under 5 s, with nothing to spare. | [219](bugs/bug-219-slow-machines.md) |
| A distant writer, two rows | Longer patience for a new session, in three forms. | One is kept, and serves up to 1.4 s. | [322](bugs/bug-322-distant-writer.md) |
| Drops and a writer of many tables | Sessions with a scope. | Kept, and serves up to 14 tables. **None** for more. | [321](bugs/bug-321-drops-starve-a-long-update.md) |
| A hypervisor that takes half | A monitor counts more of its pauses, and less jitter. | No gain on a quota. | [219](bugs/bug-219-slow-machines.md), [below](#a-hypervisor-that-takes-half) |
| Failovers under load: 130 nodes | Cheaper handshakes, reports and waits. | Kept. From 91 s to 2 to 7 s. | [215](bugs/bug-215-failovers-of-large-clusters.md) |
| Failovers under load: 256 machines | A map that can wait comes 4 s after the last. | Three faults still cost 7.3 s. | [215](bugs/bug-215-failovers-of-large-clusters.md), [below](#256-weak-machines) |
| Two failovers in a row | An update that has lost a session tries no lock again. | From 10 failures of 200 to 7. | [Below](#two-failovers-in-a-row) |
| A wait after an overload, two rows | Admission by age, and the true number of writers. | The second is kept. No failure in 400 seeds, with nothing to spare. | [216](bugs/bug-216-overload-looks-like-failure.md) |
| Thousands of clients | One queue for the machine. | No gain. | [Below](#thousands-of-clients) |
| Two machines that take no new connections | A shut end of a link gives way first. | From 8 failures of 24 to 1. | [219](bugs/bug-219-half-broken-links.md) |
| Many forks in a row | Verdicts between the forks. | No gain, but the cause was found. | [297](bugs/bug-297-fork-counts-as-a-pause.md) |
| Later snapshots use up an earlier one | **None.** | For snapshots, no history of a fixed size can do better. For exports there is only an argument. | [78](bugs/bug-78-long-reads-use-up-a-snapshot.md), [221](bugs/bug-221-snapshots-end-too-soon.md) |
| A snapshot ends though no node is lost, two rows | Copies carry the last pins' versions. | Kept. **None** for earlier pins. | [221](bugs/bug-221-snapshots-end-too-soon.md), [332](bugs/bug-332-carried-versions-are-given-up.md) |

None of the attempts below was kept. Their real processes ran on one to three cores of a busy machine, so single times say little.

## A firewall among 128 nodes

`shut-machine-blocks-new-clients.py` fails for its stated reason. With eight machines shut, a new client's update took 3.8 s, and then timed out after 30 s on a
silent link to a shut machine. That machine's own `status` showed 128 nodes with every shard whole. But 128 nodes fill three cores, and its control was not run.

In the attempt, one machine for every eight nodes could be blamed, in place of one for every 32. The first update then timed out after 31 s because the map was
changing, and `status` got no answer. So the change of map did not end on those cores. Whether it would on more is not known.

## Three members of etcd

Two machines of five were killed, each with a member of etcd. After 1.5 s the third member was started again with `--force-new-cluster`, as a supervisor could do.
Reads and updates then waited for 3.2 s, and for the whole 14.5 s without that.

But no supervisor can tell that from a split. When the two machines were only cut off, the rest served after 8.2 s. Once the link was back, the other two members
found themselves removed, and ended. So a short split left one member of etcd, with no quorum's record of what the other two had decided. The nodes came
together again in that run, and no client was on the smaller side. The second consensus that [bug 73](bugs/bug-73-etcd-of-three.md) asks for has not been tried.

## A hypervisor that takes half

Bug 219's quota stops all machines together. So each of five nodes was now stopped and continued by itself, for half of the time, under a light load. Two were then
killed in turn. These are the longest waits of an update, with the code as it is.

| Mean length of a stop | No fault | The first crash | The second |
|---|--:|--:|--:|
| 20 ms | 0.4 s | 0.5 s | 0.6 s |
| 100 ms | 1.1 s | 1.1 s | 1.5 s |
| 250 ms | 3.5 s | 1.9 s | 2.8 s |

So the waits of over 5 s have still not been reproduced, and no change has been tried against them.

## 256 weak machines

`no_move_waits_for_5_s_when_256_weak_machines_at_full_load_have_three_faults` fails for its stated reason, after 15 minutes. A move has waited for 5.2 s at 7.5 s
into its timeline, which is after the third fault. The test ends at the first such wait.

## Two failovers in a row

Every update that was under way when its session ended went straight to the combiner, after a change of map too. That saves each its tries at the lock.
Under 200 seeds of `two-failovers-in-a-row.ron`, 10 failed without it and 7 with it, which may be chance. It would also send the whole load of a large cluster
through the combiner after each map.

## Thousands of clients

A client in a crowd needed one of its machine's places in order to join, and gave that up when its update had ended, or after 0.8 s. The places were seats in
the [shared back-off](shared-back-off.md). These are the longest waits in `the_sequencer_crashes`, with 2,000 clients on two cores.

| Places | Two runs |
|---|--:|
| No queue | 2.5 and 7.2 s |
| 512 | 2.9 and 7.7 s |
| 128 | 7.1 and 9.7 s |

A likely reason is that those who wait for a place still wake and ask for it, and that a place which is freed stays empty until one of them does.
