# Halving the job's time: fewer passes, and loans between machines

## The problem, and how we knew

The [first run at full size](sixty-four.md#the-job-at-its-full-size) took 1,698 s, and the target is 1,200. The job logs only its stages, but each machine had sampled its link and CPU every few seconds.
Each kind of step has a rate of its own, so the median link shows where each began and ended.

| Kind of step | The median link, MB/s | Seconds, about |
| --- | --: | --: |
| Four loads of the whole table: first labels, coarse numbers, inherited labels and pieces | 10 to 20 | 355 |
| Exchanges, of which dealing took 165 s, level 1's edges 105 and connecting 210 | 20 to 45 | 560 |
| Sweeps and other passes of reads, while most machines worked | 60 to 115 | 330 |
| Their tails, while only the slowest worked | 1 to 2 | 270 |

We had budgeted by bytes, and that was the wrong unit. A load moves few bytes and took as long as a sweep. Most changes of map fell in the loads, too. We suspect the applier's short steps on a machine whose threads wake late, but did not prove it.
And a pass that reads a label for every edge took 25 s before its tail, so a byte that is exchanged costs as much as 6 to 15 that are read.

The loss had also cost a whole extra sweep. The first sweep of a large graph puts no vertex to sleep, so it began all over. It now goes on where it was.

## Three of the four loads

A vertex's record used to have its coarse number. Now it has its *group*, as a distance from its label. For Louvain that is zero, so contracting writes only the 1% of the records that are communities.
A move on the way down adds to the distance what it takes from the label. So the group never changes, and any step can still be done again after a loss.
A community that comes down takes the label of its heaviest group, so only the vertices of the lighter ones are written.

The price is a second read, from a group to its number. On 4 million vertices a run makes 14% more reads.

## Connecting

| Option | Exchanged at full size, GB (arithmetic) | Verdict |
| --- | --: | --- |
| Three links of each vertex, and then all links of those outside the core, as before | 85, by the links' samples | Four exchanges, a second table, and then a pass to measure the result. |
| Two inner links of each, and then the same | 37 | A community that was merged on level 1 hangs by a few edges, so its lighter parts are all outside the core. |
| Each move notes its distance from the community's founder | little | Founders often leave in the first sweep, and repairs would take many rounds. |
| **Each inner edge once, found on the pass that measures** | 34 | One large exchange. Only the pieces that have come loose are answered, and they move to vacant labels. |

Moves keep the totals right, so this works in place. Splitting changes no inner edge, and the few vertices that then join a neighbour are weighed apart.
The measuring now comes before the labels are final, so it counts in `seconds`. It did not before, which is why that run's `seconds` were 77 short of its last stage.
The totals are audited at the start of this step, and no longer after its last few moves.

## Dealing

Links are packed to the bit. By arithmetic, level 1 takes 24 GB and not 42, and level 0 5% less.

They used to pass through two windows of mail, with a barrier for each of 25 steps. Now every worker writes all of its links once, to a *depot*, and they stay there. The bytes are the same, and the store holds about 6 GB more on each machine, which is what the second table took.
So a lost partition is read in seconds, and the code that generated or contracted it again has gone. The edges of a file were written three times, and now once.

## The slowest machines

At any time three to eight machines lost over 35% of their time to their hosts. One did throughout, and the others for 200 to 1,200 s. Such a machine's link carries about 45 MB/s.

| Option | Verdict |
| --- | --- |
| Weigh the machines before dealing | Five of the six worst were not yet slow then. |
| End a sweep early, or let quick workers run ahead | A sweep is much shorter than a bad spell, so the same machines would only fall further behind. |
| An owner sends rows to an heir | Writing a link three times costs the slow machine as much as reading its label. |
| A second worker holds each partition, and steals visits | It would end every tail, but doubles the workers' memory, and every pass would have to be rewritten. |
| **Between stages, slow parts lend partitions, which the heirs read from the depot** | It costs the slow machine nothing, and no pass knows of it. It misses a machine that has just become slow. |

A part is judged by the time that its workers spend outside the group's calls.

## What they gave

This is a sixteenth of the graph on 64 machines, once each. The draws differed, and the store had changed too. The worst machine lost about 50% of its time in the first, and 45% in the second.
No change ran there by itself, but each has its own stage.

| Seconds | Dealing | Level 0 | Contracting | Level 1 | Coming down | Connecting | All | The separate count |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| `2fd30b94` | 24.7 | 18.7 | 14.1 | 9.7 | 5.6 | 22.0 | 94.8 | 15 |
| `e88eae0b` | 9.3 | 14.4 | 7.4 | 6.1 | 4.2 | 7.4 | 48.8 | 6 |

The second made a sweep less on each level, and ended at 0.70269 against 0.70282. Partitions changed hands five times, 2 to 3% of them each time.

The separate count had not finished in 240 s at full size. It loaded a record for each vertex, and would have made 1.5 billion updates of totals. Now a record has eight labels, and the totals are exchanged.

## A level that never settled

On 32 cores, a graph of 30 million edges took 10 s, of which 6 went on a level of 3,100 vertices. That made all of its 32 sweeps, going up and again coming down, and half of its vertices moved in each. Four workers had seldom shown it.

We first took it for the usual collisions. But totals had come to be [read from the latest state](two-billion.md#smaller-things), after the labels. When a heavy vertex left between the two reads, its neighbours saw their links to it and a total of nearly nothing.
They all went there, and some of them were heavy too. Now totals are read from the labels' state, unless a large graph's level has no vertex with a ten-thousandth of all degrees.

With 16 workers on four cores, that level went from 32 sweeps to 2, and a run took 16 to 18 s where it had taken 32 to 43. The modularity had been between 0.6605 and 0.6618, and is now 0.6638, as PLM's is.
No test holds this, since it needs a race.

## The thousandth of modularity

Could the [rules for large graphs](two-billion.md#fewer-moves-and-sweeps) go, now that there is time to spare? These are single runs on 4 million generated vertices and 20 million edges, where PLM reaches 0.70354.

| Rules | Modularity | Reads, millions | Moves, millions |
| --- | --: | --: | --: |
| **All** | 0.70236 | 165 | 5.6 |
| No sweep or level ends early | 0.70250 | 166 | 5.7 |
| No near ties | 0.70345 | 250 | 7.3 |
| Neither | 0.70353 | 253 | 7.3 |
| Ties must be 4, 13 or 40 times as near | 0.7013, 0.7010, 0.7016 | 249, 301, 343 | 6.1 |

We had expected a narrower bound to win some of it back, and it lost on both counts. Nearly all of the loss is from near ties, and without those the reads rise by half. So the rules stay, and the manual says what they cost.

## The targets on one machine

These are all of `673b6512`.

**Against NetworKit 11.3's PLM.** The graph has 2 million shuffled vertices and 30.1 million edges, with power laws. The two took turns three times on a quiet virtual machine with 32 AMD EPYC cores.
Our whole time includes starting and removing a cluster. The ratios are of medians, and the targets are 1.1 and 0.5.

| Cores, workers | Clustering, s | PLM's | Ratio | File to labels, s | PLM's | Ratio |
| --- | --- | --- | --: | --- | --- | --: |
| 32, 16 (the default) | 4.83, 4.52, 4.52 | 2.58, 3.05, 3.12 | 1.48 | 9.4, 9.3, 9.2 | 21.8, 20.4, 21.3 | 0.44 |
| 8, 4 (the default) | 9.17, 9.80, 9.02 | 8.25, 6.77, 7.74 | 1.18 | 13.4, 15.9, 13.3 | 28.5, 23.0, 26.7 | 0.50 |
| 8, 8 | 7.20, 8.46, 7.56 | the same | 0.98 | 12.1, 13.1, 12.7 | the same | 0.48 |

Our modularity was 0.6619 each time, and PLM's from 0.6603 to 0.6619. On 32 cores the clustering misses its target. Of its 4.5 s, 2.3 are level 0's sweeps. Another 0.85 are dealing, which PLM does while it reads, and 0.55 connecting, which it does not do.
More workers were not measured there on this build, so the default stayed.

**Against igraph's Leiden.** The target is 99%. Ours ran four times with one worker and four times with four, and igraph's five times with its default of two iterations. No community was disconnected.

| Graph | Our median, and range | igraph's | Ratio of the medians | igraph until it converges, once |
| --- | --- | --- | --: | --: |
| soc-slashdot | 0.3567, 0.3517 to 0.3621 | 0.3564, 0.3522 to 0.3597 | 100.1% | 0.3552 |
| email-enron | 0.6269, 0.6249 to 0.6307 | 0.6263, 0.6194 to 0.6289 | 100.1% | 0.6307 |
| astro-ph | 0.7405, 0.7389 to 0.7428 | 0.7393, 0.7365 to 0.7408 | 100.2% | 0.7432 |

**Losses.** Two parts of two workers read 20 million edges from two files, on four cores of a crowded machine. One part alone took 27, 31, 32 and 34 s, so the bound of 1.5 times that and 15 s is from 56 to 65 s.
The modularity was recomputed from the files. It was 0.7024 without a loss, and 0.7024 to 0.7027 with one, and no community was disconnected.

| Fault | During | Seconds |
| --- | --- | --- |
| Part 0 killed | Reading | 53, 43, 39 |
| Part 1 stopped | Dealing | 56, 45, 35 |
| Part 0 killed; a worker stopped | Moving | 38; 34 |
| Part 0 stopped | Contracting | 37 |
| A worker killed | Moving again | 24 |
| Part 1 killed; part 0 killed | Connecting; its very end | 33; 38 |
| The sequencer killed; stopped | Moving; connecting | 22; 23 |

**The tutorial's** program has 57 lines. Run as its page says, it went on with two workers after the third was killed, and ended after 12 s with no community above its limit.
