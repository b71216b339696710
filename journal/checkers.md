# Three checkers in place of four

**The problem.** Four things judged recorded histories: the simulator, `farline chaos`, the witness, and `cli/tests/outside`. The last two were
both written from the documents, and each had its own cluster, workers, recorder and checker. The outside check may go once each of its scenes lives on,
as strict, in another, and somebody else has checked that. It can be read at `e19ba92`.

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
| `writers_stop_holding_locks`: four steps, three fates, a rival each, late writes rejected, a worker killed and one paused, 2 s | `stop-writers`, `src/stops.rs`, `src/check/stops.rs` | awaited |
| `any_two_nodes_crash`: ten pairs, and a worker | `every-pair` | awaited |
| `nodes_fail_during_recovery`: six episodes | `in-recovery` | awaited |
| `nodes_are_cut_off_with_clients`: three cuts, with no privilege | `cut-with-clients` | awaited |
| `the_network_flips_bits`: 200 flips, and both messages in the logs | `flip-bits` | awaited |
| Commits, refusals, failures and unknown outcomes must all come up | `require_every_answer` | awaited |
| One state, fresh reads, nothing lost, nothing else, conditions, one order | `src/check/replay.rs`, `src/check/order.rs` | awaited |
| A wait counts as a whole, through failures and further faults | `src/check/limits.rs` | awaited |
| Direct and shared clients, patient ones and ones with deadlines from 0 to 600 ms | `--direct-machines 2`, `FARLINE_ROUTE=shared`, `--hasty` | awaited |
| The prober of record 0 | the eager beacon in `src/beacons.rs` | awaited |
| One client takes a snapshot and another reads at it | the second client of the worker that runs transactions | awaited |
| The ballast: 100,000 records, exact at the end, and no transfer may fail | 131,072 cells, which the audit reads. A patient worker's update may not fail. | awaited |
| Replicas agree, and no client fails or meets an undocumented error | the audit, the crews, `unexpected` | awaited |
| Planted: a torn record, a set from two states, a stale read, a snapshot that moves | `flip_a_bit`, `mix_two_states`, `repeat_an_old_read`, `join_two_snapshots` | awaited |
| Planted: an update that is lost, happens twice, or happens after it failed | `acknowledge_one_more`, `count_one_more`, `deny_a_commit` | awaited |
| Planted: an ignored condition, an early refusal, readers that disagree | `lower_a_bound`, `raise_a_bound`, `fork` | awaited |
| Planted: a long wait, a run of quick failures, locks held too long, a late update | `stall`, `DRILL_PLANTS` | awaited |

## What differs

- The load has another shape. The ballast kept 256 updates of two records in flight. Four workers now keep 128, of 2 to 4,096 records.
  Conditions meet on four gates in each of 32 books, and not on 64 records.
- A worker of the witness adds up a run of quick failures itself, and records one wait. So no doctored recording can try that sum.
- A read that is still open in a worker when that is killed is not judged. Its open updates are.
- A client is excused when its own process stood still for 200 ms. Before, all were when the test's process did for 100 ms.
  Rivals and the clients of beacons are not excused for that at all.
- The audit calls `verify` up to four times if the call fails. The outside check called it once.
- Each drill also ends with a checkpoint, a power cut and a restore.

Side by side on a busy machine, the five old tests took 56 s and the five drills 57 s. Each drill also passed on two cores.

## What the move found

Without R7, `cut-with-clients` reported 120 stale reads in one run. Without R1, one run of `stop-writers` passed.

The restore at the end failed in three of the first eight runs: "the cluster is not serving, but could still recover". It had been started together with the nodes.
The first guess was that a node began to listen between a failed probe and the knock at its port, and so passed for the old one. The knock now comes first,
but the restore failed again. It also sent all its probes through the relay of one member, and now uses links of its own. It has not failed since.
Behind a proxy a dead node still looks like a silent one, so there the witness waits for the nodes to listen.
