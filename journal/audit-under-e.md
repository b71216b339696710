# Auditing a cluster that goes round

**The problem.** The simulator's audit required that every record of an update be whole on three machines at the acknowledgement. A cluster that [goes round](going-round.md) acknowledges sooner, on purpose.
A holder that lags has the change only in its inbox, or not at all, and then three partners have its post. To relax the count to two would have passed every wrong design as well.

## What was chosen

The old audit stays as it was, for every epoch that waits for all. The older ranges of seeds, the saved scripts and the fault tests of eight machines or more are founded to wait for all, so bugs 17 and 191 keep their tests.
A change that fails the old count in an epoch that goes round is *unsettled*, and is followed until it passes that count. [The simulator's page](../checks/simulator/README.md#the-audit-of-the-copies) lists the checks.

| Option | Why not, or why |
| --- | --- |
| Count the confirmations that the writer has had. | That is the protocol's own claim. It cannot see a place that is used again, or a copy that is dropped. |
| Look for the update's bit in any inbox. | The post of a void try has the same bit, and so has a later update that overwrites the cell. So the audit keeps its own list of the cuts, and takes the first batch with the bit in a cut that has happened. |
| Count three machines with the change. | That is needed, and not enough. Two replicas and one partner make three, but the third holder then depends on that one partner. So every pair of crashes is tried, for all of a record's unsettled changes together. |
| Audit only at the acknowledgement. | Most of the rules are about what is kept afterwards. So it is repeated every 50 ms and at each new map. |
| Really crash each pair, in a copy of the world. | A node's memory is mapped regions, which cannot be copied cheaply. The faults aim at those pairs instead: `KeeperOfUnsettled` is whoever has the change that fewest have. |

Whether an epoch goes round is worked out from its machines, and is not asked of the map.

## That it bites

Each rule was taken out for the first 40 seeds from 22,000,000,000, until four had failed.

| Without | Failed | By |
| --- | --: | --- |
| C2: a cut is stored first | 5 of 5 | A cut is applied that one or two machines have. |
| E8: three witnesses, and not two | 4 of 32 | The same. |
| E1: three partners, and not two | 4 of 9 | A post is on too few, or two crashes would lose a record. |
| E4: an evicted writer's copies stay | 4 of 11 | A change is on two machines. |
| D5: a place is free only on settling | 2 of 40 | The same. A writer must get 32 batches ahead of a laggard. |
| D8: floors go by settling | 5 of 11 | The same, and wrong answers. |
| E6: the last cut is committed, and the tail copied | 5 of 9 | A cut or a change is on two machines. |
| E7: the copies become log | 4 of 12 | A change is on two machines. |
| C8: spares have whole records | 4 of 5 | The same. |
| D2, D4: no answer from a replica that lags | 5 of 5, 4 of 21 | Wrong answers. |
| E5: every holder logs | 5 of 5 | No map opens. |
| E9, E14 | 0 of 40 | Scripts of their own find both: two witnesses are cut off, and only laggards are left. |
| D1, E2, E3 | 0 of 40 | Only stories find these. |

## Wrong guesses

- The first version failed five seeds of 120 just after a change of map. A new holder keeps its copy of the tail apart until it hears of the map, and the audit did not look there.
  It now counts such a copy, but goes on watching the change until the copy has become log. Otherwise it would miss the loss of E7.
- It first counted a partner's copy for any holder. A partner has the posts of the late members only, so a copy counts for the one member whose post it is.
- A dead holder seemed to need a special case after the epoch's end, since it never got the post. It needs none: E6 has put the change on a third machine by then.
- It first let a holder that had crashed before the update count as one of the two crashes for good. A review then took the new spares' images out of E6, and all 114 runs of two tests passed: the dead holder could always have replayed the log.
  It now counts only until a map has opened without it. Without those images, the first seven runs of `updates_between_the_crashes_of_three_holders_cost_only_their_shards` all fail.
- Once a silent member was set aside after 450 ms, the drawn seeds hardly ever lagged for 900 ms. A script now keeps a member behind that answers every probe, and 61 cuts in its 54 runs close that late.

## What a salvage may cost

A record could be lost only if three of its holders crashed after the update was sent. Two cases are added for epochs that go round, and both take three crashes or more.

- A holder had crashed already, and the map still listed it.
- A holder is alive, but lacks a post whose three partners have crashed. The audit finds that in the memory of the survivors.

The bounds of 2 s and 5 s are unchanged. A member that lags counts as healthy, and excuses no wait.

## What the sweeps found

About 2,500 seeds ran with cuts that close early, nearly all with partners too, at several commits while those rules were being built. None gave a wrong answer or too few copies.

- Seed 22,000,000,096 found a salvage that never ended. Without three witnesses it must end with the highest cut that is applied. That cut had settled, so no tail had it any more.
- With early closing switched on before the tail was copied, 14 seeds of 120 failed, and two of those by the audit alone.

A seed takes 1 to 2 s of one core.

On real processes, `farline chaos` held for 90 s of `hiccups` and `kill-two-ahead` on nine nodes, with a longest wait of 2.2 s. The audit's `examined-round-ahead-eight` and `round-random-nine` held too, with 2.3 and 4.1 s.

## A second look

A reviewer (a model) found one hole. A holder that had died before an update counted as a survivor for good, so 114 runs passed with E6's images taken out. It now counts only until a map opens without it. The audit still counts a crash
from *before* the acknowledgement as one of the two, if that holder is still in the map, which is less than "two further crashes". That is the design's own concession for three crashes within about two seconds.

With all five steps on, 300 new seeds from each of 20,000,002,000, 22,000,002,000 and 22,500,000,000 gave no wrong answer at `86a3dc2d`. Seed 22,500,000,256 failed, with `--wait-for-all` too, and [has been fixed since](failures-at-peak.md#fewer-changes-of-map): a node that stands still
for 1.05 s is replaced as `behind`, and is dropped from the map just as it wakes, which the simulator does not allow for a healthy node.

## Crashes before the acknowledgement

The goal was that no two *further* crashes could lose a record. A holder may have crashed before the acknowledgement in two ways.

- **After it confirmed its part.** No store can allow for that. The acknowledgement may already be on its way, so the crash cannot stop it, and two more make three crashes of three copies. More copies only move the number.
- **Before the update was sent,** and before a map has opened without it. The change and its cut must be on three other machines even then, since the dead node's memory has neither. What is on only two is the record's *earlier* state,
  as it is for every record of that shard, in any store of three copies, until the rebuild. `--wait-for-all` does better for the changed records alone, since it acknowledges nothing until a spare has them whole. That is the wait which E removes:
  a dead holder cannot be told from one that lags. To do both, each partner would have to fetch the whole record before every acknowledgement that goes round a holder.

The audit excused more than that. It let such a dead holder be the survivor of *any* pair of crashes, even where a living holder was left that could not come by the change. Now a living holder must, if the pair leaves one.
So the only two further crashes that may lose a record are those of both its other holders. The stricter audit has found nothing.

## From outside, on real processes

A tester (a model) that wrote none of E recorded clients on 8 to 12 nodes, with and without TLS and by both routes, on development builds up to `b22a400e`. Its checker caught five planted errors.

| Runs | What they did | Result |
| --- | --- | --- |
| 24 | 541,676 updates through 325 faults of nodes, with writers killed and paused, stops and a restore | No loss or wrong answer. **Six missed the 5 s.** |
| 36 | Three or more crashes | 33 were salvaged with every record exact or `Lost`, one needed no salvage, and two got the documented refusal. |
| 8 | Two partners lag and two crash | No loss. |
| 6 | Witnesses are cut off beside their clients | None of 134,146 reads and refusals was stale. |

The misses came with its four cores 95 to 100% busy, on a machine that was overloaded too, and were not repeated on a quiet one. Four waited 5 to 12 s. Two waited up to 33 s while etcd was silent in both at once, probably for a stalled disk.
The last eight runs, on `b22a400e`, waited 1.5 s at most. Five more runs were ended with no verdict.

It left these leads. Freezes of 50 to 700 ms on several members changed the map about once a second, and updates then waited up to 7.8 s, perhaps because silence is now limited to 450 ms. From reading alone, a post from a broken link
might land late on a place that has been used again, and cost one copy. It did not try an upgrade from 3f631199, an etcd that goes back, or the groups' fence.

## New seeds on the new core

The goal was 50,000 seeds with eight members or more on the final core. **These are far fewer, and none is of the last build.** They are from the ranges that go round, and from the older ranges with `--go-round`. None gave a wrong answer or too few copies.

| Build | Seeds | With stewards | Failures |
| --- | --: | --: | --- |
| `f4fb3a5a` | 2,200 | 0 | Three [waits after an overload](known-issues-again.md#with-design-e), among the only 100 seeds of that range that were run. |
| `b26e2f8c`, and that change on an earlier commit | 1,400 | 600 | |
| `b221ee08` | 3,300 | 1,300 | |
| `f5d16901` | 1,200 | 600 | |
| `c0fb4436` | 1,000 | 400 | Seed 20000108998, which is open. |

All but the first row had the stricter audit.

In seed 20000108998, drains leave three machines, and one of those then loses a post that it has confirmed. It cannot apply that cut, and slowness never takes a cluster below three machines, so updates wait.
They had waited for 4 s when the run was failed, and nothing suggests that they would have gone on. It fails without stewards too, and at `f5d16901`.
