# Cheaper meetings, and a job with less to wait for

## The problem, and how we knew

On 64 machines [the job](fewer-meetings.md) took 79 and 93 s, where the target is 60. It held about 68 meetings. On a bad draw a gathering took 0.45 s and a small exchange 0.9, which made a third of the run.
The code showed why. To learn one number from each of 512 members, a member read 512 pages of 1 KiB, and in an exchange it did so twice. To withdraw 10 MB it read 22, and to withdraw 2.4 MB it read 13.

## What changed

The figures are arithmetic, for one of 512 workers. No change ran on 64 machines by itself.

| Change | Before | Now |
| --- | --- | --- |
| Each piece of mail has a *head* of 128 bytes, at the same place for all senders, and only those words are read. | 0.6 MB for a gathering, and 1.2 MB in two trips for a small exchange | 78 KB in one trip for either. An exchange writes 64 KB, where it wrote 11. |
| Only the wanted words of a depot's index are read, and a member's pieces lie side by side. | 22 and 13 MB | 13 and 3.6 MB |
| The stopwatches by which parts are judged, and the counts of reads, travel with other calls. The highest degree comes with the table's meeting. | About 68 meetings | 47 |
| The first worker makes a level's table while the others withdraw. | After them | Beside them |
| After its first sweep, a level of over half a million vertices has a quarter of them in flight. | 8 steps | 4 or 5 |
| Above level 0, no sweep is made that promises under a quarter of its due, going by the last two. | | It saved one sweep of three in some local runs, for about 0.0001, and none on 64 machines. |

A read of some fields cannot include the guard. So the heads are read from the state in which the barrier was seen to be complete, and with the guard if that state has gone.

## On 64 machines

One run of `f3a92c5e` took **53.1 s**. Only 7% of the time was stolen, against 13 to 16% before, and the earlier build did not run on that draw. So this does not say how much was gained.
The modularity was 0.70244, where the earlier runs had 0.7025 and 0.7027. We do not know whether that is chance. On 1.7 million vertices and 32 workers, later sweeps of 8, 4 and 2 steps ended at 0.7008, 0.7010 and 0.7011.

| Step | Seconds | In the 78.6 s | A part's own work: median, slowest |
| --- | --: | --: | --- |
| Dealing and making the table | 8.7 | 10.6 | Depositing took 6.5, and making the table 1.3. |
| The first sweep | 8.7 | 9.6 | 5.2, 8.4 |
| The second | 5.6 | 7.9 | 3.5, 4.8 |
| Five more | 5.0 | 5.9 | 2.1, 3.5 |
| Contracting and dealing level 1 | 8.4 | 6.8 | Depositing took 2.7. |
| Level 1's three sweeps | 5.0 | 7.1 | 2.6, 4.0 |
| Measuring that, and coming down | 3.8 | 8.2 | |
| Weighing and exchanging the inner edges | 5.1 | 5.6 | The exchange took 3.3. |
| Finding the pieces | 0.6 | 13.9 | That was the false giant, which had been mended before. |
| Strays and loners | 2.2 | 3.1 | |

The last member to arrive now spends 0.13 to 0.19 s in a gathering, and 0.2 to 0.3 in a small exchange. What is left is chiefly loads, which carry about 1.2 GB/s and take 12 s, and the slowest machine's first sweep.

## On one machine

These are graphs from `tools/plm/skewed.py`, with 2 million vertices and 30 million edges.

- **Level 1 is the waste.** Its 1,400 vertices are so heavy that the moves of 16 workers collide for 3 to 13 sweeps, and the gains that they reckon often buy a third level. That takes up to 0.45 s.
  Four steps in place of eight made it worse, by 0.2 s, which is why only large levels take those. One worker alone needed two sweeps, but 0.3 s, of which 0.17 went into building its rows.
- **Under `--from`, a sample confirms a vertex.** Before the first sweep, a vertex of *d* links follows the root of 2*d* of them, and sleeps if its own community leads by more than chance. The sweep then follows 23 million links and not 60,
  and takes about half as long. The sample is drawn from all over a row, since a sorted file puts similar neighbours together. Links with weights are not sampled. In a fresh run's second sweep it left 39 million links, and saved no time.
- **A large graph's earlier result is not measured.** That pass served to undo level 0 if its moves lost modularity. They are now undone only if they end below every vertex alone, as in a fresh run.

These took turns three times on 32 quiet cores, on a graph that nothing was tuned to (`skewed.py GRAPH 2000000 30000000 123 2.35 0.32`).

| | Fresh, s | `--from`, s | Modularity |
| --- | --- | --- | --- |
| PLM, six runs | 2.93 to 3.26 | | 0.6191 to 0.6274 |
| Before | 2.68, 2.95, 2.77 | 2.06, 2.01, 1.99 | 0.6277 to 0.6278 |
| With one worker for level 1, and samples in fresh runs too | 2.85 to 3.24, in six runs | 1.78, 1.86, 1.86 | 0.6277 to 0.6278 |

So those two went again (`other-paths/last-level-for-one.patch`), and what remains was not timed. On the graph of seed 77, `--from` with longer samples and all workers on level 1 took 1.67 to 1.73 s, against 1.98 to 2.07 before.
There PLM took 2.53 to 2.93 s, and a fresh run before these changes 2.84 to 2.92. **So a fresh run is still level with PLM, quicker on one graph and slower on another, and `--from` takes about 60% of its time and not half.**

With both of those in, 8 workers and two runs each, the modularity was as before on other kinds of graph, of 9 million edges.

| Graph | Before | Now |
| --- | --- | --- |
| Skewed, with 60% of the edges between communities | 0.3455, 0.3457 | 0.3453, 0.3456 |
| Joined copies of astro-ph | 0.9299, 0.9306 | 0.9311, 0.9317 |
| Joined copies of Slashdot | 0.8972, 0.8972 | 0.8972, 0.8972 |

## What gained nothing

| Trial | Result |
| --- | --- |
| The first sweep follows only the samples of long rows. | 123 million links on level 0 against 99, and a third more moves. Hubs must choose well. |
| The same, and it reads totals only when it needs them. | 13% more reads still. |
| A visit that waits for totals keeps its tally (`other-paths/kept-tallies.patch`). | A tenth less time in choosing, which is 0.5% of all. The first sweep took 0.68 s either way. Its 2 million moves are probably what bounds it. |
| The first sweep has a sixteenth of the vertices in flight, or a quarter. | Level 0 follows 4% fewer links, for twice the trips, or 5% more. |
| A lower price for moving under `--from`: 0.03 or 0.015, not 0.07. | About 0.001 more at most, in seven draws of each real graph, and up to 5.3% moved. |

So the price is not why `--from` can end more than 0.005 below the mean of fresh runs. It did in 5 of 18 draws with four workers, and in 7 of 21 with two, by up to 0.017. It moved 0.9 to 3.0% of the old vertices.
It keeps the earlier run's large communities, and with them that run's luck. Fresh runs of these graphs differ by 0.004 to 0.012 among themselves.
