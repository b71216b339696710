# The slowest 1% at a fixed rate

## The questions

With `--rate`, every machine has the same share, so the four slowest of 64 make 6% of the moves. In the simulated fleet the slowest 1% is then wholly theirs. But the fleet's slow machines are late whatever their load,
and it has no threads. So only 64 real machines, with their hosts' own noise, can answer these.

1. Does a slow machine wait in the queue of its link, which less work would shorten, or for its threads to be woken?
2. What does a commit gain when the sequencer's machine makes no visits?
3. What do asking for a contested lock's words in turn, writing less often to slow machines, and earlier copies each gain by themselves?
4. What is waited for at twice the window, and in large calls?

The first race left these, which again need real slow machines.

5. Do slow members lag because their posts are withheld, and is that what stops everybody?
6. What happens on a slow machine around a rebuild (bug 462), and how soon does service return after a rack?

And the last look asks for the figures themselves.

7. In turn with `acc21263`, what are the waits at 6 million moves a second on 2 billion records, and what do a closed loop, the redo log, large calls and `louvain` make?

## How the races ran

Earlier races gave each setting three or four turns, and the turns differed by more than the settings did. Here [every setting was drawn anew](other-paths/tail-races.patch) for each turn of 1.5 s, of which the last 0.9 s counted.
So each had about 50 turns for and 50 against, in one run of 165 s. The tables give a robust fit of each figure's logarithm to all settings at once, beside a slow drift. A cell is a change in percent, and is bold beyond two standard errors.
Of so many cells, one in twenty is bold by chance.

Both races ran `moves` on 64 machines of 8 cores, with 512 million records, 6.4 million visits a second offered, a window of 3,072, TLS and no redo log. Neither had a violation.
*Quick* machines are all but the twelve that lost most time to their hosts around that turn, and *slow* ones the worst four.

**Nine minutes of the first cluster were wasted,** since its machines had no etcd, and the script waited for that until its time limit. It now has to be running within 25 s.
Before that, a local trial had shown that `scripts/one-of-many` could found no cluster at all since [rule P22](rules-of-disks.md).

## The first race, and where its time went

This draw lost 8% of its time, and its slow machines 50%. With all settings mixed it committed 5.64 million moves a second, at 105 ms for the typical one and **789 ms** for the slowest 1%.

| Phase | The limit | Half / 90% / all done, s | Computing | Sending | On disk | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Load | 10 s | 50 / 54 / **70** | 10% | 17% | 0 | 9% | 63% | Commits. The last three lost 33 to 44% to their hosts. |
| Move | 42 ms a move | 105 ms | 27% | 24% | 0 | 8% | 40% | As means: 10 ms in the queue, 20 for the lock, 40 for the posts, 58 for the commit. |
| Audit | 3 s | 13.0 / 13.1 / 13.4 | 6% | 9% | 0 | 3% | 83% | Reads. |

The limits are counted [as before](where-the-time-goes.md#before-the-new-engine). The move's is what the design allows: two waits of 9 ms for sweeps and cuts, and its hops.

**The typical turn's p99 was 392 ms, so half of the figure came from a few seconds.** We had looked only at locks and slow machines, and had missed this.

| What stopped everybody | How often | For how long | Why |
| --- | --: | --- | --- |
| A map for "steadier machines" | 2 | 1.1 to 1.3 s | Some primaries had become late, though no lock has waited for one since [a lock is two words](two-lock-words.md). |
| A member was set aside, and came back 4 s later. | 2 and 2 | 0.6 to 2.2 s | It had fallen 2 s behind the cuts. |
| The writers ran out of places. | 5 | 0.1 to 0.3 s | Three of these came with a slow member's warning that a cut had waited half a second for posts. That the places ran out is our reading. |

A stop catches a window of moves, which is 0.17% of such a run. So six of them are the whole 1%. From the seal to the opening took 0.7 to 1.0 s where a member that lagged had to stay, and 0.3 s where it was left out.

The laggards' threads were not busy: the node's own ran for a fifth of the time. But a writer withheld its posts from any member that owed it eight answers, which at 90 batches a second is any trip over 90 ms.
Such a member then had to fetch the same bytes, from thirteen teams, in one slow trip after another, and applied nothing meanwhile.

| Setting | p50 | p99 | Quick: p99 | lock | post | commit | Slow: p85 | trip |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| *The median turn, ms* | *103* | *392* | *223* | *8.5* | *34* | *56* | *482* | *44* |
| **A contested lock's words in turn** | **−7** | **−12** | **−17** | −6 | −3 | **−10** | +3 | +7 |
| The sequencer's machine makes no visits | **−6** | −2 | **−13** | −17 | −2 | **−5** | +7 | −4 |
| A slow agent is written to less often | +1 | −7 | +2 | +3 | 0 | 0 | −8 | −7 |
| A sweep begins with the slowest agents | −3 | −4 | −6 | −3 | −3 | **−6** | −9 | −3 |
| A late post is timed from the first answers | +2 | +6 | −4 | −17 | **−5** | **+9** | +8 | 0 |
| It is copied at once | +2 | +2 | +4 | −16 | **−6** | +5 | +5 | 0 |
| A late partner gets no copies | −2 | −4 | +2 | +13 | 0 | −4 | −7 | +8 |
| Uncontested locks avoid members that have been late | +2 | −8 | 0 | −15 | +1 | +4 | +1 | −4 |
| All locks do | **+7** | +3 | **+26** | −14 | +4 | **+8** | −8 | −7 |
| 32 batches in a commit's time, and not 12 | +3 | +10 | **+15** | **+48** | +1 | −2 | +9 | +3 |
| Cuts 19 ms apart, and not 13 | +4 | +6 | +10 | +10 | −1 | **+7** | +3 | −2 |
| Pressing writes 12 ms apart, and not 7 | −3 | +1 | −1 | −2 | **−6** | −1 | −4 | −6 |
| Sweeps may slow to half, as they do, against not at all | **−5** | −8 | −5 | +5 | **−5** | **−7** | −2 | **−8** |
| The relay and the steward of updates on one core | **+10** | −3 | +7 | +5 | **+17** | +6 | −4 | −3 |
| All the node's threads on three cores | **+18** | +10 | **+17** | +14 | **+22** | **+19** | **+20** | **−11** |
| *One standard error* | *2* | *6* | *7* | *12* | *2* | *3* | *8* | *5* |

- **Sparing the sequencer's machine its visits took 3 ms off a commit,** where the fleet had promised 12 to 19. So nothing was moved off that link.
- **A slow machine waits in its link, and not for its threads.** Its relay overslept a timer by 2 ms, against 0.3, but its trips took 44 ms, against 8. We had guessed that waking an idle core was the cost, and that threads on one core would spare it. They lost.
- To halve a slow machine's visits showed nothing, but that trial was void. Those machines had a backlog of up to a minute, so their windows stayed full.
- Turns shorten the commit too, probably because fewer losers end at the combiner.

A closed loop with a window of 5,000 on 128 million records followed, with the settings still mixed. Its median turn made 7.8 million moves a second, at 160 and 512 ms. It had four changes of map in 33 s, and too few turns for a fit.
It was cut off by its time limit after the audit, so it printed no result.

## The second race

This build always took turns, and changed no map for the primaries' sake. The draw was much better: it lost 7%, but its slow machines only 26%.
With all settings mixed it committed 5.96 million moves a second, at 62 and **175 ms**. The map did not change while it was measured.

| Setting | p50 | p99 | Quick: lock | post | Slow: p85 | post | The worst member's lag | Fetches |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| *The median turn* | *61 ms* | *165* | *3.7* | *23* | *145* | *47* | *0.5 cuts* | *29 a second* |
| **Posts are withheld from 96 answers on, and not 8** | −1 | +2 | −1 | −1 | +5 | **+8** | **−30** | **−83** |
| A member waits 60 ms before it fetches | −1 | −5 | +1 | +1 | −8 | −6 | **+56** | **−49** |
| 12 batches in a commit's time, as it is, against 6 | **−4** | −3 | **−37** | **−4** | −5 | −4 | +15 | **+77** |
| A late post is timed from the first answers | −1 | +1 | −2 | **−4** | **+8** | +3 | **+20** | **+132** |
| A sweep begins with the slowest agents | 0 | +2 | −1 | −2 | 0 | −1 | −7 | +3 |
| A late partner gets no copies | −1 | −3 | +1 | −1 | −4 | −5 | +7 | +20 |
| Uncontested locks avoid members that have been late | 0 | +1 | **−6** | 0 | +2 | +1 | −8 | −25 |
| Pressing writes 12 ms apart | +1 | 0 | +2 | 0 | +1 | +1 | −13 | −7 |
| Reservations last up to 500 ms, and not 250 | −1 | −2 | −2 | −1 | 0 | 0 | −6 | −4 |
| No contested record is reserved | −1 | −1 | **+4** | −1 | −1 | −4 | **−15** | −32 |
| Sweeps may slow to a third | +1 | +1 | +1 | +1 | +1 | −1 | −6 | −11 |
| *One standard error* | *1* | *3* | *2* | *1* | *4* | *3* | *8* | *27* |

The first two settings changed only every fourth turn, so their errors are up to twice as large. The lag was fitted with one cut added.

## What was kept

| Change | What it gained by itself |
| --- | --- |
| A writer that has met a rival at a record in the last 3 s asks for its words in turn. | 12% of the typical turn's p99, 17% on quick machines, and 7% of the typical move. |
| A member is sent its posts until it owes 96 answers. | Five sixths of the fetches, and 30% of the worst lag. The waits did not move on that draw, where nobody lagged far. So **that it prevents the stops is inferred, and not shown.** |
| Where locks go round, only the sequencer's lateness is worth a map. | Two of the first race's six changes of map. It could not take turns within a run. |

In the fleet, with equal shares, the p99 was 628 and 649 ms on two seeds. Turns alone gave 579 and 666, and with the posts 467 and 471. Its slow machines are worse than any real ones were.

**The trial of turns had two holes, which no race showed.** A story found that a lone hold waited for good at a first replica that was frozen, since its one request had no other to be timed by. And a first replica that lags keeps the word of a holder who has long finished.
A hold now goes on to the other words in both cases.

To keep copies from a late partner gained 3 to 4% in both races, which is one standard error. It needs one more timer, and was left out.

## The last look

`b8e65f90` and `acc21263` took turns on one draw of 64 machines of 8 cores, with TLS. Each row is one run, in this order, and none had a violation. All but the calls had a window of 4,096, and only one had a redo log.
One machine lost 59 to 68% of its time throughout.

| Run | Build | Stolen | M moves/s | Move p50 / p99, ms | Queue, lock, post, commit | Changes of map while measured | Target |
| --- | --- | --: | --: | --- | --- | --: | --- |
| 2 billion records, 6.4 million visits offered for 180 s | New | 9% | 6.08 | 68 / **217** | 0, 8, 29, 36 | 1 | 200 ms: missed |
| The same | `acc21263` | 9% | 6.02 | 75 / 508 | 4, 11, 32, 44 | 7 | |
| A closed loop on 256 million, for 15 s | `acc21263` | 9% | 8.96 | 109 / 864 | 7, 24, 46, 51 | 1 | |
| The same | New | 8% | **8.93** | 111 / **969** | 14, 35, 39, 50 | 1 | 10 million, 300 ms: missed |
| `--call 4096` on 128 million, for 12 s | `acc21263` | 10% | 3.01 | 562 / 860 | 2, 26, 30, 55 | 0 | |
| The same | New | 12% | **4.39** | 348 / 780 | 1, 27, 30, 28 | 0 | 5 million: missed |
| The closed loop with the redo log | New | 8% | **8.91** | 107 / 948 | 17, 25, 39, 54 | 1 | Nine tenths: met |
| 14 million visits offered on 128 million, window 8,192, for 10 s | New | 8% | 10.23 | 131 / 482 | 7, 43, 48, 51 | 0 | |

- **The 217 against 508 flatters the changes.** The worst machine could not keep up with its share under either build, and made 0.7% of the moves, so they all fitted in the slowest 1%. During the run of `acc21263` a second machine was slow too, and the two made 1.5%.
  What the changes can claim is that the cluster stood still for 0.5 s in place of 4.7, and that the worst machine was never set aside, where it had been twice, with two rebuilds. One run of each cannot say how much of that is the weather.
- **That machine's backlog is a wait too.** It began 46% of its visits, so the slowest 1% of reads waited for 16 s from when they were due, and 63 s with `acc21263`.
- In each closed loop the worst machine was set aside once, which stopped everybody for about a second. That catches 1.5% of so short a run, and so is its p99. The median tenth of a second made 10.0 million with the new build, and 9.9 with the old.
- With the log, `durable` was 0.2 to 0.5 s behind until that member was set aside, and up to 1.2 s during the load. **Then it was up to 7.5 s behind,** until the member came back, and one update waited for 6.0 s. That is what is left of bugs 439 and 462.
- **`louvain` was not measured.** The script had its other parts begin while the first was still founding the cluster, and they were refused. The first run with the log had failed too, for a folder that others could write. `acc21263` was not run with the log.

| Phase of the new build's long run | The limit | Half / 90% / all done, s | Computing | Sending | On disk | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Load | 40 s | 70 / 81 / **96** | 18% | 21% | 0 | 6% | 55% | Commits. The last three lost 14 to 36%. |
| Move | 42 ms a move | 68 ms | 28% | 23% | 0 | 9% | 39% | Sweeps and trips. A bare trip took 4.4 ms, and 73 for the slowest 1%. |
| Audit | 13 s | 41.0 / 41.0 / 41.1 | 6% | 9% | 0 | 4% | 81% | The worst machine's reads. All end at a barrier. |

With `acc21263` the load took 144 / 151 / 250 s, but the worst machine lost 62% then, and 28% in the first load.

The three clusters were held for 413 core-hours, of which about 105 went on runs that failed for the scripts' sake.

## On one machine

`acc21263` and `30cb0ced` took three turns on 32 cores that ran nothing else, with no violation. Five nodes had the defaults, and the larger clusters a redo log. A cell has thousands of moves a second, by turn.
In the first turn the host kept the cores waiting for about 120 s under each build, and in the later ones for 4 to 25 s.

| Nodes and work | `acc21263` | `30cb0ced` |
| --- | --- | --- |
| 5, `moves` | 3,152, 3,070, 3,689 | 2,733, 3,688, 3,742 |
| 5, `bounded` | 2,322, 2,149, 2,634 | 1,756, 2,554, 2,663 |
| 5, `contended` | 408, 399, 442 | 362, 447, 446 |
| 9, `moves` | 2,985, 3,035, 3,085 | 2,315, 2,987, 2,930 |
| 9, `bounded` | 1,828, 2,110, 2,178 | 1,774, 2,126, 2,038 |
| 9, `contended` | 385, 405, 411 | 368, 456, 430 |
| 9, `--call 4096` | 1,991, 2,290, 2,184 | 1,877, 2,172, 2,127 |
| 17, `moves` | 1,486, 1,884, 1,910 | 1,514, 1,905, 1,987 |
| 17, `bounded` | 1,044, 1,474, 1,587 | 1,145, 1,531, 1,568 |
| 17, `contended` | 246, 337, 347 | 287, 361, 356 |
| 17, `--call 4096` | 1,314, 2,015, 2,067 | 1,579, 1,981, 1,986 |
| The share that twelve keep while one after another stands still for 300 ms | 94, 78, 78% | 73, 71, 70% |
| Its p99, ms | 39, 40, 40 | 45, 44, 44 |
| The share that eight keep while one runs for 10 ms in every 60 | 73, 58, 67% | 72, 71, 66% |

No median is a tenth lower, but three of the worst runs are, all in the first turn. Timed again, the two of `moves` were within 2%, and `bounded` was 11% lower.
So `cfe6a896` took six more turns of 5 s on five nodes. Its worst runs against those of `acc21263` were 3,331 and 3,191 for `moves`, 2,182 and 2,291 for `bounded`, 389 and 399 for `contended`, and 947 and 924 lone moves a second.

The 156 cells of `tools/interfaces` were level on the whole, at a ratio of 1.006. The worst runs of 18 were over a tenth slower, and those of 28 as much quicker. In six more turns of those 18, no median was over 8% slower,
and one worst run still missed: a single `update` from Python, at 940 a second against 1,050. Six other cells had medians 11 to 19% lower, and were not timed again.

The last three rows had four workers and 2 million records. The shares of 59 and 43% that others had found did not repeat with that load, so their cause is unknown.

**Turns cost something beside a member that stands still.** The share fell by 7 points, and the p99 rose by a tenth. A hold whose first replica is late then makes three trips, one after another. To ask for both other words at once was not tried.
And with five of 17 members 90 ms away, a tester's contended updates made 55 to 80% of the old rate, in two runs. Such members are no longer moved from the first place of their shards, which may be why.

## What stands in the way

1. **A slow machine's own link.** One that lost 59% had bare trips of 54 ms, and 211 for the slowest 1%. A move crosses that link four times, and its typical one took 566 ms. Two such machines make over 1% of the moves, and then decide the p99.
   No pacing of its writes, or of those to it, moved its waits by more than a tenth. The cure would be two crossings, with its workers using another machine's steward. But a steward's notices rest on a pipe that outlives a crash (S2), so that is a change to the core, and needs a model first.
2. **A change of map stops all writers for 0.3 to 2 s,** and the more, the slower the member that has to stay. At a fixed rate with a window of 4,096, five of them in three minutes are the whole 1%. A member that loses two thirds of its time still falls 2 s behind at 10 million moves a second.
3. **Past 10 million, the links queue.** With twice the window and 14 million visits offered, the cluster read 84 million records and made 10.2 million moves a second, and a read's first trip took 50 ms in place of 29. The cores were 35% idle, and on the median machine no thread of ours was near a whole one:
   0.59 for the steward of updates, 0.51 for that of reads, and 0.35 for the relay. The tunnel's threads waited for a core 2.6 times as long as they ran. The stewards would be next, at about 15 million, by proportion. Four times the window was not tried.
4. **A large call waits for a slow machine's locks.** By arithmetic it meets dozens that such machines hold on records which are too rare for any writer to remember. So no hint can help, and it goes at their pace.
