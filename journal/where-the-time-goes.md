# Where the time goes on 64 machines

## The questions

[The first look](going-round-on-64-machines.md) found that a move takes about 170 ms on a network of 2 ms, on machines that are half idle. It did not measure what they wait for.
Only the full size can show that, since the waits come from the slowest of many machines, and the cost from the number of peers.

1. At the customer's size, how long does each phase take beside the least that the machines could need, how long is its tail, and what do the machines do meanwhile?
2. How much of a trip of 27 ms is the network's own, and how much the relay's pacing? Which part of a cut takes the time?
3. What is the sequencer's machine busy with under `bounded`?

## Before the new engine

This is `66a5396a` with its defaults on 64 virtual machines of 8 cores, with 8 workers each, TLS and 2 billion records. It is one run, with 30 s of moving, and had no violation.
`scripts/where-time-goes` recorded it. **It was a bad draw:** a fifth of all time was stolen, and ten machines lost about half. The same code had made 5.7 million a second on a good one.

| Phase | The limit | Half / 90% / all done, s | Computing | Sending | On disk | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Found | About 1 s | 3.6 / 3.7 / 3.8 | 2% | 4% | 0 | 5% | 89% | The founders gather for 3 s. There is no tail. |
| Load | 40 s | 251 / 270 / **322** | 11% | 19% | 0 | 17% | 52% | Commits, with 1 MiB in flight for each worker, and 24 changes of map. The last three machines lost 41 to 48% to their hosts, and had as much to load as the others. |
| Move | 27 M a second | **3.25 M a second** | 23% | 21% | 0 | 20% | 36% | See below. It runs for a fixed time, so its tail is in the requests. |
| Audit | 13 s | 35.7 / 35.9 / 36.0 | 9% | 15% | 0 | 14% | 61% | Reads. All end at a barrier, which hides the tail. |

The shares are of all cores, from the kernel's counters, over each machine's own time in the phase. *Sending* is the kernel's time, most of which is the network's. The tunnel's own programs count as computing, and so does the recorder, at 1%.

**How the limits were counted.** Such machines carried 225 MB/s each in bare requests, or 14.4 GB/s together. A load sends three copies of 192 GB, and the audit reads one. A move of the prototype takes 530 bytes.
Its 4.6 CPU-µs would allow over 60 million, so bytes are the limit. The bare messages of this design carried 11 to 12 million on a draw like this one. A move needs four trips after its read, and a bare trip beside the load took 8.9 ms.

| Request | Typical | Slowest 1% | The limit | Mean waits, ms |
| --- | --: | --: | --: | --- |
| A move | 275 ms | 1,351 ms | 36 ms | 37 in the writer's queue, 32 for the lock, 73 for the posts, and **194 for the commit** |
| A read | 59 ms | 587 ms | 9 ms | 15 in the queue, 51 for the first trip, and 13 for later ones |
| A bare datagram beside them | 8.9 ms | 92 ms | 2 ms | |

| Machine, by its rate | Moves a second | Its typical move | Stolen | Idle | Its bare trip, typical / slowest 1% |
| --- | --: | --: | --: | --: | --- |
| The slowest | 22,918 | 621 ms | 49% | 29% | 40 / 121 ms |
| The seventh slowest | 34,128 | 468 ms | 48% | 21% | 27 / 144 ms |
| The median | 54,602 | 277 ms | 27% | 31% | 8 / 86 ms |
| The quickest | 64,648 | 251 ms | 0% | 60% | 4 / 72 ms |

On the median machine the workers took 1.2 cores, the agent 0.5, the relay 0.5, the node and its applier 0.2, and the tunnel 1.2.

Two shorter runs on 128 million records logged the parts of a trip and of a cut.

- **A cut waits for the slowest trio.** It was stored after 7 ms, and two thirds of the members had applied it after 25 to 45 ms. But it closed after 55 to 82 ms, when only six or seven still lagged. Some replica of every shard must apply it, and
  of 1,024 random trios, one nearly always lies among the slowest seven machines. Only one cut is open at a time, so a commit takes about two.
- **Quicker sweeps gain nothing.** With 3,500 writes a second a request waited 9 ms for its sweep and flew for 14. With 7,000 it waited 5 and flew for 16. Each setting ran twice for 3 s, in turn.
- **Setting a slow member aside costs more than it saves.** That happened every 12 s or so, and the rate then fell to a third for 2 to 3 s. Those seconds are the slowest 1%.
- **`bounded` made 1.5 million, against 2.7 for `moves`.** The arbiter took 36 to 44 ms of each cut, in series with the rest, and the sequencer's main thread was 80% busy.

**So the machines mostly wait, and the cure is in how they coordinate:** several cuts at once, few trios, locks that go round a slow primary, and no change of map for a member that holds nobody up.
The slowest four machines make 3% of the moves, so the slowest 1% cannot come within 200 ms until those have less to do. That is a reason for one engine on each machine, and for fewer bytes.

## Few trios, two lock words, columns and overlapping cuts

Each of these answers a wait that only many slow machines cause, so one machine cannot show what they gain. The question was what each gains by itself on 64 machines, and what is waited for then.

This draw lost 15 to 18% of its time, and one machine 67%. Each row is one run of 15 s on 128 million records, with a window of 2,048, and none had a violation. The raw files were lost, and these figures were noted from them.

| Build | M moves/s | Move p50 / p99, ms | Queue, lock, post, commit | Cores | Bytes a move |
| --- | --: | --- | --- | --: | --: |
| `66a5396a` | 3.52 | 191 / 768 | 11, 20, 42, 134 | 174 | 907 |
| `89b1b640`: few trios, two words and columns | 3.19 | 188 / 1,200 | 93, 40, 46, 59 | 152 | 915 |
| With overlapping cuts and pushed acknowledgements | **4.40** | 132 / 499 | 28, 28, 42, 55 | 196 | 1,004 |
| With the first stewards | 1.92 | 417 / 839 | **326**, 27, 33, 45 | 120 | 861 |
| `bounded`, without stewards | 2.20 | 292 / 814 | 56, 51, 38, 172 | | |

- Few trios more than halved the commit, but the rate fell, because the wait moved into the writers' queues. Overlapping cuts, which closed in 26 ms, took most of that away.
- A steward had been given one writer's share of the cluster's load, although it carries that of eight. One machine had not shown that.
- Under `bounded` the sequencer's thread still took 0.87 of a core, and 31 ms to draft a cut.
- A read took 8 ms in its queue, 34 for its first trip and 11 for later ones. A bare datagram took 6.7 ms, and 86 ms for the slowest 1%.
- `louvain` of 125 million vertices and 625 million edges took 102 s: 26 to deal out, 28 and 22 for the first two levels, 9 for the pass again, and 16 to connect.

**So two thirds of a move's wait now come before its commit.**

## The next questions

Stewards now have their workers' shares, and the client, the relay, the sequencer and `louvain` have been changed for the waits above. On one machine the cores are full, so waits and the slowest machines do not show.
Do stewards gain on 64 machines, with which window, and what is waited for then, under `moves`, `bounded`, large calls and `louvain`?

### A third look, on the worst draw yet

A quarter of all time was stolen, and seven machines lost over half. A bare datagram beside the load took 12 ms, and 125 ms for the slowest 1%. Each row is one run on 128 million records, of 12 to 36 s, and none had a violation.

| Build | Window | M moves/s | Move p50 / p99, ms | Queue, lock, post, commit | Longest wait, s | Cores | Bytes a move | Maps |
| --- | --: | --: | --- | --- | --: | --: | --: | --: |
| `66003892` | 2,048 | 2.89 | 219 / 755 | 66, 55, 65, 59 | 2.6 | 149 | 986 | 2 |
| The same without stewards | 2,048 | 2.70 | 232 / 835 | 1, 46, 73, 142 | 3.4 | 175 | 1,142 | 2 |
| `66003892` | 4,096 | 1.67 | 881 / 2,198 | **729**, 101, 59, 83 | 4.4 | 130 | 963 | 3 |
| `66a5396a` | 2,048 | 1.46 | 338 / 2,097 | 169, 53, 97, 212 | 5.5 | 139 | 1,110 | 11 |
| `66003892`, `bounded` | 2,048 | 1.37 | 499 / 1,099 | **301**, 80, 60, 91 | 2.4 | 134 | 1,242 | 2 |
| `66003892`, with the sweeps below | 1,024 | 2.14 | 150 / 371 | 4, 24, 56, 73 | 1.9 | 141 | 977 | 2 |

- **The stewards were still held to too small a share.** The first run was flat at 2.3 million for 7 s, and then made 3.3 to 3.9. The 512 loaders still counted as busy, and a move's load was counted nearly twice.
  With the larger window a steward handed updates back, which kept its workers busy, and so its share small, for good.
- **Fewer packets gain, even with a small window.** The relay's writes a second took turns of 3 s, three each. With 2,000 the cluster made 2.2 to 2.6 million, with 3,500 2.0 to 2.6, with 7,000 1.9 to 2.0, and with 14,000 1.8 to 1.9.
  The guess had been that quicker sweeps would shorten the trips. But the tunnel's threads woke 15,000 times a second, and waited for a core five times as long as they ran.
- `louvain` of 125 million vertices took 109 s, with 6.6 billion reads.

## The customer's load

The shares have been mended, and the relay has changed. Only the full size can answer these.

1. With 2 billion records and for five minutes, what do the defaults make, beside a short run of 3f631199? Where does the time go?
2. How long do others wait when a member is frozen at that load, when workers are paused and killed, and when the sequencer's machine and another are destroyed? How long does the rebuild take?
3. Which budget of writes is best for the relay, and what do `bounded`, large calls and `louvain` make?

### The fourth look

This is `aa2d1790` with the store's defaults, TLS and no redo log, on 64 machines of 8 cores with 8 workers each. The draw lost 13 to 16% of its time, and its worst machines over 40%. No run had a violation.

**Five minutes on 2 billion records, with a window of 2,048: 6.46 million moves and 45.4 million reads a second. The slowest 1% of moves took 388 ms, which misses the 200.**

| Phase | The limit | Half / 90% / all done, s | Computing | Sending | On disk | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Found | About 1 s | 2.9 / 2.9 / 3.1 | 2% | 3% | 0 | 2% | 93% | The founders gather. |
| Load | 40 s | 75 / 83 / **89** | 20% | 20% | 0 | 11% | 49% | Commits. The last three machines lost 28 to 43% to their hosts, and had as much to load as the others. |
| Move | 27 M a second | **6.46 M a second** | 21% | 22% | 0 | 16% | 41% | Trips, each of which waits for a sweep, and the commits while a member trails. |
| Audit | 13 s | 18.7 / 18.8 / 19.0 | 8% | 15% | 0 | 11% | 66% | Reads. All end at a barrier. |

| Request | Typical | Slowest 1% | The limit | Mean waits, ms |
| --- | --: | --: | --: | --- |
| A move | 93 ms | 388 ms | 22 ms | 1 in the queue, 11 for the lock, 35 for the posts, and 62 for the commit |
| A read | 37 ms | 147 ms | 5 ms | 4 in the queue, 29 for the first trip, and 6 for later ones |
| A bare datagram beside them | 5.4 ms | 74 ms | 2 ms | |

The slowest machine made 62,000 moves a second with 43% stolen, the median one 106,000, and the quickest 118,000.

**The tail is a member that trails.** Calm stretches made 7 to 8.3 million. But a slow machine stalled for 0.5 to 1 s and was set aside five times, which took 13 changes of map with its returns.
While one trailed, the rate was 2.5 to 4 million for 45 s, and 5 to 6 million for 30 s. The longest wait was 5.1 s, with no fault but the hosts' own.

These ran on the same machines, once each, on 128 million records.

| Run | Seconds | M moves/s | M reads/s | Move p50 / p99, ms | Queue, lock, post, commit | Cores | Bytes a move |
| --- | --: | --: | --: | --- | --- | --: | --: |
| Window 4,096 | 12 | **10.36** | 82.5 | 102 / 268 | 1, 19, 39, 46 | 191 | 821 |
| Window 2,048, while [settings took turns](bytes-of-a-move.md) | 73 | 6.30 | 48.4 | 81 / 241 | 1, 17, 42, 27 | 139 | 767 |
| `3f631199`, window 2,048 | 15 | 2.77 | 21.4 | 253 / 612 | 11, 19, 76, 170 | 117 | 1,432 |
| `--call 4096` | 12 | 4.50 | 34.1 | 344 / 784 | 1, 48, 25, 22 | 81 | 762 |
| `bounded`, window 2,048 | 12 | 3.07 | 25.7 | 158 / 1,418 | 19, 41, 42, 121 | 127 | 1,030 |

- On this draw the default budget of writes beat all smaller ones. So the third look's gain holds only where the hosts are overloaded.
- A large call waits about 250 ms more than its mean row.
- `bounded` made 4.6 million until a member was set aside.
- `louvain` of 125 million vertices took 78.6 s, of which 13.9 went into finding the pieces.

**Faults at that load,** on 2 billion records, in one run of 150 s. The machines were cut off from the rest and then destroyed, within 1.3 s. Nothing was lost, and no update was half made or left unknown.

| Fault | Rate before | Longest wait on other machines (aim 2 s) | 80% of the rate after (aim 5 s) | Three copies after (aim 60 s) |
| --- | --: | --: | --- | --- |
| A member is frozen for 3 s. | 4.3 M | 3.1 s | 2.2 s | |
| Four workers are paused for 4 s, and two are killed. | 5.6 M | 1.9 s in the next 18 s, against 1.6 s just before | 5.1 s | |
| The sequencer's machine and another are destroyed. | 6.2 M | 3.2 s | Not in the 64 s that were left, which kept 35% | 67 s |

### The fifth look

A member of a large cluster may now lag for 2 s, and is taken back at once. The question was whether that ends the tail above, on a second draw. It lost 14% of its time, like the last, but its bare trips took half as long again.

**`cc6ea5da` made 5.09 million moves and 35.8 million reads a second for five minutes on 2 billion records, with a p99 of 411 ms.** The threads' counters showed why: the steward of updates had run on only 7 machines of 64.
Those were the last to finish loading. The others had waited for over 27 s, and a client's rests move its deadlines, which the test for enough time took for a timeout that had run out. So they never entrusted an update again.
The run with faults above had the same trouble on 37 machines, which nobody had noticed. What does the same run make on the same machines once that is mended?

**`aecc7c16` made 5.27 million moves and 37.1 million reads a second, with a p99 of 738 ms.** All 64 stewards ran, and a move took 31 CPU-µs where it had taken 37. But the draw had worsened: 17% was stolen, and one machine's bare trips took 495 ms at their slowest 1%.

| Phase | The limit | Half / 90% / all done, s | Computing | Sending | On disk | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --: | --- |
| Found | About 1 s | 3.9 / 4.0 / 4.4 | 2% | 3% | 0 | 5% | 90% | The founders gather. |
| Load | 40 s | 163 / 172 / **194** | 15% | 18% | 0 | 17% | 50% | Commits, through 14 changes of map. The last three machines lost 46 to 48% to their hosts. |
| Move | 27 M a second | **5.27 M a second** | 24% | 22% | 0 | 17% | 37% | Trips, 14 more changes of map, and a rebuild that lasted throughout. |
| Audit | 13 s | 25.9 / 26.0 / 26.1 | 9% | 14% | 0 | 13% | 64% | Reads. All end at a barrier. |

A move took 111 ms typically: 4 in the queue, 16 for the lock, 45 for the posts and 67 for the commit, as means. A read took 43 ms, and 203 for the slowest 1%. The longest wait was 11.5 s, with no fault but the hosts' own.

These ran once each on the same machines, on 128 million records, with `cc6ea5da` unless they say otherwise. No run had a violation.

| Run | M moves/s | Move p50 / p99, ms | Queue, lock, post, commit | Longest wait, s |
| --- | --: | --- | --- | --: |
| Window 4,096 | 6.69 | 166 / 455 | 1, 31, 60, 80 | 1.7 |
| `3f631199`, window 2,048 | 2.64 | 285 / 505 | 11, 22, 77, 175 | 1.3 |
| `bounded`, window 2,048 | 1.52 | 382 / 2,164 | 14, 63, 75, 298 | 6.3 |

`louvain` of 125 million vertices took 93 s there.

## What stands in the way

1. **The load sets members aside, and one of them is then replaced.** In both runs of the fifth look that happened before the first move, so a rebuild ran for all five minutes. Its spares are on the commits' path: a commit took 67 to 88 ms, against 27 on a whole cluster.
   The same cost leaves 35% of the rate after two machines are lost.
2. **The longer lag has shown no gain, and taking a member back at once may do harm.** One machine was set aside and taken back four times in 45 s, and the rate was 1 to 5 million meanwhile. The two policies have not run in turn on one draw.
3. **A trip waits for a sweep.** It takes 29 to 35 ms where a bare one takes 5 to 7. More sweeps cost packets, which lost on the worst draw.
4. **The sequencer's thread and link** bound `bounded`, and the slowest holder of a lock bounds a large call.

## What the tail is made of

The simulator's weather gives a p99 of 114 ms where calm real machines give 241, so it cannot say what the rest is. And no local run has made a load set members aside.

1. Which stage do the slowest 1% of moves and large calls wait in, on which machines, and how does that change with the relay's pacing?
2. What does the detector hold against the members that it sets aside while 2 billion records are loaded?

### The sixth look

This draw lost only 2 to 5% of its time, and its worst machines 20 to 40%. `adaacbe0` loaded 2 billion records in 87 s and set nobody aside, so the second question stayed open.
It then made **7.88 million moves and 55 million reads a second for 10 s, with a p99 of 143 ms**: 7 for the lock, 28 for the posts and 50 for the commit, as means.

On 128 million records, more writes of the relay lost: 6.3 to 6.8 million with 3,500 a second, 5.2 to 6.2 with 5,000, and 4.6 to 5.3 with 7,000. The guess had been that a good draw would want more.
**The queue is in the sequencer's link.** That machine's bare trips took twice the median's, and a commit crosses its link six times. Of the slowest moves, 45% had lost a lock, and 40% were the four slowest machines' own.

The next questions are these.

1. Which ways of sparing the sequencer's link, and of ending the wait of a lock's losers, gain by themselves?
2. What do the arbiter's stocktaking and `louvain`'s fewer meetings gain?
3. Is the rate kept after machines are lost, now that the steadiest members are the spares?

### The seventh look

This draw lost 7% of its time, and one machine up to 64%. The relay's and the arbiter's settings took turns, and their own entries have those figures. These are single runs of `f3a92c5e`, and none had a violation.

| Run | M moves/s | Move p50 / p99, ms | Queue, lock, post, commit | Longest wait, s |
| --- | --: | --- | --- | --: |
| `moves`, 128 million records, 12 s | 5.64 | 108 / 375 | 1, 20, 34, 58 | 2.4 |
| `bounded`, the same, 16 s | 2.92 | 207 / 1,560 | 27, 28, 34, 144 | 5.2 |
| `moves`, 2 billion records, 140 s with the faults below | 6.64 | 86 / 310 | 15, 11, 31, 45 | 3.7 |

`louvain` of 125 million vertices took **53.1 s**. Loading 2 billion records took 108 s, and set nobody aside. Calm stretches of the long run made 7 to 8.5 million a second.

| Fault | Rate before | Longest wait on other machines | 80% of the rate after | Three copies after |
| --- | --: | --: | --- | --- |
| A member is frozen for 3 s. | 7.0 M | 2.6 s | 5.2 s | |
| A witness and another are cut off and killed. The sequencer was meant, but its role had just moved. | 7.9 M | 2.1 s | 35 s, with 50% until then | 35 s |

## The final code

Only the full size can show whether the final core carries the customer's load for five minutes, on two draws. The same machines also answer these.

1. What do 3f631199, a larger window, large calls, `bounded` and `louvain` make there?
2. How long do others wait when a member is frozen, when workers are paused and killed, and when the sequencer's machine and another are destroyed?
3. What does the redo log cost on 256 million records? The machines' disks are too small for 2 billion.

### The eighth and ninth looks

Both ran `6f7c4fcd`, whose data path is the final one. The eighth draw lost 17% of its time, and the ninth 20%, each with several machines near one half. No finished run had a violation. [The manual](../docs/performance.md) has every rate.

**Five minutes on 2 billion records made 6.03 and 5.68 million moves a second, with a p99 of 333 and 308 ms.** So the rate is met once, and the 200 ms never.

| Phase | The limit | Half / 90% / all done, s | Computing | Sending | Stolen | Waiting | What for, and why the last were last |
| --- | --- | --- | --: | --: | --: | --: | --- |
| Load, eighth | 40 s | 118 / 139 / **165** | 14% | 19% | 14% | 53% | Commits. The last three lost 29 to 48%. |
| Load, ninth | 40 s | 141 / 172 / **196** | 12% | 18% | 20% | 50% | The same, with 38 to 47%. |
| Move, eighth | 27 M a second | **6.03 M a second** | 24% | 22% | 17% | 37% | As means: 2 ms in the queue, 11 for the lock, 44 for the posts, 53 for the commit. |
| Move, ninth | 27 M a second | **5.68 M a second** | 24% | 22% | 20% | 35% | 0, 10, 47 and 56 ms. |
| Audit | 13 s | 23, and 31 | 8 to 10% | 13 to 15% | 11 to 14% | 65% | Reads. |

- **The changes of map have nearly gone.** The eighth set one member aside in five minutes, and the ninth none. The fifth look had 28 changes and a rebuild. The longest waits were 5.7 s, of a read, and 3.2 s.
- **What is left is the slow machines' own moves.** The typical move of the three slowest took 166 to 220 ms, and they make over 2% of all. Their bare trips take 19 to 26 ms, and 100 to 210 for the slowest 1%.
  So no quorum can bring the 1% within 200 ms there. Those machines would have to be given less work, or a move fewer trips.
- `bounded` made 69 and 67% of `moves`, and 3f631199 made 28 and 43%.
- **Large calls made 3.25 and 2.96 million, where the sixth draw made 4.7.** They follow the slowest holder of a hot lock. The builds were not raced on one draw, so the early locks and the longer sweeps are not cleared.
- `louvain` took 77 and 70 s, against 53 on the seventh draw. Whether the paced loads cost it anything was not measured.
- With the redo log, 256 million records made 4.70 million, with 23% stolen. No run of that size went without it. A node's folder had 1.7 GB afterwards, and `durable` was not recorded.
- **The eighth draw's run with faults gave nothing.** One machine lost 60% of its time, and its single loading thread was two minutes behind the rest. The faults had been timed by the first machine, and fell into the load.
  An attempt to lengthen the run's time limit then stalled it.

The ninth draw ran the faults on 2 billion records, with 22% stolen. Nothing was lost or left unknown. Of the killed workers' 1,526 updates in doubt, 1,361 had committed, and none was half made.

| Fault | Rate before | Longest wait on other machines, and on the median one (aim 2 s) | 80% of the rate after (aim 5 s) | Three copies after (aim 60 s) |
| --- | --: | --: | --- | --- |
| A member is frozen for 3 s. | 5.0 M | 3.3 s, 2.7 s | 2.3 s | |
| Four workers are paused for 4 s, and two are killed. | 4.8 M | 1.7 s, 1.1 s | At once | |
| The sequencer's machine and another are destroyed. | 5.2 M | **5.3 s**, 3.1 s | Not in the 74 s that were left, which kept 41% | 81 s |

So on a bad draw the failover is no better than at the fourth look, and one wait broke the 5 s. Since 64 machines have not held, 256 were not tried.

## One machine

`6f7c4fcd` ran in turn with 3f631199 on 32 quiet cores. [The baseline](baseline.md#beside-44fef260) has its own entry.

| Work | 3f631199 | `6f7c4fcd` |
| --- | --- | --- |
| `moves`, M a second | 3.18, 3.00, 3.18 | 3.87, 3.54, 3.36 |
| Its CPU-µs a move | 7.7, 8.0, 7.7 | 6.5, 7.0, 7.3 |
| By the relay under TLS | 1.63, 1.48, 1.37 | 1.89, 1.67, 1.74 |
| Its CPU-µs a move | 11.9, 12.9, 12.5 | 9.9, 9.9, 10.7 |
| `bounded` | 2.35, 2.01, 2.05 | 2.56, 2.23, 2.16 |
| A lone move, ms | 0.96, 0.98, 0.98 | 0.79, 0.83, 0.91 |
| By the relay under TLS | 2.07, 1.85, 1.81 | 1.53, 1.59, 1.55 |
| Twelve calm nodes, thousands a second | 945, 928, 898 | 879, 915, 887 |
| The share kept with stalls of 300 ms | 28, 30, 27% | 67, 64, 64% |
| Its p99, ms, and new maps | 306 to 323, and 34 to 45 | 30 to 31, and none |

The share under stalls has fallen below the aim of 70%, which an earlier build met. The cause was not looked for.

Before that, `0dc8cf44` ran in turn with 3f631199 on 32 quiet cores, with five nodes and three runs of 4 s each.

| Work | 3f631199, M a second | Now | 3f631199, CPU-µs a move | Now |
| --- | --- | --- | --- | --- |
| `moves` | 3.12, 3.13, 3.42 | 3.66, 3.61, 3.77 | 7.7, 7.8, 7.2 | 6.8, 7.0, 6.7 |
| By the relay under TLS | 1.54, 1.56, 1.48 | 1.84, 1.93, 1.89 | 11.3, 11.7, 11.5 | 10.4, 10.7, 10.6 |
| `bounded` | 2.14, 2.26, 2.37 | 2.53, 2.48, 2.45 | 10.2, 9.8, 9.5 | 9.0, 9.1, 9.1 |

Before the stewards, but with two lock words and overlapping cuts, twelve nodes with stalls of 300 ms kept 74, 72 and 71% of their calm rate, with a p99 of 27 to 28 ms. `66a5396a` kept 36%, at 302 ms.
Calm, they made 741,000 to 822,000 a second against its 809,000 to 840,000. Neither has been measured again.
