# Several slow members at once

> **Superseded** by [trailing.md](trailing.md) and [failure-detector.md](failure-detector.md). A slow member is no longer dropped, and one measure has replaced these special cases.

**The problem.** A member was dropped for slowness only while most were prompt, or a busy cluster would have dropped itself. So with two
of four slow, or three of six, nobody was, and a contended update could wait over 5 s. Two simulator seeds of 70,000 showed it.

**What was chosen.** A member that knows itself to be slow says so, and is dropped if as many prompt nodes, members or not, can go on without it.
Slow members leave together.

## First, more failures

Two seeds are too few to judge a remedy by. The *limping* seeds, from 2,100,000,000, slow up to three nodes at once, by 80 to 400 ms a step
and for at least 5 s, on top of the ordinary faults. One in 1,300 stalled. Most had a healthy node standing outside, which could not pass its
probation, since that needs every member to be prompt.

## Telling a slow half from a busy whole

Accepting a tie would have passed both old seeds, and is wrong: two racks with a busy link between them would each drop the other.
The evidence has to come from the accused. A node that is short of a core sees gaps in its own time, and one with a slow network finds
*all* the others late. Neither is true of a rack. A node outside the map that has no gaps offers itself as a *reserve* to the members that it finds prompt.

| 12,000 limping seeds | over 5 s | over 4 s | nodes left out of a map |
| --- | --: | --: | --: |
| before | 9 | 46 | 18,494 |
| a laggard that admits it is dropped, if the prompt nodes make three machines | 0 | 29 | 18,912 |
| **and other slow members go with it** | 0 | 20 | 19,107 |
| or instead, it goes after 1 s of lag, not 1.5 | 0 | 17 | 20,854 |

The last was not taken: one pause of a second would get a node dropped.

| 18,000 more | over 5 s | over 4 s |
| --- | --: | --: |
| others go along from 750 ms of lag | 2 | 33 |
| the same, with no planned change of map while anyone lags | 2 | 32 |
| the same, with slow members last in the order of claimants | 2 | 28 |
| from 375 ms | 0 | 26 |
| from 100 ms | 0 | 19 |

We took 375 ms, and **that was a bug**. A reviewer slowed one real node of 16 and paused two others once, for 0.8 s, and all three were dropped.
Now a member goes along only if it *keeps* being late, two probes or more, and only if at most three members are late at all.

The price, from the same review: with four of five nodes stopped at random for 100 to 300 ms, 6 nodes were dropped in seven runs, against 2 before.
With all five stopped like that, or with everything on two cores under full load, none was.

## The tail

Further sweeps found about one failure in 30,000. Each had a slow member and at least one other fault.

| seed | what happened | fix |
| --- | --- | --- |
| 2100020414 | A laggard on a node's own machine got the other, healthy machine given up. | Only a laggard elsewhere counts. |
| 2100033791 | A lone machine waited both for larger sides and as a minority. | It waits once. |
| 2100122280 | A writer rejoined after a stalled link, and a node's joining made it start again. | A change that can wait gives way to such writers, for up to 3 s. |
| 2100158452 | Two members were too quick to count as slow, so two more changes followed a failover at once. | A probe of 70 ms is enough to space them. |
| 2100254672 | A failover, a contended update, and then the late drop of a slow member. | After a slow trip, a small batch forwards its losers at once. That also cut waits over 3 s by 9%. |
| 2100229060 | A very slow node won the claim, and then took too long over it. | After a gap of 250 ms it lets others go first. Ranking by what members admit had no effect. |
| 2100233504 | A stalled link, and then only one of two slow members was dropped. | They go together from the second late probe. |

Any change to the protocol's timing changes what a seed does, so a seed can pass for no good reason. The last one did, as a reviewer noticed.
The last two fixes in the table were therefore each tried alone on the code in which their seed failed.

The last fix had a bug of its own, found by another review. A member that went along still counted among the three machines that would go on,
so a hiccup of 250 ms could leave two. It has a story.

**Giving a silent link up after 2.5 s, not 3** (3d4ec52), was tried and taken out again. It did not fix its seed, and it meant lowering a limit in the
fabric's tests. It does buy slack: the longest stall in the same 84,000 seeds was 4.75 s with it, and 4.94 s without.

One story's bound was raised from 2 s to 2.5 when it first failed, before it was committed. A later review found that 2 s had been a wrong guess, and set it to the sum of the waits, 2.32 s.

One seed still failed, 2100635530: two members were a little slow, a worker's link stalled for 3 s, and two changes of map followed.
[Replacing stalled links](stalled-links.md) cured it.

## A second round

Larger sweeps then found about one failure in 100,000. Each fix was tried in the very run that had failed, up to its fault.

| seed | what happened | fix | then |
| --- | --- | --- | --: |
| 4000036663 | Two machines waited 1.5 s for a dead one to claim first, since it had two nodes. | Sides are weighed by machines, and only then by nodes. | 3.6 s |
| 11035449 | Two of three members were very slow, and claimed in turn while the third waited. | A slow claimant is overtaken sooner, and by a quick member. | 4.6 s |
| 2060039901 | One of two members took a second for each step, and three changes of map followed each other. | Reads get 1.5 s between two. | 3.2 s |
| 4000106470 | **A livelock.** A member was too slow only while a spare was known, and giving a claim up forgot the spare. Thirty claims in 3 s. | Laggards stay suspected when a claim is given up. | 2.6 s |
| 2101028456 | A read waited for eight others that were on long ways back to other snapshots. | Small rounds of a snapshot have 64 places. | 2.5 s |
| 2101681888 | **A livelock.** Two members had lost each other, and each overtook the other's claim before a slow third had answered it. | From the second claim, one that a third member hears is left alone for longer. | 3.9 s |
| 17077448 | Rounds that failed on a stuck node began again every 5 ms, and left a healthy one with over a second of requests. The 64 places may have made that worse. | The pause grows to 100 ms. | 3.7 s |

Near misses showed two more. A member that had recovered still counted as late for 4 s, and shielded one that was still slow. Forgiving it took
the runs with a stall over 3 s from 529 to 395 of 48,000, in its first form. And a second-best side waited a second for a best side of two nodes: 4.8 s became 4.0.

**Five of these first attempts were wrong**, and the sweeps caught only one of them. A review of d5348b9 found the rest.

| first attempt | what it did | now |
| --- | --- | --- |
| No planned change at all while one of two members crawls. | With one spare, updates stopped for good: 0 moves a second, against 4,308. Our story asserted the bug. | Only the 1.5 s. 4,205 and 4,323 a second. |
| Any slow claimant is overtaken sooner. | The overtaker dropped the newcomer that updates waited for, again and again (2101010278). | Not while updates wait. |
| The same. | With every link at 450 ms or more, all found each other slower, and no map opened in 30 s. | Only an epoch's first claim. |
| A recovered member stops shielding, and keeps its lag. | Of two that had been slow together, one pause of 400 ms dropped either. | They are forgiven together. |
| Nobody is dropped on hearsay if only two machines would be left. | A slow node excused itself, at the cost of one more change of map. | Not one that admits it. |

## A third round

Seed 2101659347 was left: four of its seven nodes were slow, so all were kept, though the three prompt ones were on three machines.

Mending one seed at a time had not ended the failures, so this time we counted the updates that waited long, and tried to thin that tail.
Reads are left out, since a long way back ends by itself after 3.8 s. Counts this small are noisy.

| 16,000 limping seeds | over 3 s | over 3.5 s | over 4 s | nodes left out |
| --- | --: | --: | --: | --: |
| before | 49 | 9 | 3 | 26,925 |
| **slow and prompt members are weighed by machines** | 47 | 8 | 2 | 26,937 |
| and a mild laggard is kept for 3 s after a change of map | 49 | 9 | 2 | 26,750 |
| or an update is forwarded once it has been trying for 300 ms | 42 | 9 | 1 | 27,050 |
| or slow members also go along with a dead one | 33 | 4 | 1 | 27,010 |
| or *forwarding*: after a slow trip, a writer tries no lock for 3 s | 36 | 4 | 0 | 26,995 |
| or *haste*: four late probes and 800 ms of lag get a member dropped | 21 | 4 | 0 | 28,117 |

| 27,000 more | over 3 s | over 3.5 s | over 4 s | nodes left out |
| --- | --: | --: | --: | --: |
| before | 80 | 14 | 4 | 45,743 |
| haste | 46 | 6 | 1 | 47,808 |
| haste and forwarding | 27 | 2 | 0 | 47,995 |
| haste, and forwarding only after a *miss* on a slow trip | 31 | 7 | 0 | 47,960 |
| the same, but haste takes seven late probes | 52 | 15 | 0 | 47,511 |

**Haste did best, and was not taken** (6bf4627). Three stories failed with it, and rightly: a member that turns slow a little later no longer leaves with the first,
so there are two changes of map. It also drops 4% more nodes, and each drop costs a copy. Going along with a dead member would cost copies just when they are short.

We kept the weighing, and forwarding after a miss. Without the miss, every update on a slow network would take the combiner's longer way.
That gave 275, 40 and 6 in 120,000 new seeds, where the rates before would give about 330, 65 and 19. In the very run that had failed, the stall is now 2.9 s.
A reviewer measured what forwarding costs with real processes, in single runs: nothing under overload, and 9% for 16 writers with a pause of 120 ms every 2.6 s.

**Weighing by machines alone was a bug** (75afeb5), and no sweep saw it. With three machines of four busy nodes each, one prompt node a machine dropped the other nine,
and updates stalled for 5.8 s. Machines now only settle a near tie, unless the late nodes have one or two to themselves. The same review found that a huge update could be forwarded untried.

**A near miss hid a real failure.** Seed 19066683 waited 4.8 s, and then only because its partition healed. Two applicants needed 1.5 s to find that they could not
reach a member, and a needless change of map made them start again. They now keep what they have seen, and that change is not made: 2.45 s in the same run.
At first they kept lag and short silences too, and a reviewer had one accuse a member that answered every probe. Only a silence of 1 s is kept now. An applicant
that was itself cut off may still accuse 500 ms after a new map.

| seed | what happened | fix | then, in the same run |
| --- | --- | --- | --: |
| 2102478531 | A read was 2.7 s into a way back when a node sealed. It waited 2 s more for a map, which keeps no older versions. | It fails at the seal. | 3.0 s |
| 3302001212 | A near miss of 4.8 s, which ended only with its fault. While links kept being reset, a round of 22 requests never got through whole. | A fresh round repeats only the broken request. | 0.3 s |

After two such near misses, we made three faults in four last 7 to 12 s, in a scratch build. 77,000 seeds then had no stall over 4.5 s.

Two reviewers expected the duel of claimants to come back if the member between them is very slow. We never saw that, but from the fourth claim the grace now covers both steps.

**What is left.** Slow members are kept if they outweigh the prompt nodes, or those are on fewer than three machines. Then [reads wait for them too](slow-reads.md).
These rules have grown one case at a time. A simpler design to try: let the sequencer judge members by how long each holds up its cuts.
