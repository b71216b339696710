# A first look at design E on 64 machines

## The question

One machine of 32 cores shows that cuts and batches go round a member that is stopped. It cannot show what 64 machines do, where four or five are slow at any moment,
packets are what runs short, and a move cost 50 to 100 CPU-µs against 8. So, before the commits and locks are rewritten:

1. What do steps 1 to 5 make there, against 3f631199 and against the same build with `--wait-for-all`, in turn on the same machines?
2. Where does a move then wait (queue, lock, post or commit), and which threads are busy? That decides what the new engine must do first.
3. Does it gain anything that a relay [holds its writes](held-writes.md) to an agent that is behind? Neither the simulator nor one machine showed a gain.

Fewer machines would not do, since the waits come from the slowest of many, and the cost from the number of peers. Short runs on 128 million records are enough.

While the machines were at hand, three questions were added: what a failure at peak costs now that an epoch ends with a tail, what one engine for a machine's workers could gain at most, and whether 2 billion records change anything.

## The runs

These are 64 virtual machines of 8 cores, with a node and 8 workers on each, TLS, and 128 million records. Each row is one run of 15 s by `scripts/one-of-many`, in this order, and none had a violation.
"New" is `b4f7bf21`, but for a few lines of the redo log, which was off. **It was a good draw:** the median machine lost at most 1% of its time to its host, and the worst four 15 to 58%. The draw on which 3f631199 made 1.0 million lost 13 to 16% at the median.

| Build and settings | Window | M moves/s | M reads/s | Move p50 / p99, ms | Read p50 / p99 | Queue, lock, post, commit | Longest wait, s | Cores | Bytes a move |
| --- | --: | --: | --: | --- | --- | --- | --: | --: | --: |
| New | 2,048 | 5.82 | 44.7 | 111 / 223 | 40 / 115 | 6, 11, 30, 65 | 1.5 | 228 | 836 |
| 3f631199 | 2,048 | 3.41 | 26.4 | 216 / 394 | 46 / 144 | 8, 15, 62, 131 | 1.3 | 151 | 1,415 |
| New, `--wait-for-all` | 2,048 | 3.93 | 30.3 | 181 / 432 | 40 / 121 | 7, 14, 53, 114 | 1.4 | 172 | 738 |
| New | 1,024 | 3.58 | 26.8 | 85 / 285 | 36 / 119 | 5, 9, 30, 48 | 1.8 | 214 | 897 |
| New, `--call 4096` | | 5.56 | 43.2 | 228 / 604 | 65 / 161 | 16, 26, 30, 38 | 1.0 | 153 | 742 |
| New, with three faults, for 40 s | 2,048 | 4.94 | 38.0 | 116 / 625 | 42 / 161 | 13, 14, 36, 73 | 2.2 | 216 | 864 |
| New, with no held writes | 2,048 | 4.68 | 36.0 | 131 / 453 | 39 / 137 | 11, 16, 35, 89 | 1.5 | 204 | 835 |
| New | 2,048 | 5.12 | 39.4 | 132 / 357 | 37 / 117 | 8, 13, 29, 86 | 1.6 | 212 | 788 |
| New, `bounded` | 2,048 | 1.87 | 16.2 | 359 / 1,183 | 34 / 132 | 43, 30, 32, 297 | 4.3 | 146 | 1,024 |
| New, 2 workers on each machine | 8,192 | 6.01 | 46.0 | 104 / 277 | 44 / 125 | 6, 12, 26, 60 | 0.9 | 151 | 737 |
| New, 2 billion records, for 30 s | 2,800 | 5.67 | 40.3 | 188 / 384 | 41 / 130 | 8, 11, 35, 137 | 1.8 | 207 | 754 |
| 3f631199 | 2,048 | 2.54 | 19.6 | 215 / 2,332 | 50 / 772 | 33, 18, 71, 169 | 7.9 | 139 | 1,407 |

The last run made 3.5 million for ten seconds, and then under 1 million through two changes of map.

## What they say

1. **Packing and the new reads gave about a seventh, and going round a third to a half more.** Steps 2 to 5 were not run one by one. Going round halves both the post and the commit, and its copies cost 50 to 100 bytes a move.
2. **The rate is what is in flight, divided by about 170 ms, and that time hardly falls with the load.** Half the window took as many cores, and a read's first trip still took 27 ms on a network of 2 ms. So the cost is in the
   rounds, and not in the moves. A relay sweeps its 63 uplinks every 18 ms, and a move needs a read, a post, a ready line, a cut's two trips and an acknowledgement. Fewer trips and fewer messages come first.
3. **The next walls are the relay's one thread and the machine's tunnel.** At 5.8 million the relay took 68% of a core, and the tunnel's two threads 64 and 56%, with up to 90%. So 12 million needs about half the bytes, or half the work for each.
   The profile is otherwise flat. Packing is its largest entry, at 2% of the machine.
4. **One engine for a machine is worth more than a fifth.** Two workers with four times the window made 6.0 million on 151 cores, which is 25 CPU-µs a move against 39 to 41.
5. **Held writes are still unproved.** The run without them was the slower by 9%, but two runs with them differ by as much, and it had a member set aside for four seconds. Its first and last seconds are like the others'.
6. **Every second has an update that waits 0.6 to 1.2 s.** We take those for locks at the worst machine, and for that machine's own workers. It was not traced.
7. **`bounded` is the worst gap,** at a third of `moves`, with all its wait in the commit.
8. **Two billion records change little.** They took 131 s to load, during which the worst machine was set aside and taken back five times. Another member trailed for most of the measurement, and the commit then took twice as long.

## Failures at peak

| Fault | Longest wait of an update | Millions of moves in each second from then on | Changes of map |
| --- | --: | --- | --: |
| A member is frozen for 3 s | 1.6 to 1.9 s on 61 machines, 2.0 and 2.1 s on two that were slow, and 2.2 s on its own | 3.6, 1.7, 4.5, 4.8, 4.4, 4.7, 3.8, 5.7 | 2 |
| A member is killed, and started again | 1.3 s | 2.9, 4.6, 3.6, 5.8 | 2, and one more for its rebuild |
| The sequencer is killed, and started again | 1.4 s | 2.7, 4.0, 4.0, 4.5, 5.6, 3.6, 5.3 | 4 |

From the seal to the new map took 0.1 to 0.3 s, with the tail applied and copied. The frozen member cost more than a crash, because it was given its whole second of lag while the locks of its shards waited for it.
So a member that is wholly silent is now set aside after 450 ms. That has not been run on many machines.

## The same on one quiet machine

These are release builds of `86a3dc2d` and 3f631199, three times in turn on 32 cores that ran nothing else. The first turn of each lost time to its host. None had a violation.

| | 3f631199 | Now | Target |
| --- | --- | --- | --- |
| Five nodes, M moves/s | 2.52, 3.32, 3.24 | 2.88, 3.31, 3.47 | No slower; 6 with the new engine |
| Their CPU-µs a move | 8.6, 7.3, 7.4 | 7.8, 7.2, 7.0 | Half |
| By the relay under TLS, M moves/s | 1.22, 1.47, 1.58 | 1.33, 1.50, 1.61 | |
| Their bytes a move | 1,020, 1,015, 1,015 | 571, 569, 570 | 620 |
| Twelve calm nodes under TLS, with four workers, thousand moves/s | 737, 941, 893 | 829, 857, 897 | No slower |
| The share of that which is kept with stalls of 300 ms | 35, 25, 36% | 38, 36, 35% | 70% |
| Move p99 then, ms | 325, 321, 300 | 298, 300, 300 | 60 |
| New maps then | 44, 37, 38 | 0, 0, 0 | 0 |

**On a quiet machine the stalls cost nearly as much as before.** On four crowded cores 58 to 85% was kept, but there the calm rate is a tenth of this. We take the cause to be the locks: one in twelve has its primary on the member that
stands still, so at 850,000 a second a window of 8,192 moves is full of those after about 120 ms. Fetch-and-add, which takes no lock, [kept 90%](partners.md). So this check waits for locks of two words.
