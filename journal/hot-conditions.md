# Hot conditions

Counters take no lock, but a balance or a size limit must be tested under one, and a lock changes hands at most once
a commit. In `contended` (transfers between 1,000 accounts, Zipf 0.99, 256 in flight for each worker) nearly every
batch wants the same few records. The floors: with 64 workers, a tenth of `uniform`'s rate, 70% of the rate with 8,
and no wait over 1 s.

## The ways

In all of them a writer's updates in one batch share a hold, and one that finds its condition false is refused.

- **Back-off.** A loser tries again after a random pause that doubles, up to 2 ms. Limits of 16 and 128 ms were no better.
- **Turns.** Queued locks: the sequencer hands one turn from writer to writer, first come first served, and each runs
  all its updates on hot records in its turn. A writer looks more often the nearer it is to the front.
- **The combiner, letting go.** Losers forward the whole update to one writer beside the sequencer, which reserves each
  lock with a bit in its word, and runs every writer's updates under one hold. It frees a lock when nobody waits.
- **The combiner, keeping** a shared lock until it has been unused for 50 ms. This one ships.

The losers are in commit `4bcc6c8`. There, `scripts/race-hot turns:wide:64` runs one case.

## The race

One quiet machine of 32 cores, 5 nodes, runs of 3 s. Rates are thousands of commits a second: the median of three runs,
and their range. Waits are the worst of the three. With 64 workers, one more client kept updating 500 of the accounts
as one step, for 2.8 s. No run had a violation.

| | back-off | turns | combiner, letting go | combiner, keeping |
| --- | --- | --- | --- | --- |
| `contended`, 8 workers | 34 (33–37) | 127 (126–128) | 401 (398–431) | **564** (513–574) |
| its longest wait | 3,416 ms | 13 ms | 11 ms | 6 ms |
| `contended`, 64 workers | 6 (6–7) | 42 (38–43) | 750 (740–756) | **882** (833–910) |
| its longest wait | over 10 s | 1,446 ms | 64 ms | 25 ms |
| the wide update's longest wait | never committed | over 2.8 s | 48 ms | 25 ms |
| `moves`, 16 workers | **1,830** (1,827–1,853) | 1,696 (1,674–1,742) | 1,742 (1,705–1,757) | 1,752 (1,702–1,753) |
| its slowest 1% | 13 ms | 64 ms | 14 ms | 14 ms |

Without the wide update, the combiner commits 922 (904–946) with 64 workers. That is 45% of `uniform` at that commit
(2,043), and 163% of its own rate with 8.

- Back-off collapses because batches split the hot locks between them, and each holds its part for a whole commit.
- Turns are fair, but a turn serves one writer's window, so the rate cannot grow with the writers and the wait does. A
  newcomer also takes locks out of turn until it has learnt which records are hot. Refusing updates while they queue,
  which was not built, could at best have turned the 25,000 refusals a second into commits.
- **The combiner costs `moves` 4%** against back-off.

## What changed in the combiner

A profile of the sequencer's thread, which also applies cuts, showed mostly copying and hashing of queued updates.

- An update whose locks are held is decided straight from its parcel. Only one that must wait is copied, and it is run
  again only when it has every lock. Idle locks wait in a heap; before, all were scanned on every turn.
- A writer remembers for up to 100 ms which records the combiner had, and forwards their updates without a CAS.
- Beyond its 8,192 updates with the combiner, a writer's losers went back to the locks, in no fixed order, and could
  starve. Now they wait in order.

| thousands a second, timed alternately | committed | refused | slowest 1% | cores |
| --- | --- | --- | --- | --- |
| 8 workers, before (`aa46b96`) | 505 (430–514) | 384 | 3 ms | 12 |
| 8 workers, after | 564 (513–574) | 347 | 3 ms | 10 |
| 64 workers, before | 607 (554–614) | 898 | 18 ms | 24 |
| 64 workers, after | 922 (904–946) | 587 | 17 ms | 22 |

The guess was that more updates would be decided. They are not: 1.5 million a second, before and after. The gain is in
fewer refusals. Before, a transfer had to pass twice, on the writer's copy and then in the combiner, and the writers
refused many by themselves. Now the combiner decides nearly all, once, and is cheap enough to do so.

## Limits

- All hot conditions of a cluster share one thread and the sequencer's link. At 1.5 million decisions a second that
  thread used 83% of a core, so there is little room left. The next step would be several combiners.
- A record that is updated together with a hot one stays with the combiner for 50 ms too.
- The ways were raced on one machine only.

## An export under load

At `4bcc6c8`, `crates/cli/examples/export_check.rs` exported the 10 million records of a running `bench moves`
three times, in 2.1 to 2.2 s each. Every community's total and count matched the labels, so each was one state. The
machine was shared, and the moves ran at 0.85 to 1.05 million a second meanwhile, against 1.3 before and after.
