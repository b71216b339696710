# The relay finds its pace

**The problem.** The relay's 3,500 writes a second were [fitted to one test bed](slow-machines.md). With 63 peers that is a sweep every 18 ms on any network
whose round trip is over 3 ms, and every trip waits for one.

**The result.** The relay now goes by the queueing that it measures. On that test bed this gained nothing, because 3,500 was right for it.
That it helps on a quicker network has been shown only on a model.

## What to go by

| Option | Why or why not |
| --- | --- |
| The round trip | It takes distance for load. |
| More writes until trips grow, as TCP does | Not tried. It ends near saturation, and 8,000 had already been worse than 5,000. |
| Trials of a quicker and a slower pace | Not tried. The machines drift by more within a minute than any pace gains. |
| A multiple of the queueing | Bytes queue too. A longer gap makes longer messages, and by arithmetic that runs away. |
| **The same, times the root of the messages' share of the cost** | Chosen. In a plain queue, that is where a shorter gap adds as much queueing as it saves. |
| And each uplink skips sweeps by its own queueing | 2.78 M moves a second against 2.89, below. A post waits for all its holders anyway. |

Each sample moves the estimate by a small step whatever its size, and twice as far down as up. So it settles at the lowest third, and a hiccup is one step.

The first version wrote the uplinks in a fixed order. Each one's wait behind the others then passed for a part of its least trip,
and on the model the relay ran up to 96% of the network. Each sweep now starts somewhere else.

## In the simulator

64 machines, a window of 1,024, two draws of 1 s each, at 51ce374d, when updates still waited for their whole batch's locks. That simulator charged headings and cuts
eight times over, so the fall at high paces is too steep. It has not been repeated since. Differences under 0.1 M mean little.

| Writes a second | M moves/s | Read p50 / p99 ms | Move p50 / p99 ms | Commit, ms |
| --- | --: | --- | --- | --: |
| 3,500 | 2.57 | 32 / 86 | 129 / 350 | 56 |
| 5,000 | 2.76 | 29 / 74 | 127 / 329 | 55 |
| 7,000 | 2.79 | 25 / 64 | 128 / 385 | 65 |
| 10,000 | 2.27 | 26 / 61 | 172 / 463 | 100 |
| 14,000 | 1.76 | 33 / 58 | 210 / 508 | 142 |
| 7,000, with ready lines every 2 ms and not 7; only in sweeps | 2.69; 2.85 | | | 68; 61 |
| 7,000, with ready lines by the sequencer's queueing | 2.90 | 25 / 68 | 122 / 327 | 58 |
| Found, at 3 queueings a sweep: a median of 11,100 | 2.80 | 23 / 69 | 128 / 336 | 64 |
| at 5: 7,200 | 2.89 | 25 / 76 | 119 / 315 | 55 |
| at 8: 4,500 | 2.68 | 29 / 80 | 126 / 339 | 55 |
| at 5, with 12,000 writes to the workers and not 3,000 | 2.96 | 24 / 71 | 119 / 317 | 55 |

The last was left, since the simulator does not charge for waking a worker.

## On real machines

We chose five queueings by that table, and were wrong. On 64 machines, with a window of 2,048, one run of 15 s each:

| | Writes a second | Packets a second | A cut | M moves/s |
| --- | --- | --: | --: | --: |
| Fixed | 3,500 | 9,000 | 26 ms | 5.54 |
| Found, at 5 | 4,300 to 8,500 | 14,000 | 33 ms | 5.39 |

Trips were only 1 to 3 ms quicker, and the cuts paid for that. They do not pass through the relay, so it cannot see them.
**Sweeps are therefore ten queueings apart.** By arithmetic that gives 3,000 to 4,300 there. It has not been run there.

## Answers that ride in the sweeps: not built

One connection for a pair of machines would halve the messages, but an answer would wait for the other machine's sweep. In the simulator as above:

| Writes a second, with answers riding | M moves/s | Without riding, at as many messages |
| --- | --: | --: |
| 7,000 | 2.57 | 2.57 |
| 14,000 | 3.01 | 2.79 |
| 28,000 | 1.99 | 1.76 |

The gain is all in the commit, at paces that saturate the sequencer's machine. Trips were no quicker. With bare messages on 64 real machines,
a move took 109 / 206 ms that way, against 68 / 139 to 89 / 181. It would also put the agent's answers through the relay's one thread.
