# The oldest goes next

**The problem.** Retried locks, a writer's share of the combiner, turns and drops each decided for themselves who goes next. A tester starved a valid operation between four pairs of them, with no fault
(bugs [459](bugs/bug-459-move-of-a-hot-record-starves.md), [460](bugs/bug-460-turns-and-drops-starve-others.md) and [463](bugs/bug-463-failover-in-a-turn-is-tripled.md)).

**The rule.** Nothing waits for what is younger than itself. Within a writer, age counts from the hand-over. In the combiner it is the order of arrival, since no two writers' clocks are compared.
Only the chosen options were built. The others were rejected by reasoning.

## The share of the combiner

| Option | Verdict |
| --- | --- |
| A limit on how long a loser keeps trying. | After a stall all losers reach it together, which is the flood that the share is there to prevent. |
| Forward a loser that has met the combiner's own lock. | In that flood the combiner has the locks of all the popular records, so this exception would be the usual case. |
| Let a loser go once it is older than all that the writer has there. | The rows of one call have one age, so they would go one for each trip. |
| **Count only older updates against the share.** | Chosen. The oldest go, a share at a time. It needs the client's queue for the combiner to be in order of age, or each share would first wait behind the whole backlog. |

The hand-overs of the forwarded updates are sorted at most once for a batch, and only when some loser in a large cluster has run out of patience.

The first story passed without the fix. Its additions came in bursts, between which the share was empty. They now come steadily.

## Turns and drops

A turn claims locks in order of arrival, but a bounded counter has no lock. So an update that a turn has kept now claims its counters' records too.
One flag for all turns, as petitions have, would have been shorter. It would have stopped turns at unrelated records.

A drop takes its place in the combiner's order when the writers that have joined again have had their first outcome. Their oldest updates are sent first, so those have arrived by then.
Taking the place when the drop arrives would be too early for them. The other way was a bit in the ready line, with which a writer says that its oldest update is still open.
That could replace the three signs in `waits_for_its_turn`. But each drop beside a long call would then wait for its whole 1.5 s.

## A transaction that loses in its turn

It could ask again at once whenever it has lost at the records of its turn, since something else must then have ended that. After a failover that is quickest.
But a closure of just under 0.8 s would lose each turn by expiry, and hold the others up for nearly all of 30 s. So the back-off stays, and counts only what a turn can have lasted.

## What it cost

These are thousands of moves a second, in runs of 4 s on four cores, in turn with the release `acc21263`. Compilers kept the other cores busy. The new build had the feature `sabotage`, and the release has not.

| Workload | Nodes | Before | After | The worst of each |
| --- | --: | --- | --- | --- |
| `contended` | 5 | 214, 137, 146 | 156, 139, 97 | 137 and **97** |
| The same, later | 5 | 142, 140, 136 | 129, 115, 147 | 136 and **115** |
| `moves` | 5 | 484, 563, 624 | 519, 570, 535 | 484 and 519 |
| `contended` | 17 | 45, 40, 41 | 44, 43, 45 | 40 and 43 |
| `moves` | 17 | 225, 213, 237 | 197, 201, 294 | 213 and 197 |

So on five nodes the worst run of `contended` missed nine tenths, though the share does not apply there. Two builds for tests with the same features then ran eight times each.
They made 52 to 189 before and 99 to 203 after, with means of 126 and 132. The noise is larger than any difference, and the comparison needs a quiet machine.

The share must still prevent the flood. This is `farline-measure timeline --members 48 --workers 8 --window 4096 --scale 32 --budget 25 --cut-off-after 1 --destroy-after 3 --destroy-gap 1000 --seconds 9 --step 1000`, over the six seconds from the first crash.

| Seeds 1 to 6 | Millions of moves | Thousands forwarded | The longest wait, in s |
| --- | --- | --- | --- |
| Before | 7.5, 7.8, 5.9, 6.5, 6.4, 5.8 | 64, 23, 20, 28, 30, 68 | 4.6, 3.0, 4.4, 4.1, 5.3, 5.3 |
| After | 6.0, 8.4, 7.1, 6.9, 7.0, 9.1 | 35, 19, 12, 24, 29, 5 | 6.0, 4.0, 4.0, 5.2, 4.8, 3.7 |

The first two seeds looked like a cost, and the next four did not. No more is forwarded than before. Such weak machines miss the 5 s in two runs of six with either build.

## What is left

- A petition that a turn keeps still holds up its writer's later batches. A steward now hands its updates back then. To evict every writer that is kept would let the next turn begin before it has joined again.
- Nothing became needless but the second test of what a turn keeps. The scopes, `kept_writers` and the first outcome are all still needed.
- The simulator's workers take no turns, so only stories and real processes test those. It has no drawn mix of hot moves, turns and drops.
