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
