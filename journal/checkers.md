# Three checkers in place of four

**The problem.** Four things judged recorded histories: the simulator, `farline chaos`, the witness, and `cli/tests/outside`. The last two were
both written from the documents, and each had its own cluster, workers, recorder and checker. The outside check could go once each of its scenes lived on,
as strict, in another, and somebody else had checked that. It can be read at `e19ba92`.

**The options.**

- *Point to scenes that exist.* The witness already killed two nodes and cut off the sequencer. But it drew one pair where the outside check tried all ten, started
  the 5 s again at each fault, and needed namespaces for a cut. That would have been weaker.
- *Chaos.* It has proxies, but draws its faults at random, and its checker is the simulator's. These scenes would have lost their independent judge.
- *[Drills](../checks/witness/README.md#drills) of the witness*, behind chaos's proxies. This was chosen.

## Where each part went

The tests keep their names, in `checks/witness/tests/short.rs`. The drills have the same sequences of faults, the same random delays, and the same disorder,
memory and history.

| in the outside check | new home | the reviewer's verdict |
| --- | --- | --- |
| `writers_stop_holding_locks`: four steps, three fates, a rival each, late writes rejected, a worker killed and one paused, 2 s | `stop-writers`, `src/stops.rs`, `src/check/stops.rs` | Was weaker. A reader's wait, the sleeper's own wait and reads after its answer are now judged too. |
| `any_two_nodes_crash`: ten pairs, and a worker | `every-pair` | The same faults. The worker that dies is again a patient one behind a relay. |
| `nodes_fail_during_recovery`: six episodes | `in-recovery` | The same faults. |
| `nodes_are_cut_off_with_clients`: three cuts, with no privilege | `cut-with-clients` | The same faults. |
| `the_network_flips_bits`: 200 flips, and both messages in the logs | `flip-bits` | The same faults and checks. |
| Commits, refusals, failures and unknown outcomes must all come up | `require_every_answer` | As strict. |
| One state, fresh reads, nothing lost, nothing else, conditions, one order | `src/check/replay.rs`, `src/check/order.rs` | Was weaker. A killed worker's last updates were not recorded, and so any number could appear. They are now recorded before they leave. |
| A wait counts as a whole, through failures and further faults | `src/check/limits.rs` | Was weaker. An open read of a killed worker now counts, and a process is no longer excused for standing still alone. |
| Direct and shared clients, patient ones and ones with deadlines from 0 to 600 ms | `--direct-machines 2`, `FARLINE_ROUTE=shared`, `--hasty` | As strict. |
| The prober of record 0 | the eager beacon in `src/beacons.rs` | As strict. |
| One client takes a snapshot and another reads at it | the second client of the worker that runs transactions | Was weaker. Only a read at a snapshot may now end as `SnapshotTooOld`. |
| The ballast: 100,000 records, exact at the end, and no transfer may fail | 131,072 cells, which the audit reads. A patient worker's update may not fail. | Was weaker. The ballast is back as it was, in `src/ballast.rs`. |
| Replicas agree, and no client fails or meets an undocumented error | the audit, the crews, `unexpected` | Was weaker. Each drill calls `verify` once, and it must succeed. A read may no longer end as `Paused`. |
| Planted: a torn record, a set from two states, a stale read, a snapshot that moves | `flip_a_bit`, `mix_two_states`, `repeat_an_old_read`, `join_two_snapshots` | As strict. |
| Planted: an update that is lost, happens twice, or happens after it failed | `acknowledge_one_more`, `count_one_more`, `deny_a_commit` | As strict. |
| Planted: an ignored condition, an early refusal, readers that disagree | `lower_a_bound`, `raise_a_bound`, `fork` | As strict. |
| Planted: a long wait, a run of quick failures, locks held too long, a late update | `stall`, `DRILL_PLANTS` | Was weaker. A run of quick failures is now planted too. |

The middle column is the move as it was first made, at `6d65ae0`. The reviewer had written neither check.

## What the review changed

- **The load.** The drills first had no ballast, and so made several times fewer updates. With it, `every-pair` committed 480,000 transfers
  beside the workers' 135,000 updates.
- **Machine stalls.** The outside check excused everybody when the test's process stood still for 100 ms. The drills excused a worker whenever
  its own process stood still for 200 ms, even if nothing else did. Now only the time counts in which both stood still, which is as strict as either.
- **`Paused`.** Neither check had asked whether a client that got this error had been paused. The witness now requires over a second, on end and while
  the update was in hand, in which the process stood still or did not poll. Two drills gave 53 such errors, and all were justified. Chaos still accepts the error unchecked.
- Eleven more faults are planted, four of them for `Paused`.

## What still differs

- Conditions meet on four gates in each of 32 books, and not on 64 records.
- A worker adds up a run of failed reads itself, and records one wait. The checker adds up only failed updates.
- Each drill also ends with a checkpoint, a power cut and a restore. The audits around those still try `verify` up to four times.

Before the review, side by side on a busy machine, the five old tests took 56 s and the five drills 57 s. Each drill also passed on two cores.

## What the move found

Without R7, `cut-with-clients` reported 120 stale reads in one run. Without R1, one run of `stop-writers` passed.

The restore at the end failed in three of the first eight runs: "the cluster is not serving, but could still recover". It had been started together with the nodes.
The first guess was that a node began to listen between a failed probe and the knock at its port, and so passed for the old one. The knock now comes first,
but the restore failed again. It also sent all its probes through the relay of one member, and now uses links of its own. It has not failed since.
Behind a proxy a dead node still looks like a silent one, so there the witness waits for the nodes to listen.

## The tests that changed when members came to trail

The new failover changed, replaced or removed about a hundred tests. Somebody who had written none of it compared them with their former selves at `5e6e7ad`,
and read the two changes to the witness before that, `709e310` and `5e6e7ad`. Those two only make it stricter. The tests on real processes keep their seeds, their loads and
the limits of 2 s and 5 s. Most removed tests were about mechanisms that are gone. Of those, the ones about the former failure detector, relics and rescue were judged by their names and their successors.

**Four tests had become weaker, and were mended.**

- The simulator excused a stall of over 5 s outside the envelope in all but the ordinary fixed seeds and the kept scripts. The fixed large, sluggish, racing, stalling and dropping seeds must keep the 5 s there again.
- Its count of stalls over 3 s left out the time outside the envelope, which loosened the test that a stalled link is seldom waited out. That time counts again.
- The count of lost records was compared with their list in one case, where it had been 208. The 208 are back.
- No story had 64 members any more. One now requires that such a cluster gets over two silent members within 2.5 s.

The test that kills the sequencer's successor "as the rebuild begins" now also waits until the first counts as lost.

**These are still weaker than they were.**

- Seed 2,100,000,032 kept the 5 s before, and now has an operation wait 5.85 s. Of its three machines one is slow and another is partly cut off, which is outside the envelope.
  So the limping seeds, like all newly drawn ones, are held to the 5 s only inside it.
- No story shows any more that, in a large cluster, the last member proposes in time when those before it cannot, or that one which hears from nobody keeps reading the configuration store.

The check also found that the rule for the time after an overload had been loosened. That [was undone](overload.md#after-an-overload-has-ended).

The test of a crowd of clients failed once, because the sequencer missed one of three stopped members first, sealed itself, and so queued no commands. It now misses all three at once.
An independent check agreed, and noted that a sealed sequencer under a crowd has no test.

**These follow from the design.** The short run of chaos shows that a cut was felt by a stall of over 200 ms and a member's return, where it asked for 1,000 ms: the longest stall of its seed is now about 590 ms.
The tests of salvage wait until the dead members count as lost, since no copy begins before, and they still require that the rebuild was caught midway.
A table cannot be dropped on two machines. A checkpoint outlasts the loss of one node, so the test of a failed checkpoint now kills three.

## A serving replica that still needs the log

The simulator used to require service from any connected group with a serving replica of each shard. But a map lists a replica as serving before it has replayed its log. In the script `7005560219.ron`,
two nodes crash, and the link between such a replica and the last holder of its log is cut. No connected group then has both the records and the log, and that is a third fault. Only a design
that passed the log on through a third node could serve. So `12d6c2b` excused the wait, and somebody who had not written that checked it.

**The old rule was wrong, but the new one was too loose.** It took a replica for behind until an update had been acknowledged under a later map. A map of two machines acknowledges none, and nor does a cluster that hangs, so the excuse
could last long after the replica had caught up. Now it also ends for each node as soon as that lets readers in, which the simulator sees in the node's memory. That can only end an excuse, so a node still cannot excuse itself.

| where the outlook differs from the old rule's | runs | in all | most in one run |
| --- | --: | --: | --: |
| 2,000 seeds from 5,019,050,000, as first changed | 150 | 321 s | 17.7 s |
| the same, now | 15 | 1.05 s | 0.2 s |
| 2,000 seeds from 7,019,050,000, as first changed | 50 | 49 s | 6.5 s |
| the same, now | 3 | 0.15 s | 0.05 s |

All 4,000 pass the present rule, so the looser one had hidden nothing in them. Three faults were planted: no follower asks a spare for the log, a replica that has been made to serve does not,
and such a replica asks only the present holders. Of 120 seeds, 26, 9 and 3 failed, and as many under each of the three rules.

## One rig for Python

Four Python rigs each made network namespaces in their own way: the audit's, that of `ferry-beside-workers.py`, `hosts_lab.py` and `start_lab.py`, which the walk uses too.
All now take their hosts, their switch and their packet filters from `checks/lab/namespaces.py`. The judges, the loads and the limits are as they were.

| Option | What became of it |
|---|---|
| One kind of host, which a process holds | Not tried. `ip netns exec` hides the control groups, by which a node sizes itself, so the audit's nodes would have changed. There are two kinds. |
| The Rust rig, `checks/lab/src/hosts.rs`, for all | Not tried. It routes packets of 9,000 bytes, where the others bridge those of 1,500. Either change would alter fault tests. So the witness and the newcomer keep it. |
| One class for a cluster too | Not tried. Each starts its nodes with options of its own, and those are part of its tests' workload. |

Two things differ. A rule for `nft` that fails now fails the rig, where a shell's `wait` had hidden that. And `ferry-beside-workers.py` has mounts and processes of its own.
`checks/known/etcd_lab.py` is deleted, with 477 lines, since its last script had gone.
