# Slow machines, and fewer messages

**The problem.** On 64 machines the rate was held, but over five minutes the slowest 1% missed their bounds, and with two
machines destroyed a move waited 5.3 s. [We had blamed the network's outages](many-machines.md), and could not explain the 5.3 s.

**What was chosen.** The relay writes less than half as often, and to all its peers at once. A writer gives back at once a
lock that it turns out not to need. A read does not wait for the other reads of its round.

Every figure is one run on shared virtual machines, and each set of machines differs from the last. Compare only within a table.

## Seeing it

The benchmark now says which part waited longest and when, and the longest wait in every second. Beside it ran a probe that
knows nothing of farline: a datagram from every machine to every other, five times a second, and each machine's stolen time.

The same code and load as before, on another 64 machines of 8 cores, made only 5.33 M moves a second, at a median of 157 ms.

- **No datagram was lost.** They were held up, by at most 1.3 s, on some of one machine's links at a time.
- **One machine set the pace.** From second 145 its host took 3.8 of its 8 cores. The whole cluster fell behind in
  that second and never caught up, since every cut and nearly every round needs every machine.
- **The tunnels took more CPU than the node**: about 1.5 cores against 1. Their cost goes by messages more than by bytes.
- **The 5.3 s came again**, and not on the slow machine or a cut-off one, which had been our first guess. The failover took 2.4 s.
  But with the backlog a commit took 0.3 s, and the unluckiest move of a hot vertex took five or six commits' time, some before the
  failover and all again after it.

So both misses had one cause: no slack on the slowest machine. We had tuned the relay on a good day.

## Fewer writes

16 machines of 4 cores, `moves`, two or three runs each. Closed loop, and then 1.4 M offered.

| the relay's writes | packets a second | moves/s | move p50 at 1.4 M | read p50 |
| --- | --: | --- | --- | --- |
| 8,000 a second, as it was | 17,000 | 1.97, 2.06, 2.12 M | 72, 52, 57 ms | 24, 18, 20 ms |
| 3,000 | 8,300 | 2.59, 2.39, 2.50 M | 34, 35, 39 | 18, 18, 17 |
| 1,500 | 6,200 | 2.79, 2.74 M | 45, 44 | 36, 34 |
| each uplink at most once in its own round trip | 14,000 | 2.04, 2.07 M | 62, 55 | 21, 20 |
| once in two | 9,400 | 2.51, 2.34 M | 38, 44 | 20, 20 |
| once in three | 7,700 | 2.43, 2.47 M | 40, 41 | 24, 27 |

A cut took 39 ms at 8,000 writes, 24 at 3,000 and 13 at 1,500, though cuts do not pass through the relay. On the slowest
machines the applier was running or waiting for a core for 50 to 60% of the time, and a longer cut brings it more to do.

Spacing each uplink by its own round trip (53f1b3c) was meant to spare a slow machine without holding up the rest. It never beat
a plain budget, because a round waits for its slowest link anyway. On 64 machines, with 100 M records:

| | closed loop, window 2,800 | window 6,000 | 7.2 M offered: move p50/p99, read p50/p99 ms |
| --- | --: | --: | --- |
| 8,000 writes a second | 5.17, 5.95, 6.56 M | | |
| 8,000, and 1.5 round trips | 5.92 M | | |
| 5,000 | 7.31 M | 9.42 M | 111/226, 56/998 |
| **3,500** | | **10.31 M** | 94/188, 54/108 |
| 2,400 | | 7.88 M | 137/296, 497/1,485 |

The first of the three runs at 8,000 is of the earlier code. The third had 2.5 times as many probes between nodes as the second,
so fewer probes gain nothing, and they stay.

## Sweeps

At 3,500 a link is written every 18 ms, and that wait is most of a trip. Each link had its own phase, so a trip to all peers waited a
whole gap and then the network. If all are written together, the answers come back within the gap, and a trip costs the gap alone.
16 machines, given the same gap, two runs each:

| | moves/s, closed loop | move p50 at 1.4 M | read p50 |
| --- | --- | --- | --- |
| each link by itself | 2.06, 2.02 M | 73, 76 ms | 58, 54 ms |
| **sweeps** | 2.04, 2.07 M | 71, 73 | 39, 40 |

With a gap of 4 ms the two could not be told apart. Sweeps are also less code. So that a fast network is not held to a budget made
for tunnels, two sweeps are never more than six round trips apart. That has been run only on loopback.

## Locks that nobody needs

Most who lock a hot vertex read its label too long ago, and are refused. Each kept the lock for a whole commit all the same, since only
the applier freed locks, and meanwhile the one mover who was up to date lost again and again. Such a lock is now given back by CAS
in the next trip. We expected that to halve the longest move. By itself it did nothing that one run could show: 5.5 times the
median before, and 5.7 after. With fewer writes too, it was about 4.5 times, against 5.0 to 5.5. It stays because it shortens holds for nothing but
two CASes, but the slack came from the relay.

It also made a bug, together with a change of the same hour: a request whose link broke was repeated as the wrong one, and the
lock stayed until its writer was evicted. That cost time and no wrong answer. `crates/protocol/tests/stories/locks.rs` has the story.

## Reads that wait for strangers

Nearly every round holds some community that has just changed, and makes a second trip for its older version. Most of its reads hold
none. Where trips take over 6 ms, those are now delivered after the first, from a copy of the buffer.

## What came of it

Five minutes at the target, each on other machines, so luck is in the differences:

| | move p50/p99 ms | read p50/p99 ms | longest wait | nodes dropped |
| --- | --- | --- | --: | --: |
| before | 70 / 549 | 33 / 10,536 | 21 s | 3 |
| sweeps, and locks given back | 106 / 189 | 45 / 99 | 1.2 s | 0 |
| and reads delivered early | 92 / 197 | 30 / 84 | 0.76 s | 0 |

In the second, two machines lost 1.9 cores each to their hosts throughout. The probe saw no datagram more than 0.65 s late in either of the last two.
With two machines destroyed the longest stall fell from 5.1 and 5.3 s to 3.7, of which the failover is 2.1. The price is a quarter more on the median move.

## Not built

- **A window that shrinks with the delay.** It would keep commits short under a backlog, but the caller's own window does the same.
- **A detour round a stalled link.** With the slack above, the stalls fit within the slowest 1%.
- **Overlapping cuts**, and **a shorter gap on the sequencer's link.** We expected 10 to 15 ms of a move's 100 from each. [Later](cuts.md), the first lost and the second was built.
- **Shorter entries in the inbox**, which would save about 8% of the bytes.
