# What the slowest moves are made of

**The problem.** On 64 calm machines the slowest 1% of moves took 241 ms, where 200 are allowed, and calls of 4,096 made 4.5 million moves a second, where 5 are wanted. A trip took 30 ms and a bare one 5, on machines that were 40% idle.
We took that for the wait for a sweep, and expected more sweeps to cure it. The simulated fleet gave a p99 of 114 ms, so it could not say.

[A patch](other-paths/slowest-moves.patch) had each steward log its updates' waits by their fate, while settings took turns of 3 s. Its waits leave out the pipes and the worker, which add up to 12 ms to the median.
All runs had 128 million records, and none had a violation. The stages are means, in ms.

## The first race: more packets lose

This draw lost 5% of its time, and its worst machine 38%. The window was 2,048. The first row's rates leave out a turn that met the start of the run, and without that its p99 was 190 to 199.

| Setting | M moves/s, by turn | p50 / p99 | Post, commit | The sequencer's own trip |
| --- | --- | --- | --- | --: |
| **3,500 writes a second** | 6.29, 6.77, 6.71 | 95 / 209 | 30, 61 | 12.9 |
| 5,000 | 5.18, 5.65, 6.04, 6.16 | 112 / 239 | 33, 77 | 15.2 |
| 7,000 | 4.55, 4.62, 5.27 | 137 / 266 | 43, 91 | 17.0 |
| Releases, and posts to the witnesses, leave between sweeps | 4.57, 5.18, 5.03 | 134 / 267 | 40, 91 | 17.0 |
| A late post is timed from its batch's first answers, which doubles the copies | 5.82, 6.34, 7.01 | 94 / 201 | 29, 63 | 13.2 |
| Cuts are at least 26 ms apart, and not 13 | 5.79, 6.32, 6.74 | 98 / 212 | 31, 65 | 12.1 |
| Batches gather for three times as long | 6.12, 6.52, 6.85 | 93 / 212 | 30, 58 | 12.4 |

The fleet had promised 7% for 5,000 writes and 2% for the fourth row. Real machines lost 13 and 25%.

- **A commit takes about five of the sequencer's trips**, whose machine's trips were nearly twice an ordinary one's. The ready line, the store and its answer, the cut and its answers, and the news all cross that link.
  By our count it has 29,000 messages a second against 16,000: 8,000 more for ready lines between sweeps, and 6,000 for cuts. Idle cores do not help, since a machine's trips grow with its packets.
- **Of the moves that took over 180 ms, 43% had lost a lock**, although only 8% of all had. The slow ones made four tries of about 50 ms. They wait for the holder's commit, so they gain from a quicker commit too.
- **Four slow machines made 4% of the moves, and 36% of those slow ones.**

## The second race

This draw lost 7%, and its worst machines 38%. Each row is against the first.

| Setting | M moves/s, by turn | p50 / p99 | Lock, post, commit | A loser's wait for its lock |
| --- | --- | --- | --- | --: |
| As it was | 5.46, 6.56, 6.57, 6.40 | 93 / 233 | 6, 34, 58 | 103 |
| **A: at most 25 writes in one of the relay's own round trips** | 3.84, 6.33, 7.01, 7.19, 6.82 | 83 / 234 | 7, 33, 48 | 100 |
| 2,500 writes a second for all | 6.00, 6.81, 6.70, 6.50 | 83 / 208 | 7, 34, 45 | 106 |
| **B: refuse on a lock's first answer, and wait for no earlier wave** | 5.76, 6.27, 6.79, 6.66 | 91 / 209 | 4, 34, 57 | 90 |
| C: ready lines wait for the sweep | 4.27, 6.68, 6.81, 6.52 | 89 / 223 | 6, 33, 55 | 99 |
| Cuts go by the tree | 5.66, 6.68, 6.75, 6.09 | 91 / 218 | 7, 33, 57 | 100 |
| A sweep skips a peer that has not answered the last | 5.83, 6.05, 6.71, 6.86, 6.56 | 90 / 213 | 6, 34, 54 | 102 |
| A, B and C | 5.86, 6.60, 6.50, 6.35 | 90 / 224 | 4, 35, 55 | 92 |
| The same with the tree | 5.73, 6.32, 6.23, 6.17 | 95 / 221 | 4, 35, 62 | 92 |
| A, B, C, and each closing is told at once | 5.76, 6.64, 6.88, 6.57 | 88 / 229 | 4, 34, 54 | 92 |
| A, C, fewer batches, and copies wait for the sweep too | 5.64, 7.01, 6.93, 6.60 | 89 / 244 | 8, 32, 52 | 107 |

A's first turn met the start of the run, and C's a change of map. Both count in their p99, and A's other turns had 258, 195, 162 and 186 ms against 281, 215, 185 and 236.
**The turns differ by more than the settings do**, so only the stages are firm. A gains perhaps 5% of the rate, and B 2%.

**A and B were kept. They have not run together without C**, which gave back what A had gained. A fixed 2,500 did nearly as well as A, but had lost on an earlier draw.
The trial let A's budget rise to 4,700 too. Now it only falls, to no less than half, because more writes had lost, and so that fast networks and grids are paced as before.

B has two halves, which only the fleet ran apart. There the p99 of 114 ms became 107 when a stale update is refused on one replica's answer, and 104 when its third word is then not asked for either.
Not waiting for waves gave 110, and all together 102. To give a hold up as soon as its first word is taken gave 110, and as soon as a reservation meets any rival 119. Each is one draw of 2 s.

**A ready line also brings back the news of the earlier batches.** That costs no message, and the next cut may be 20 ms away. We expected 4 ms of it.
In three draws of the fleet, with `--budget 60`, the mean commit went from 39.1 ms to 38.3, and the rate from 8.57, 7.72 and 8.22 million to 8.65, 7.74 and 8.36. The p99 did not move. It has not been raced on real machines.

## A large call waits for the slowest machine

| Draw | The slowest machine lost | Its typical row | An ordinary machine's row | Everybody's typical call | M moves/s |
| --- | --: | --: | --: | --: | --: |
| First | 27 to 32% | 190 to 320 | 97 | 317 | 4.68 |
| Second | 64% | 360 to 740 | 105 | 524 | 3.09 |

We think that each call has a row which needs a lock that the slowest machine holds. Two draws from `moves` name the same vertex once in 90,000 times, so a call of 4,096 is likely to meet any machine that holds over 20 locks.
A smaller window for that machine would therefore not help, and was not built.

In the second draw, calls made 2.92, 3.25, 2.61 and 3.38 million as they were, and 3.00, 3.30, 3.02 and 3.89 with A and B, where A's budget rose to 4,000. A row's wait for its lock fell from 37 ms to 25, and a loser's from 108 to 83.
Not waiting for waves gave 27 and 90 of that by itself.

**So the 5 million depend on the draw.** What is left to try is that a slow machine takes no lock on a record that has lately changed, and leaves those updates to the combiner or to another machine's steward.
