# Design D on 64 machines

Each run below borrowed 64 virtual machines of 8 cores, and each begins with the question that one machine could not answer.

## First look: where do the waits go, once members may lag?

The simulated fleet says that lagging gains 16%, that a cut still takes 28 ms, and that the commit is the longest stage. Its trips were recorded beside bare messages, and its budget of messages is a guess.
Steps 1 and 5 are about to be fitted to it. So: do real machines give the same stages, how often does the map still change, and what does a relay gain by sweeping two or four times as often?

The draw was bad. The median machine lost 9% of its time to its host, and the worst eight 35 to 55%. Which eight those were changed altogether from one minute to the next.
These are single runs of `moves`, of 15 s on 128 million records, with 8 workers a machine. None had a wrong answer.

| Commit | Window | M moves/s | Move p50 / p99, ms | Read | Queue, lock, post, commit, ms | Bytes a move |
|---|--:|--:|---|---|---|--:|
| b1e808a7 | 1,024 | 1.25 | 262 / 1,678 | 38 / 130 | | 1,066 |
| 47490b07 | 1,024 | 1.63 | 201 / 1,208 | 35 / 112 | 27, 48, 47, 127 | 1,057 |
| 47490b07 | 2,048 | 2.52 | 237 / 1,367 | 33 / 190 | 51, 55, 55, 161 | 1,090 |

| Bare messages at 6.4 M moves/s, 4 s each, with cuts that close early | Read | Cut | Commit | Move |
|---|---|---|---|---|
| a trip for locks | 26 / 81 | 9 / 16 | 24 / 56 | 118 / 212 |
| locks with the read; again at the end | 26 / 78 | 11 / 25 | 26 / 58 | 68 / 139; 89 / 181 |
| and answers that ride in sweeps, every 9 ms | 28 / 98 | 21 / 60 | 48 / 113 | 109 / 206 |
| and three planes | 15 / 57 | 17 / 72 | 42 / 131 | 105 / 203 |
| and a tree for cuts | 26 / 94 | 14 / 37 | 36 / 84 | 87 / 169 |

- **Nobody ever lagged.** A cut took 66 ms, against the simulated 28. The benchmark's group has a heartbeat on each machine, which updates once a second. So it was evicted as idle and joined again, 60 to 110 times a second in all.
  Every cut had such an event, and D1 made it wait for every member. The simulated fleet had no occasional writers. Any real cluster has some, so the rule changed and not the heartbeat: joins and evictions now close early, and take effect when they settle (D8).
- The map still changed every 3 to 4 s, and each change cost about 0.7 s of throughput.
- The sequencer's machine sent 16,000 to 18,000 packets a second, and the others 8,000. A machine's tunnel is one thread, which saturated at about 30,000.
- **The first four runs were spoilt by a trap.** The nodes were given names with `--machine`, so their workers did not find them, and silently went direct. That made 0.4 M moves a second with either commit, which is what the relay is worth.
- The run with twice the sweeps was cut short by its time limit, so that question stayed open.

## Second look: what do steps 1 to 4 give?

The simulated fleet now makes over twice what it did, but it had missed the chief cause of the first look's waits. So: do cuts come down to the bare messages' 10 to 15 ms, does the map hold still,
and do locks with the read and a relay that finds its own pace gain on real machines? What is then the longest stage?

The draw was like the first: 9 to 13% stolen from the median machine, and 25 to 57% from the worst eight. Single runs of 15 or 20 s on 128 million records, in this order but for the first row, which came last.

| Commit | Window | M moves/s | Move p50 / p99, ms | Read | Queue, lock, post, commit, ms | A cut, ms |
|---|--:|--:|---|---|---|--:|
| b1e808a7 | 1,024 | 1.78 | 181 / 1,082 | 36 / 111 | | |
| cf8b26db | 1,024 | 3.34 | 101 / 193 | 34 / 104 | 8, 10, 46, 41 | 20 |
| cf8b26db | 2,048 | 5.54 | 120 / 235 | 37 / 114 | 11, 13, 46, 54 | 26 |
| the same, with no locks reserved | 2,048 | 5.83 | 117 / 220 | 35 / 98 | 7, 27, 39, 46 | 23 |
| cf8b26db | 4,096 | 8.05 | 160 / 289 | 50 / 136 | 15, 19, 49, 78 | 47 |
| with the first relay that found its own pace | 2,048 | 5.39 | 127 / 245 | 34 / 117 | 11, 13, 43, 64 | 33 |

- The map changed once in three minutes, to choose the witnesses. The combiner was idle.
- **Reserving locks gained nothing**, where the simulator had said 9%. The lock's stage halved and all the others grew. The rate drifts by 12% either way within one run, so one pair cannot settle it.
- **Nor did a quicker relay.** It found 4,300 to 8,500 writes a second. Trips were 1 to 3 ms shorter, and cuts 7 ms longer.
- **A cut's time grows with the load**, so applying it now counts, though the machines are half idle. A commit takes about two cuts.
- A move still put 1,050 bytes between machines. From 10 to 17% of the moves were refused, and their reads count in that.

## Third look: the customer's size

With 2 billion records, fewer moves are refused, and the applier misses more pages. Neither shows at 128 million. So: does the rate hold for five minutes at the real size, and what do two destroyed machines cost there?

The build was 4089a52d, which adds grouped entries and cheaper packing to the second look's. The median machine lost 11% of its time, and the worst eight 37 to 61%.

**It made 3.45 M moves a second for 300 s, with a move at 215 / 642 ms and a read at 38 / 220.** The longest wait was 4.9 s, though no fault was injected. No answer was wrong, 5% of the moves were refused, and a move took 860 bytes.
The stages were 9, 15, **143** and 74 ms, and a cut took 32. b1e808a7 was not run on these machines.

- **One machine seems to have held every post up.** It lost 39% of its time to its host, had little idle, and answered the sequencer in 176 ms when the next worst took 60. Reads and cuts went round it, but posts cannot.
  It was never set aside in those five minutes. The detector now counts a delay by its share of a move ([steady-witnesses.md](steady-witnesses.md)), which suits hiccups, but a steady delay should add up without limit. No wrong guess of this work cost more.
- Another machine fell behind while the table was first touched, and was replaced. That rebuild ran through the first 170 s, and made all four changes of map. Several machines' workers waited 4.4 s across one of them.
  A closer look at the logs later corrected both of these points: see [saturated-machines.md](saturated-machines.md) and [rebuild.md](rebuild.md).
- Part 0 loaded its share in 191 s, and the last part took another 100 s. The run in which two machines were to be destroyed was given up while it was still loading, so that question is open.

## Fourth to sixth looks: a saturated machine, and the inside of a cut

Loopback has no limit on packets, so only real machines could say whether it helps to hold writes back from a peer that is late. [saturated-machines.md](saturated-machines.md) has that answer.
And a cut took 29 ms, where its work is about 2 ms and bare messages take 10. Where does the rest go?

Commit `ff471342` times the parts, and has settings take turns every 3 s. These are medians in milliseconds, at 128 million records and a window of 2,048.

| | M moves/s | Stored by the witnesses | On a member | Closed | From post to acknowledgement |
|---|--:|--:|--:|--:|--:|
| An eighth may lag | 6.43 | 5.2 | 3.2 | 21.8 | 96 |
| **A third may lag** | 7.17 | 5.4 | 2.9 | 15.2 | 82 |
| One lane and not three | 6.46 | 5.5 | 5.2 | 23.8 | 98 |
| Ready lines every 14 ms and not 7 | 6.42 | 4.8 | 3.4 | 21.7 | 95 |
| The node has a higher priority | 5.99 | 5.3 | 3.0 | 23.4 | 101 |

- We had guessed that the time went on waking threads. It is spent in the tunnels of the worse machines, and there are more than eight of those. On another draw, letting half lag made a cut 14 ms and not 17, and gave no more moves.
  The price of a third is that a salvage with no witness needs 21 survivors of 64 to be exact, and not 9.
- Half of the members have answered a post after 17 ms, all but eight after 21, all but one after 31, and all after 42. One member is the last in 40 to 70% of the posts, for 15 to 45 s at a time.
- That other draw made 6.76 M moves a second for 126 s, with a move at 91 / 211 ms and a read at 35 / 111. It dipped twice to 4 M, when a witness was saturated and storing took 28 to 45 ms. Readers now pass the witnesses over.

## The job at a sixteenth of its size

Does every stage of `louvain` fill the links of 64 machines? One machine's loopback is never full, so it cannot say how long the full size will take.

At `416077be`, a sixty-second of the size had not finished after 130 s. At `2fd30b94`, 125 million vertices and 625 million edges took 92 s. Their modularity was 0.70282, and a separate count agreed.
The links carried 70 to 90 MB/s in the first level's sweeps, and 20 to 40 in all else. The map changed nine times, mostly for one machine that was set aside three times.

## Seventh look: the customer's size again, and two machines destroyed

Does the rate of 128 million records now hold at 2 billion, what does a rebuild of 24 GB cost under that load, and does the sequencer's link bound `bounded`?

The build was `a78bf5e7`. The median machine lost 13% of its time, and the worst eight 33 to 61%. `bounded` was not run.

**The first 300 s made 4.75 M moves a second**, with two changes of map, both for the roles. Over the whole 390 s the stages were 8, 11, **96** and 48 ms. So this was the third draw in which posts waited for a slow machine.
We did not record which member answered last. One that had lost 47% of its time answered a probe in 147 ms.

The sequencer's machine and another were destroyed at 309 s. The median machine's longest wait was 2.6 s, and the worst 3.5. The rate was about 90% while the shards were copied, and there were three copies after 31 s.
But from 327 to 340 s the rate fell to between 0.2 and 2 M, and updates waited for up to 12.9 s. [rebuild.md](rebuild.md) has the cause. No answer was wrong.

## The job at its full size

Does `louvain` find the communities of 2 billion vertices within 20 minutes and 32 GiB a machine, with two machines destroyed midway?

It finished, but in 28 minutes and 18 s. The build was `a78bf5e7`. Two machines were destroyed 375 s after the start, in the first sweep, and the others had taken over 17 s later.

| Stage | Forecast, s | Measured |
|---|--:|--:|
| Generating | 15 | 20 |
| Dealing | 190 | 239 |
| The first level's sweeps, with the loss | 320 | 382 |
| Contracting | 110 | 318 |
| The second level | 45 | 84 |
| Coming down | 50 | 142 |
| Connecting | 180 | 487 |
| Writing | 25 | 27 |

- It made 2.6 billion moves and 110 billion reads, and reported 12.3 million communities at a modularity of 0.70200. The separate count was cut off after 240 s, so nothing confirms that figure.
- Its own `seconds` were 1,575, where its last stage was logged at 1,652. The labels were final at the first, and the rest went on measuring them.
- Shares are fixed, so each stage waits for the slowest machines' workers. In the tail of a sweep the median link carried 17 MB/s.
- The map changed about 120 times, mostly as one slow member after another was set aside and came back. That was before a large cluster's returns were spaced out.
- The first machine's memory peaked at 22 GiB, in connecting.

## Eighth look: `bounded`, and a failover after the fixes

Every change of a bounded counter passes the sequencer. Does its link bind on 64 machines? And is the wait of 12.9 s gone, when tables are dropped soon after two machines have been destroyed?

The build was `a7a3bf1d`, with 128 million records and a window of 2,048. The median machine lost 13% of its time, and the worst eight 33 to 65%. `moves` made 5.16 M a second, with 70 ms in the post, and two to four members were late at once.

- **`bounded` collapsed**, to 0.66 M a second with a p99 of 14 s and a longest wait of 22 s. The sequencer's link carried only 24 MB/s, so it was not the link. [bounded.md](bounded.md#on-64-machines) has the cause.
- The sequencer's machine and another were cut off from all. The longest wait was 3.3 s, and the long wait did not return.

## Ninth look: the arbiter's backlog

One machine never builds up the backlog that the arbiter had on 64. With each waiting petition gone through only once, does `bounded` reach half the rate of `moves`?

It did not: 0.47 M against 4.38 M for `moves`, though loading took 11 s and not 35. The profile showed the combiner's backlog, and not the arbiter's.

## Tenth look: a bound on that backlog, and batches that go round a slow member

Does `bounded` hold its rate once the losers of races cannot flood the combiner? And do real machines gain what the simulated ones do, when the updates that need a slow member go in batches of their own?

Neither. `bounded` made 0.7 to 0.8 M, since the locks of evicted writers now waited for the few forwarded updates that could free them. Deferred batches made 4.24 and 4.01 M, against 3.94 and 4.02 without.

## Eleventh look: `bounded` again, and the job's new stages

Writers now free stale locks, and the arbiter looks ahead. Is that enough? And at a sixteenth of its size, which of the job's stages still leave the links idle?

This draw was good: the median machine lost 4 to 7% of its time. `moves` made 7.28 M a second, with a p99 of 166 ms and 678 bytes a move. `bounded` made 2.92 M.
The job took 48 s, where it had taken 92, and the separate count agreed with its modularity to the last digit.

## The job at its full size again

With fewer passes over the table, and slow machines that lend their work, does it finish within 20 minutes although two machines are destroyed? And does a separate count confirm its modularity?

**It took 11 minutes and 15 s**, at `712e1c21`. Two machines were destroyed after 330 s, and the others had taken over 16 s later. A separate count, which took 76 s, gave the same modularity to the last digit: 0.70190.

| Stage | Before, s | Now |
|---|--:|--:|
| Generating | 20 | 23 |
| Dealing | 239 | 168 |
| The first level's sweeps, with the loss | 382 | 246 |
| Contracting | 318 | 70 |
| The second level | 84 | 37 |
| Coming down | 142 | 44 |
| Connecting | 487 | 74 |
| Writing | 27 | 12 |

No machine used more than 22 GiB. The map changed 53 times, mostly for slow members that were set aside and came back. The two runs were on different draws.

## The customer's load, on two draws

Do batches that go round a slow member, a relay that holds back, and fewer bytes together carry 6 million moves a second on 2 billion records for five minutes? What do two destroyed machines then cost, and what does b1e808a7 make on the same machines?

This is unanswered. The first two changes are [not in the store](deferred-batches.md). One run without them was begun, and its machines were gone before its results had been fetched.
