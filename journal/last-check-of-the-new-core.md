# The last check of the new core

**The problem.** After adaacbe0 the arbiter came to take stock, a stale update came to be refused on its lock's first answer, and spares, loads and
crowds got new rules. A tester (a model) that wrote none of it recorded real clients while nodes and workers failed.
**It found no lost update and no wrong answer.** It found one promise of the manual that no longer held, and waits of over 5 s on crowded cores.

## What is promised, and what judged it

| Promise | Judged by |
| --- | --- |
| 1. A read shows one committed state, also of some fields, at a snapshot, or in an export. | The recorder, and the ledger. |
| 2. An acknowledged update survives any two crashes. | All five, and `verify` at the end. |
| 3. A read that starts after an acknowledgement sees it, from any worker. | All five. |
| 4. A stopped writer's update appears within 2 s or never. | The recorder. |
| 5. No call waits for over 5 s after the last fault. | The recorder. |
| An update happens once at most, and an error or an `outcome` tells the truth. | The recorder, the floors and the counters. |
| A refusal is true of some moment during its call. | The floors, and less sharply the recorder. |
| A bounded counter is tested and fetched at its true value, across loads, growth, drops and failovers. | The counters, and the recorder. |
| A group's `apply` happens once, however the members change. | The recorder. |
| No key is there twice, an id belongs to its key for ever, and one key's insertion, deletion or lookup is atomic. | The keys. |
| After a power cut the cluster comes back by itself to one state, with all that `sync` has confirmed. `WentBack` without `lost` has lost nothing. | The ledger. |
| After a salvage every record is right or `Lost`. | The ledger, the floors and the counters. |

The *recorder* is [an earlier tester's](testing-stewards-and-locks.md). The other four are new. Their processes share an exact model in a mapped file, and judge each
answer as it comes. None of the five is in this repository.

- **Floors.** Contended plain fields only rise. Updates require that one is at least what any client has seen, so no refusal of that can be true. A replica that lags would give one.
- **Counters.** 40,000 or more bounded counters are mostly zero. A client takes some in the model, and so knows what a test or a fetch must find. Loads and blind additions come in spells, and void the stock.
- **Keys.** Clients race to insert the same keys, and take others in the model to insert, find and delete them.
- **The ledger.** Each writer's updates are a function of their number, and draw tickets from one counter. Any state must be the replay of a prefix of the tickets.

The recorder's judge caught all nine errors that were planted in a record, and each of the other four complained once its clients were made to err.

## The runs

Each node had a network namespace, TLS and a redo log, and most ran under `farline start` with no option but `--memory`. Nodes were killed, paused, drained and cut off,
lost packets, and had single threads held. Workers were killed and paused throughout. A power cut killed every supervisor, node and member of etcd at once.

| Commit | Runs | Nodes | Faults | Updates of the recorder | Updates of the models | Keys | Power cuts | Salvages |
| --- | --: | --- | --: | --: | --: | --: | --: | --: |
| About c206b8e3 | 18 | 5, 9, 12 and 16 | 298 | 194,779 | 684,468 | 288,080 | 4 | 3 |
| 6f7c4fcd | 18 | 5, 8, 9, 12 and 34 | 634 | 342,732 | 4,690,582 | 525,121 | 13 | 4 |
| 44fef260 | 9 | 5, 12 and 34 | 175 | 348,217 | 4,102,580 | 360,186 | 8 | 2 |

## What it found

**A salvage ends every client.** The manual said that the client of an update in flight is told its outcome. With redo logs that update ends as `Unknown`, and every
client gets `WentBack`, even without `--confirm-ended`. That is by design, but neither the manual nor the changelog said so. Both now do. With `--redo off`, no update was left in doubt.

**Five of the 17 runs that judged waits had some of over 5 s.** The machine was shared, and its load was 65 to 210 in all five.

| Nodes | On crowded cores | The same seed with more room |
| --- | --- | --- |
| 12, three runs | 8.3, 9.7 and 6.8 s, on four cores that were full and had a second cluster. | 1.4, 1.6 and 1.2 s, on eight or twelve cores and later commits. |
| 34 | 11.7 s, on eight shared cores. Members and etcd fell silent with no fault. | 1.7 s, on twelve cores. |
| 34, at 44fef260 | 5.6 s, on eight cores that were 89% busy. | Not run. |

The last one came after several members had been silent together, and two others killed. Only updates waited, through two changes of map. It looks like a
[known issue](../docs/known-issues.md#a-contended-update-can-wait-through-two-failovers-in-a-row), but was not traced. A seed fixes no timing, so the right column does not prove the cause.

The other complaints were not the store's.

- A transaction ran twice though nothing that it read had changed. It had asked for its turn after a queue, by design.
- A load of several steps outlasted its timeout, which it has anew for each step.
- One run's clients used a group without its view. In two salvages the ledger's reader could not bear the loss of what it needed, so their last states went unjudged.
- Two paused clients died of a hang-up, at the moment that the shell which had started their run ended.

## What was not tried

- A power cut that drops unsynced writes. Processes were killed, and their files kept all that had been written.
- A power cut or a salvage beside the recorder, so beside groups. Of a group's calls, only `join` and `apply` ran.
- Enough bounded counters to fill the arbiter, a rebuild that takes minutes, and anything near the customer's rate.
- Python and C workers.

Nobody counted how often the new rules fired. The loads were shaped to reach them, and a sequencer that moves during a rebuild was left to chance.
