# Posts that wait for a slow member

Two remedies are in the store, as commit `1b57b58c` has them.

## The problem

A batch is ready only when all members have answered its post, and batches become ready in order. On 64 machines the median member answers in about 20 ms, and the last in 42 to 143 ([sixty-four.md](sixty-four.md)).
One member holds a part of only 13% of the moves.

## Deferring

| Option | What it changes | Built |
|---|---|---|
| Two streams of batches, or a mask beside each batch number | Ready lines, cuts, acknowledgements, session outcomes, spares and salvage | No |
| A second session for the slow updates | Twice the writers at the sequencer, which is short of packets | No |
| Numbering ahead | The client, and one line of the sequencer | Yes |

The updates that need a slow member go in *deferred* batches, which are numbered some way ahead. Later batches take the numbers that were passed over, and so become ready first.
To the nodes, a number that stays unused is a batch that concerns nobody. The one new rule is that no batch is numbered before one that is ready, or that has an update which has ended as unknown. No Spin model has it.

These are single runs of 2 s on 64 simulated machines, with a window of 2,048.

| One worker a machine, and one member 100 ms late | M moves/s | Post, ms | Move p50 / p99, ms |
|---|--:|--:|---|
| No deferring | 0.67 | 116 | 160 / 274 |
| Deferring, with today's 32 places | 1.09 | 44 | 66 / 328 |
| With 128 numbers, and more batches | 1.14 | 43 | 61 / 304 |

With eight workers a machine and a member 40 ms late, 7.36 M became 8.70.

- The slowest 1% get slower, since the moves that need that member now also gather.
- The 32 places bind next, since the slow member delays a batch's post and then its settling. Spacing batches out keeps that to 5%, so the layout stayed.
  The bound on unsettled cuts did not bind: on the first draw below, one cut of 9,000 waited for every member.
- **The first version gave wrong answers with bounded counters.** A place keeps its ruling after its batch has settled, and only the limit of 16 batches in flight had kept batch *n* + 32 out of it.
  The simulator and the examiner each found that with deferring forced on. After the fix, 1,400 bounded seeds passed, as 2,250 plain ones had before it.

## On 64 real machines

Four separate runs made 3.94 and 4.02 M without deferring, 4.24 with it, and 4.01 with more members taken for slow. That is within their noise. The simulated lateness is not caused by load, and the real one may be.
So: when does each member really answer, what does deferring gain when settings take turns within one run, and does a late machine recover if its own relay *holds back*, by sweeping less often?

The figures are millions of moves a second, at 128 million records and a window of 2,048. A turn took 3 s. Differences of 3% are noise.

| `fb03d230`: a bad draw, five or six turns each | No deferring | Up to 4 slow members | Up to 8 |
|---|--:|--:|--:|
| Relays as they are | 5.15 | 5.17 | 4.57 |
| A relay's sweeps are at least 1.5 of its round trips apart | 5.51 | 5.44 | 4.86 |
| Writes are spaced by the queue that stands at the peer | 5.47 | 4.94 | 4.75 |

The 5.47 lacks a turn from the slow first minute, which the others have. In that minute one member was about 70 ms late, and deferring gained about 11% in each of the four pairs of turns of the first two rows. It lost in the one pair of the third.

| `5013b3ee`: a good draw, 16 or 32 turns each | |
|---|--:|
| Relays as they are | 8.17 |
| A relay holds back by the square of how much later it is than the others | 8.20 |
| It holds back ever more until it is no longer late | 7.99 |
| And the others write to it less often | 7.10 |
| Without and with deferring, for up to 2 members that are 20 ms late | 7.89, 7.84 |

| `7b86e897`: both as they are in `1b57b58c` | Neither | Deferring | Holding back | Both |
|---|--:|--:|--:|--:|
| A good draw, ten or eleven turns each | 7.60 | 7.33 | 7.45 | 7.51 |
| Three machines confined to one core, seven turns each, amid 18 changes of map | 4.41 | 4.89 | 4.96 | 4.89 |

So each may gain 5 to 10% beside late machines, and nothing otherwise. We did not see the gains add up. No draw was as bad as those that set the problem.

- **We had guessed that one member is slow. Usually four or five are**, and they change by the second. On the bad draw, half had answered after 20 ms, all but four after 30, all but one after 47, and all after 63.
  Five members hold a part of 65% of the moves, so two kinds of batch cannot go round them. A deferred batch also waits about 25 ms for those that overtook it.
- The last of nine members drawn at random answered after 40 ms, where the last of all took 74. Only a decision for each update could have all of that gain, and [guarded entries](guarded-entries.md) were not raced, for locks or for posts.
- A relay's round trip grows with the size of its sweeps. So one that holds back until it is no longer late never stops: a machine that lost 1% of its time to its host fell to a seventh of its rate.
