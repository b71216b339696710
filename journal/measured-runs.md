# The measured runs

These are the runs behind [docs/performance.md](../docs/performance.md), with the earlier ones that they replaced. Each tells of the code of its commit, and so do the words "now" and "today" beside it.

Every run has three replicas, the agent at `mild`, real sockets between separate processes, and every answer
checked. [benchmarks.md](../docs/benchmarks.md) describes the workloads. No run below had a violation.

## One machine

**`moves` commits 3.6 million moves a second, with the slowest 1% within 11 ms. That is 25 times Redis**, and 2.8 times
its moves per CPU-second. Those are medians of nine runs, which gave from 3.1 to 3.9 million.

![Moves a second on each workload, beside the baseline and Redis](../docs/plots/one-machine.svg)

Virtual machines with 32 AMD EPYC cores that ran nothing else, though their hosts did. Five nodes, 10 million records,
and default settings. `moves` and Redis were measured for 10 s, and the other workloads for 4. There were two series
of three turns, each alternating with `b1d7c7b`. The first, of `b86d12c`, ran everything. The second, of `a87aee0`, ran
`moves` and the overload twice a turn, and Redis, `lone` and Louvain once. Lists below are in the order of the runs.

    apt-get install redis-server; pip install networkit
    cargo build --release
    scripts/measure                       # `farline bench`, `tools/peers/run.sh 0-31 10000000 10`, and the rest
    scripts/overload
    git worktree add ../baseline 51cda9f
    (here=$PWD; cd ../baseline && cargo build --release && "$here/scripts/measure" moves workloads lone)
    scripts/plot-one-machine              # draws the tables of this page

| aim | every run | met |
| --- | --- | --- |
| `moves` at 20 times Redis in the same turn | 21.0, 23.8, 24.7, 23.5, 27.1, 20.5, 25.0, 24.6, 25.2 | yes |
| twice its moves per CPU-second | 2.5, 2.7, 2.8, 2.9, 3.1, 2.6, 2.8, 2.8, 2.9 | yes |
| the slowest 1% within 20 ms | 13.2, 10.7, 10.6, 12.8, 9.8, 13.9, 10.1, 9.8, 9.5 | yes |
| `moves` and `hot-total` at 80% of `uniform` | 115, 113, 113%; and 106, 118, 123% | yes |
| `contended` with 64 workers at a tenth of `uniform` | 25, 26, 26% | yes |
| and at 70% of its rate with 8, with no wait over 1 s | 141, 143, 140%; the longest wait of a transfer was 39 ms | yes |
| a million records from one state within 2 s, under load | the slowest took 209, 208, 214 ms | yes |
| a lone read within 3 bare round trips (87, 80, 80, 90, 81, 83 µs) | 1.6, 1.8, 1.9, 1.7, 2.0, 1.8, by medians | yes |
| a lone move within 10 | 8.1, 8.7, 9.0, 8.3, 9.0, 8.6 | yes |
| an idle node under 5% of a core | at most 0.88, 1.05, 1.55% | yes |
| offered twice its rate, it keeps 90% | 119, 84, 54, 113, 96, 98, 99, 101, 98% | **in seven of nine** |
| the same [later](#under-overload), of the better of the runs before and after | 101, 97, 105, 99, 88, 86, 100, 91, 101% | **in seven of nine**; the host took over a core in both misses |
| `louvain` on 30 M edges within 3 times PLM (2.5, 2.9, 3.3 s) | 4.9, 5.2, 8.3 s, which is 2.0, 1.8, 2.5 times; then 5.0, 4.9, 4.8 s without PLM | yes |

Commit 35639b1 and the code before the work on cuts, overload and slow members (128d84c) were timed alternately four times each. `moves` made 3.55, 3.70, 3.74 and 3.66 M against
3.42, 3.63, 3.72 and 3.78, with the slowest 1% within 10.8 and 11.9 ms. A lone move took 0.68 to 0.76 ms against 0.70 to 0.77, and Louvain 4.8 to 4.9 s in both.
The later work on stalled links [cost nothing that shows](stalled-links.md#the-cost).

Louvain's modularity was 0.699, and PLM's 0.698 to 0.699. Against the best run of Redis in either series, 155,194,
the median of `moves` is 23.5 times and its worst run 19.9.

### Under overload

**With default settings, overload costs next to nothing. What the host takes costs much**, with or without overload.
Here are single seconds of `e6c0741`, in millions of moves, by how many cores the host took in that second:

| cores taken | up to 0.2 | 0.3 to 0.5 | 0.6 to 0.9 | 1.0 to 1.9 | 2.0 to 3.4 | more |
| --- | --- | --- | --- | --- | --- | --- |
| closed loop: mean (seconds) | 3.60 (84) | 3.31 (20) | 3.11 (9) | 2.90 (19) | 2.45 (4) | 1.92 (14) |
| offered twice that | 3.59 (26) | 3.23 (3) | 3.06 (5) | 2.77 (12) | 2.48 (4) | |

So a run can still fall below 90% of the best rate, as three of the five `plain` runs of `e6c0741` did. The rate does not sink over
a minute, and is back within 2 s of a pause or of busy loops. With the largest window it used to keep 72 to 84%.
[Since a fix](overload.md) it keeps 97 to 105% on a quiet host, and twice the window 88 to 94%.
**With twice the workers on the same 32 cores it keeps only 72 to 78%.** No node was dropped in any run.

    scripts/overload plain long pause hog wide widest crowd

`long` lasts a minute. `pause` stops two nodes and a worker for 300 ms each, and `hog` runs 8 busy loops for 3 s; their rates include
those seconds. `wide` has a window of 5,600, `widest` of 65,536, and `crowd` has 24 workers. Each overload lies between two
closed loops with default settings. Rates are millions of moves a second, with the cores that the host took in brackets. Refusals are
a share of the moves, and memory is the largest process's in the last second.

`e6c0741`, on a host that was busy at first:

| way | before | overloaded | after | kept, of each | refused | p99 ms | node, worker MiB |
| --- | --- | --- | --- | --- | --: | --: | --- |
| `plain` | 3.24 (0.4) | 2.85 (1.3) | 2.90 (1.3) | 88, 98% | 8.8% | 14 | 988, 34 |
| `wide` | 2.90 (1.3) | 3.25 (0.3) | 3.16 (0.7) | 112, 103% | 10.2% | 17 | 995, 44 |
| `widest` | 3.16 (0.7) | 2.95 (1.2) | 3.51 (0.2) | 94, 84% | 10.2% | 18 | 1,084, 63 |
| `pause` | 3.51 (0.2) | 2.21 (3.3) | 2.09 (4.3) | 63, 106% | 8.9% | 25 | 990, 38 |
| `plain` | 2.09 (4.3) | 2.69 (1.9) | 3.11 (0.9) | 128, 86% | 8.9% | 16 | 990, 38 |
| `wide` | 3.11 (0.9) | 2.46 (3.3) | 2.19 (3.8) | 79, 112% | 10.7% | 27 | 997, 50 |
| `widest` | 2.19 (3.8) | 3.51 (0.1) | 3.61 (0.1) | 160, 97% | 9.9% | 13 | 1,083, 56 |
| `hog` | 3.61 (0.1) | 3.23 (0.2) | 3.68 (0.1) | 90, 88% | 8.7% | 15 | 989, 38 |
| `plain` | 3.68 (0.1) | 3.68 (0.0) | 3.67 (0.1) | 100, 100% | 8.6% | 10 | 987, 28 |
| `wide` | 3.67 (0.1) | 3.22 (0.2) | 3.44 (0.2) | 88, 94% | 10.2% | 16 | 996, 46 |
| `widest` | 3.44 (0.2) | 3.61 (0.0) | 3.60 (0.0) | 105, 100% | 9.9% | 14 | 1,083, 57 |
| `crowd` | 3.60 (0.0) | 2.69 (0.0) | 3.44 (0.2) | 75, 78% | 12.2% | 33 | 1,013, 43 |
| `plain` | 3.44 (0.2) | 3.27 (0.3) | 3.59 (0.0) | 95, 91% | 8.7% | 12 | 990, 34 |
| `plain` | 3.59 (0.0) | 3.66 (0.0) | 3.61 (0.0) | 102, 101% | 8.7% | 10 | 989, 30 |

`128d84c`, before the fix, on another machine:

| way | before | overloaded | after | kept, of each | refused | p99 ms | node, worker MiB |
| --- | --- | --- | --- | --- | --: | --: | --- |
| `plain` | 3.09 (0.6) | 3.13 (0.5) | 3.08 (0.5) | 101, 101% | 8.7% | 12 | 984, 33 |
| `pause` | 3.08 (0.5) | 2.90 (0.6) | 2.97 (0.7) | 94, 98% | 8.7% | 14 | 986, 34 |
| `hog` | 2.97 (0.7) | 2.86 (0.5) | 3.20 (0.4) | 96, 89% | 8.8% | 16 | 989, 39 |
| `wide` | 3.20 (0.4) | 2.97 (0.7) | 3.21 (0.4) | 93, 92% | 11.3% | 22 | 999, 58 |
| `widest` | 3.21 (0.4) | 2.37 (0.4) | 3.20 (0.4) | 74, 74% | 31.2% | 237 | 1,103, 111 |
| `crowd` | 3.20 (0.4) | 2.31 (0.5) | 3.19 (0.3) | 72, 73% | 12.2% | 40 | 1,021, 46 |
| `plain` | 3.19 (0.3) | 3.08 (0.5) | 3.02 (0.7) | 97, 102% | 8.7% | 13 | 999, 34 |
| `long` | 3.02 (0.7) | 3.18 (0.3) | 3.03 (0.5) | 105, 105% | 8.7% | 12 | 999, 36 |
| `pause` | 3.03 (0.5) | 3.01 (0.3) | 3.25 (0.3) | 100, 93% | 8.7% | 13 | 1,000, 33 |
| `hog` | 3.25 (0.3) | 3.11 (0.2) | 3.36 (0.2) | 96, 93% | 8.7% | 15 | 1,001, 37 |
| `plain` | 3.36 (0.2) | 3.34 (0.1) | 3.29 (0.2) | 99, 102% | 8.6% | 11 | 999, 31 |

Before the fix, and with its first limit of 3,072, timed alternately on an idle machine:

| commit | closed | `wide` | closed | `widest` | closed | p99 ms of the two | `louvain`, s |
| --- | --- | --- | --- | --- | --- | --- | --: |
| `b69d217` | 3.47 (0.1) | 3.27 (0.3) | 3.49 (0.1) | 2.61 (0.1) | 3.48 (0.1) | 22, 255 | 5.4 |
| `4c21e4a` | 3.59 (0.1) | 3.26 (0.1) | 3.61 (0.1) | 3.29 (0.2) | 3.68 (0.0) | 12, 13 | 5.1 |
| `b69d217` | 3.65 (0.0) | 3.55 (0.0) | 3.63 (0.0) | 2.68 (0.1) | 3.70 (0.1) | 18, 237 | 5.0 |
| `4c21e4a` | 3.66 (0.0) | 2.88 (1.9) | 3.53 (0.1) | 3.32 (0.1) | 3.20 (1.5) | 32, 12 | 5.6 |
| `b69d217` | 3.53 (0.1) | 3.39 (0.1) | 3.63 (0.0) | 2.83 (0.0) | 3.35 (1.4) | 25, 236 | 5.9 |
| `4c21e4a` | 2.71 (3.1) | 3.14 (1.5) | 3.68 (0.0) | 3.31 (0.0) | 1.97 (5.7) | 28, 12 | 5.0 |

In the first nine runs it committed 3.79, 3.06, 1.95, 3.69, 3.63, 3.02, 3.75, 3.83, 3.83 million moves a second, with the
slowest 1% within 10, 15, 24, 10, 10, 14, 10, 9, 10 ms. No node was dropped. Over three samples in each run, the largest
node grew by at most 2 MiB, to under 1 GiB, and the largest worker by 4 MiB, to 34. The backlog waits in the benchmark,
which keeps to its window. In the second series the two slow runs of `moves` and the one slow overload each lost 8 to 10 core-seconds to the host,
and the others at most 1.1.

Both misses are from the first series. They came over a minute after the rate that they were held against, and the host's share was not noted, so
their cause cannot be proved. They look like the host's doing: the worse one made 1.95 million at a p99 of 24 ms, and the last closed
loop above 1.97 million at 25 ms.

### Against the baseline

Medians. A is the baseline, commit `51cda9f`, and B is what ships; [the journal](race.md) compares them. A's runs are from an
earlier series, on another machine of the same kind.

| workload | A, moves/s | B, moves/s | B over A | A, move p99 ms | B, move p99 ms |
| --- | --: | --: | --: | --: | --: |
| `moves` | 64,274 | 3,646,157 | 57 | 3,288 | 10.6 |
| `uniform` | 1,048,412 | 3,223,476 | 3.1 | 32.6 | 12.2 |
| `hot-total` | 14,579 | 3,809,731 | 261 | 4,161 | 9.4 |
| `contended` | 10,757 | 693,934 | 65 | 3,439 | 3.9 |
| `contended --workers 8` | 17,064 | 584,258 | 34 | 1,061 | 3.1 |
| `contended --workers 64` | 3,072 | 835,600 | 272 | 11,005 | 18.4 |
| `big-reads` | 60,194 | 2,495,000 | 41 | 3,238 | 17.3 |
| `lone` | 1,734 | 1,124 | 0.65 | 0.61 | 1.1 |

The host was busy during the baseline's first two turns, which flatters these ratios. The fair one is **42**, from the
code at `f705498`, timed alternately with the baseline on an idle machine, for 6 s each:

| | the baseline | `f705498` | ratio of medians |
| --- | --- | --- | --: |
| `moves` | 84,360; 84,155; 89,063 | 3,476,609; 3,568,535; 3,591,336 | 42 |
| its slowest 1%, ms | 2,718; 2,785; 2,651 | 10.9; 10.1; 10.4 | |
| `uniform` | 1,181,468; 1,259,508; 1,256,565 | 3,045,054; 3,239,772; 3,304,411 | 2.6 |
| `louvain` on 30 M edges, s | | 5.0; 4.8; 4.9 | |

### Every run

| workload | moves/s | refused/s | records read/s | move p50 ms | p99 | max | read p50 ms | p99 | cores | bytes a move |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `moves` | 3,175,577 | 280,277 | 23,154,066 | 6.8 | 13.2 | 43.0 | 2.5 | 5.7 | 24.2 | 1,352 |
| | 3,646,157 | 317,615 | 26,558,793 | 6.0 | 10.7 | 32.0 | 2.3 | 4.7 | 25.3 | 1,347 |
| | 3,628,270 | 315,075 | 26,417,808 | 6.0 | 10.6 | 37.6 | 2.4 | 4.8 | 25.2 | 1,348 |
| | 3,280,145 | 285,889 | 23,897,002 | 6.5 | 12.8 | 35.2 | 2.5 | 5.6 | 23.5 | 1,350 |
| | 3,775,775 | 325,399 | 27,468,823 | 5.8 | 9.8 | 34.2 | 2.3 | 4.5 | 25.3 | 1,347 |
| | 3,089,331 | 271,190 | 22,521,984 | 6.9 | 13.9 | 45.2 | 2.6 | 6.2 | 22.9 | 1,353 |
| | 3,771,038 | 325,216 | 27,442,170 | 5.8 | 10.1 | 25.6 | 2.2 | 4.6 | 25.2 | 1,346 |
| | 3,805,996 | 328,663 | 27,701,572 | 5.8 | 9.8 | 31.0 | 2.2 | 4.5 | 25.2 | 1,348 |
| | 3,907,399 | 338,275 | 28,446,495 | 5.6 | 9.5 | 27.3 | 2.1 | 4.4 | 25.4 | 1,348 |
| `uniform` | 2,762,178 | 7,236 | 18,495,168 | 9.6 | 16.0 | 35.9 | 2.1 | 5.5 | 22.6 | 1,307 |
| | 3,223,476 | 8,622 | 21,586,084 | 8.5 | 12.2 | 24.9 | 1.7 | 4.0 | 24.9 | 1,307 |
| | 3,224,765 | 8,704 | 21,598,812 | 8.5 | 12.0 | 24.8 | 1.7 | 4.0 | 24.6 | 1,308 |
| `hot-total` | 2,922,146 | 259,902 | 21,260,840 | 7.3 | 14.5 | 41.9 | 2.7 | 6.4 | 22.3 | 1,182 |
| | 3,809,731 | 326,181 | 27,633,525 | 5.6 | 9.4 | 26.7 | 2.5 | 4.5 | 25.0 | 1,174 |
| | 3,958,248 | 338,673 | 28,708,685 | 5.4 | 9.0 | 23.4 | 2.4 | 4.4 | 25.0 | 1,173 |
| `contended` | 611,793 | 378,564 | 58,322 | 3.1 | 4.4 | 6.5 | 0.34 | 0.87 | 10.8 | 413 |
| | 693,934 | 427,678 | 59,980 | 2.7 | 3.9 | 8.0 | 0.30 | 0.77 | 10.9 | 409 |
| | 726,955 | 446,173 | 60,373 | 2.6 | 3.7 | 8.6 | 0.29 | 0.77 | 10.7 | 407 |
| `contended --workers 8` | 498,837 | 306,568 | 41,595 | 2.5 | 3.7 | 6.3 | 0.30 | 0.78 | 9.3 | 417 |
| | 584,258 | 358,020 | 42,582 | 2.2 | 3.1 | 7.3 | 0.26 | 0.68 | 9.2 | 412 |
| | 609,067 | 373,443 | 42,794 | 2.1 | 3.0 | 7.9 | 0.26 | 0.67 | 9.1 | 411 |
| `contended --workers 64` | 702,851 | 453,702 | 218,323 | 14.0 | 21.5 | 38.5 | 1.1 | 4.1 | 19.4 | 463 |
| | 835,600 | 536,924 | 228,278 | 11.8 | 18.4 | 30.8 | 1.0 | 3.6 | 19.6 | 453 |
| | 852,894 | 550,316 | 226,961 | 11.5 | 18.1 | 30.1 | 0.99 | 3.5 | 19.0 | 451 |
| `big-reads` | 2,486,732 | 225,006 | 23,767,117 | 8.9 | 17.8 | 48.3 | 2.9 | 7.5 | 23.6 | 1,669 |
| | 2,667,682 | 239,540 | 25,127,760 | 8.3 | 17.3 | 54.4 | 2.8 | 6.5 | 24.3 | 1,647 |
| | 2,495,000 | 224,597 | 23,750,759 | 8.8 | 17.2 | 49.7 | 2.9 | 7.3 | 24.2 | 1,661 |
| `lone` | 1,147 | 0 | 7,685 | 0.71 | 1.1 | 3.7 | 0.14 | 0.38 | 1.9 | 4,198 |
| | 1,162 | 0 | 7,777 | 0.70 | 1.0 | 1.9 | 0.14 | 0.38 | 1.9 | 4,190 |
| | 1,122 | 0 | 7,495 | 0.72 | 1.0 | 3.5 | 0.15 | 0.39 | 1.9 | 4,186 |
| | 1,077 | 0 | 7,203 | 0.75 | 1.1 | 5.0 | 0.15 | 0.41 | 1.9 | 4,194 |
| | 1,098 | 0 | 7,358 | 0.73 | 1.1 | 4.0 | 0.16 | 0.42 | 1.8 | 4,203 |
| | 1,126 | 0 | 7,535 | 0.71 | 1.1 | 3.4 | 0.15 | 0.38 | 1.8 | 4,197 |

### Redis

| workload | moves/s | records read/s | p50 ms | p99 | cores | moves per CPU-second |
| --- | --: | --: | --: | --: | --: | --: |
| `moves` | 151,104 | 1,007,360 | 7.5 | 13.1 | 2.9 | 52,430 |
| | 153,005 | 1,020,032 | 7.2 | 11.6 | 2.9 | 53,293 |
| | 146,707 | 978,048 | 7.6 | 13.3 | 2.9 | 50,887 |
| | 139,430 | 929,536 | 7.7 | 14.7 | 2.9 | 48,279 |
| | 150,778 | 1,005,184 | 7.5 | 13.4 | 2.9 | 52,664 |
| | 154,925 | 1,032,832 | 7.4 | 11.2 | 2.9 | 53,849 |

Its job is somewhat easier than ours: see [tools/peers](../tools/peers/README.md).

### The turns of `b1d7c7b`

That is the commit before steps 5 to 7 of [the journal](one-machine-speed.md).

| workload | moves/s | move p99 ms | now over then, by medians |
| --- | --- | --- | --: |
| `moves` | 2,111 k; 2,683 k; 2,697 k; 2,471 k; 1,808 k; 2,732 k; 2,704 k; 2,671 k; 2,778 k | 20.6; 16.5; 16.3; 17.8; 26.9; 16.0; 15.9; 16.0; 15.5 | 1.36 |
| `uniform` | 2,245 k; 2,784 k; 2,805 k | 17.7; 13.0; 13.4 | 1.16 |
| `hot-total` | 2,318 k; 2,893 k; 2,831 k | 18.6; 15.3; 15.2 | 1.35 |
| `contended` | 596 k; 669 k; 658 k | 4.6; 4.0; 4.4 | 1.05 |
| `contended --workers 8` | 485 k; 569 k; 553 k | 3.8; 3.1; 3.3 | 1.06 |
| `contended --workers 64` | 695 k; 746 k; 753 k | 22.3; 20.1; 20.2 | 1.12 |
| `big-reads` | 1,933 k; 2,223 k; 2,305 k | 26.1; 19.5; 18.9 | 1.12 |
| `lone` | 961; 1,060; 1,041; 809; 986; 1,078 | 1.2; 1.1; 1.2; 1.5; 1.2; 1.1 | 1.11 |

In its turns Redis gave 126,528, 143,213, 150,912, 122,611, 155,194 and 153,677. A lone move took 7.8, 8.6, 8.5, 8.6, 9.2, 8.5
bare round trips, though by medians it took 0.81 ms against 0.71 now: the bare trip was slower in those turns too.
Overloaded, it kept 101, 97, 107, 97, 86, 98, 99, 101, 99%. Louvain took 5.3, 5.0, 4.9, 6.1, 5.0 and 4.9 s.
An earlier series, of `5271301`, gave 2.51, 2.49 and 2.63 million, which was 17.6, 18.9 and 17.6 times Redis.

### The baseline's runs

| workload | moves/s | refused/s | records read/s | move p50 ms | p99 | max | read p50 ms | p99 | cores | bytes a move |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| `moves` | 64,274 | 2,367 | 455,966 | 5.8 | 3,288 | 13,384 | 3.7 | 1,594 | 21.5 | 25,111 |
| | 59,677 | 2,206 | 421,153 | 6.8 | 3,339 | 13,438 | 4.2 | 1,745 | 20.6 | 25,898 |
| | 89,310 | 2,991 | 654,240 | 3.3 | 2,600 | 12,882 | 2.2 | 1,044 | 26.0 | 22,933 |
| `uniform` | 1,048,412 | 745 | 6,995,607 | 7.2 | 32.6 | 124 | 5.4 | 19.8 | 25.8 | 4,656 |
| | 933,552 | 685 | 6,227,766 | 8.2 | 37.0 | 168 | 6.1 | 22.5 | 24.5 | 4,743 |
| | 1,160,783 | 820 | 7,745,723 | 6.5 | 29.0 | 122 | 5.0 | 17.4 | 27.0 | 4,707 |
| `hot-total` | 14,579 | 290 | 111,232 | 10.5 | 4,161 | 9,097 | 218 | 7,181 | 22.0 | 125,936 |
| | 12,925 | 244 | 93,088 | 15.5 | 4,362 | 8,324 | 287 | 6,845 | 20.6 | 129,714 |
| | 17,062 | 326 | 147,422 | 7.5 | 3,775 | 8,478 | 125 | 6,543 | 24.6 | 119,516 |
| `contended` | 10,757 | 6,679 | 56,065 | 13.8 | 3,406 | 5,989 | 0.65 | 5.3 | 25.1 | 36,520 |
| | 10,688 | 6,625 | 54,856 | 14.0 | 3,490 | 6,049 | 0.66 | 6.4 | 25.0 | 36,496 |
| | 10,994 | 6,908 | 57,912 | 10.3 | 3,439 | 6,073 | 0.63 | 4.5 | 25.5 | 36,614 |
| `contended --workers 8` | 16,710 | 10,136 | 26,940 | 3.9 | 1,061 | 4,612 | 0.81 | 5.2 | 14.6 | 14,445 |
| | 17,064 | 10,392 | 26,810 | 4.0 | 1,011 | 3,698 | 0.83 | 5.1 | 14.6 | 14,258 |
| | 17,132 | 10,184 | 27,442 | 3.7 | 1,070 | 4,626 | 0.78 | 4.8 | 14.5 | 14,311 |
| `contended --workers 64` | 3,072 | 1,836 | 8,713 | 2,600 | 11,005 | 11,005 | 2.2 | 39.6 | 26.8 | 183,796 |
| | 3,063 | 1,795 | 8,409 | 2,584 | 11,005 | 11,005 | 2.2 | 43.8 | 26.5 | 183,366 |
| | 3,388 | 2,059 | 9,036 | 2,181 | 11,004 | 11,004 | 1.6 | 19.5 | 28.9 | 188,458 |
| `big-reads` | 49,170 | 1,851 | 344,167 | 13.1 | 3,439 | 6,788 | 6.9 | 2,215 | 21.7 | 43,059 |
| | 60,194 | 2,204 | 423,204 | 8.5 | 3,238 | 6,857 | 4.9 | 1,854 | 23.0 | 40,814 |
| | 67,576 | 2,411 | 479,286 | 7.1 | 2,701 | 6,700 | 4.3 | 1,770 | 23.9 | 39,383 |
| `lone` | 1,641 | 0 | 10,988 | 0.34 | 0.64 | 3.0 | 0.24 | 0.60 | 1.9 | 7,248 |
| | 1,734 | 0 | 11,603 | 0.32 | 0.61 | 2.9 | 0.22 | 0.58 | 1.9 | 7,565 |
| | 1,794 | 0 | 12,008 | 0.31 | 0.61 | 2.7 | 0.21 | 0.58 | 1.9 | 7,557 |

With 64 workers it left about 8,000 transfers unfinished in each run. It read no set of a million records under load.

### What failover cost

Nothing that three runs can show. `farline bench moves --seconds 5`, timed alternately, before the work on speed:

| commit | moves/s | move p99 ms |
| --- | --- | --- |
| `ad2ad5b`, the one before failover | 1,364,105; 1,215,521; 1,138,621 | 19.8, 22.3, 23.7 |
| `24eb36e`, with it | 1,309,073; 1,301,127; 1,079,636 | 20.8, 21.0, 25.4 |

### What tidying cost

Nothing. `farline bench moves --seconds 6`, timed alternately. The few changes of names after `af7dddf` are in the figures above.

| commit | moves/s |
| --- | --- |
| `b1d7c7b`, before | 2,197,882; 2,306,009; 2,437,610; 2,593,051 |
| `af7dddf`, after | 2,425,808; 2,380,897; 2,341,608; 2,394,463 |

### What limits it now

- **The workers' own time.** Each of the 12 is 99% busy, at about 3.2 µs a move. That includes drawing and checking.
  The agents' and appliers' threads are 55 to 85% busy.
- **A core for each thread.** The busy threads number 32. With one more they begin to change cores and to wait for one,
  a cut waits for the slowest, and the rate falls by a tenth. So the 7 cores' worth of idle time cannot be used.
- **Misses in the cache and the TLB.** The hottest instructions are the applier's and the agent's prefetches.
- **The kernel** takes about 30% of the CPU, mostly to copy and to wake other cores.
- **The host.** When it took a tenth of the cores' time, short runs gave 2.2 to 2.5 million, at a p99 of 23 to 29 ms.

[The journal](one-machine-speed.md) has the steps, and what failed.

## Many machines

Virtual machines on a tunnelled network with a least round trip of 1 ms. They are shared with others, their processors
differ by up to a factor of 2, and the tunnels use their cores. Each has a node and 8 workers. **Each row is one run**,
of the commit of its day, and none had a violation. The journal has the runs that led here:
[the first](many-machines.md), and [the later ones](slow-machines.md).

With [etcd running](../docs/operations/starting.md), and the secret and `FARLINE_CLUSTER` on every machine, on machine `I` of `N`:

```text
farline node --listen 0.0.0.0:7400 --advertise THIS-HOST:7400 --nodes N --data DIR &
farline bench moves --records 2000000000 --part I --parts N --workers 8 --seed 1 \
    --rate 6550000 --window 4096 --warm-up 3 --seconds 300 --json      # scripts/plot-timeline draws part 0's last line
wire-limit serve 7500 3 512 &
wire-limit load EVERY-OTHER-HOST:7500,... 4 $((32000 / (N - 1))) 6
```

### 64 machines of 8 cores, `moves`

**With 2,000 M records it held 6.26 M moves and 43.9 M reads a second for five minutes, with the slowest 1% of moves within 197 ms and
of reads within 84.** The bounds are 200 and 100 ms, so there is little to spare, and the aim of half of each is missed.

**On a worse set of machines the rate held, and both bounds were missed.** Six of them lost over a core to their hosts, and one lost 3.3. Its workers
fell 43 s behind, which is the reads' tail. That run is the only one of five minutes with the present way of making cuts. In one pair of short runs
on those same machines, its median move was 15% quicker than with the code of the other rows. [The journal](cuts.md#on-64-machines) has the whole race.

![Moves a second and the longest waits, over five minutes](../docs/plots/five-minutes.svg)

| commit | load | seconds | moves/s | records read/s | move p50/p99 ms | read p50/p99 ms | longest stall |
| --- | --- | --: | --: | --: | --- | --- | --: |
| d1110a4 | 6.55 M offered | 300 | **6.26 M** | 43.9 M | 92 / **197** | 30 / **84** | 0.76 s |
| 46d0ea7, on other machines | the same | 300 | 6.25 M | 43.8 M | 106 / 189 | 45 / 99 | 1.2 s |
| 647c607, on the worse machines | the same | 300 | 6.15 M | 43.7 M | 198 / **396** | 78 / **13,690** | 43 s, a backlog |
| d1110a4 | closed loop, window 6,000 | 10 | **14.08 M** | 101 M | 151 / 273 | 45 / 99 | 0.66 s |
| d1110a4 | 6.55 M offered, with the faults below | 110 | 6.02 M | 42.3 M | 111 / 264 | 36 / 2,567 | 3.7 s |

Loading took 83 to 127 s. A node's peak memory was 11.8 to 11.9 GiB, of which 11.2 are slots. The baseline made 33,877 moves a second
on 64 machines of 4 cores.

### Faults at that load

![The same, with workers stopped, a checkpoint, and two machines destroyed](../docs/plots/two-destroyed.svg)

| | measured | asked |
| --- | --- | --- |
| two workers paused for 0.3 s, two for 4 s, and two killed: the longest wait of another's update | 1.03 s | 2 s |
| a checkpoint of 581 GiB | 25 s | completes |
| the sequencer's machine and another destroyed: the longest stall | **3.66 s** | 5 s |
| back to 90% of the survivors' rate after | 4 s | 15 s |
| three copies again after | 25 s | 90 s |

The audit found every record whole and every total right. With two parts of the benchmark destroyed, it cannot check the fingerprint of all
acknowledged updates. An earlier run of this kind, of 46d0ea7, gave no figures, because our script killed two more parts by mistake.
By the nodes' logs its checkpoint took 26 s, and it had three copies again after 37 s.

The loss of two machines was repeated at 647c607 on the worse machines, with 256 M records. The longest wait of an update was 3.64 s, the rate was back in the
next second, and there were three copies 5 s after the new map. The benchmark's longest stall was 5.5 s. That was a read of the starved machine's backlog, 10 s after the failover, timed from when it was due.

### Before the relay wrote in sweeps

64 machines of 8 cores, a different set for the last row.

| records | load | seconds | moves/s | records read/s | move p50/p99 ms | read p50/p99 ms | longest wait |
| --: | --- | --: | --: | --: | --- | --- | --: |
| 2,000 M | 6.6 M offered | 300 | 6.06 M | 43.0 M | 133 / 3,389 | 3,020 / 15,569 | 23 s |
| 2,000 M | 6.45 M offered | 300 | 6.17 M | 43.2 M | 70 / 549 | 33 / 10,536 | 21 s |
| 2,000 M | 6.45 M offered, two machines destroyed | 160 | 5.94 M | 41.7 M | 79 / 625 | 32 / 2,282 | 5.3 s |
| 2,000 M | the same, and a checkpoint | 140 | 5.93 M | 41.8 M | 111 / 570 | 39 / 2,449 | 5.1 s |
| 2,000 M | closed loop, window 2,800 | 10 | 11.83 M | 83.5 M | 74 / 210 | 35 / 72 | 3.3 s |
| 128 M | 6.7 M offered | 4 | 5.99 M | 44.8 M | 64 / 128 | 33 / 61 | 0.3 s |
| 2,000 M | 6.45 M offered, one machine half starved by its host, two destroyed | 260 | 5.33 M | 37.8 M | 157 / 608 | 81 / 26,038 | 60 s, a backlog |

On good machines that code had a lower median than today's. It had no slack for bad ones, and today's has not met one as bad as the last row's.

### From 8 to 64 machines

`moves` of d1110a4 in a closed loop for 10 s, with a window of 6,000 and 31.25 M records on each machine. The wire is `tools/wire-limit` on the same
machines 15 minutes later (but for the two that had been destroyed): the median machine's rate times their number, with the best of three settings.

| machines | moves/s | records read/s | move p99 ms | the wire, slots/s | records read as a share of it |
| --: | --: | --: | --: | --: | --: |
| 8 | 2.95 M | 21.2 M | 222 | 23.6 M | 90% |
| 16 | 5.09 M | 36.5 M | 192 | 51.4 M | 71% |
| 32 | 7.21 M | 51.7 M | 292 | 73.3 M | 71% |
| 64 | 14.08 M | 101.2 M | 273 | 158 M | 64% |

So 64 machines keep 71% of the share that 8 reach. With one thread the wire gave 16.8, 27.8, 56.0 and 78.4 M, which is mostly less than farline read, and with
two 23.0, 48.2, 66.4 and 118. The earlier code made 3.09, 4.75, 8.18 and 11.83 M moves a second on other machines, and also kept 71%.

### 128 small machines

128 of 2 cores, each with a node and 2 workers, at d1110a4, for 10 s.

| records | load | moves/s | records read/s | move p50/p99 ms | read p50/p99 ms | nodes dropped |
| --: | --- | --: | --: | --- | --- | --: |
| 128 M | closed loop, window 8,000 | 2.32 M | 18.7 M | 562 / 1,082 | 146 / 338 | 0 |
| 12.8 M | 2 M offered, default window | 1.36 M | | 271 / 570 | 1,367 / 2,668 | 0 |

That is 22% of the 83 M slots a second that the wire gave with one thread. **The next wall is the sequencer's machine.** It had 7% of a core
idle where the median had 60, and sent 15,300 packets a second against 9,900. A cut took 128 ms. Its host was also taking half a core from it.
[The journal](many-machines.md#1000-machines-on-paper) works out what 1,000 would need.

### 256 machines of one core

**The benchmark never got as far as measuring.** The nodes could not bootstrap the cluster at first, then could not change its map, and then the sequencer's
machine spent its whole network on sending the map to clients. [All three have been worked on](many-machines.md#256-machines), but the last
change has not run there. What remains is that every node probes every other: that took half of each machine's core, and nodes were dropped for lag.
The wire gave 0.25 M slots a second on the median machine, or 64 M in all.

### What limits it now

On 64 machines, a move is five or six trips, and under load the relay makes one every 18 ms, because the tunnels charge by the message. A cut waits for the
slowest of 64 machines, and cuts do not overlap. The nodes use 0.9 of their 8 cores.

### The other workloads

Before the relay wrote in sweeps. 5 s each, closed loop, 2 M records on each machine, in moves a second.

| machines | `uniform` | `moves` | `hot-total` | `contended` | `big-reads` | its slowest million records |
| --- | --: | --: | --: | --: | --: | --: |
| 8 of 8 cores | 3.70 M | 3.18 M | 3.25 M | | 2.89 M | 0.29 s |
| 16 of 8 cores | 3.99 M | 4.74 M | 4.58 M | 605 k | 4.12 M | 0.37 s |
| 16 of 4 cores, window 1,024 | 1.97 M | 1.43 M | 1.61 M | 408 k | | |
| the same, with packing | 2.02 M | 1.60 M | | | | |
| the same again, with cubic | 2.01 M | 1.62 M | | | | |

On 16 of 8 cores, `uniform` met a stall of 2 s, so that row flatters the ratios; `hot-total` met one of 2.4 s, and
`contended` one of 1.1 s. About a tenth of all moves are refused under skew, since another worker moved the vertex first.
A lone read took 1.4 ms there, and a lone move 6.8.

`farline louvain --vertices 64000000 --edges 1000000000 --parts 32 --part I --workers 4 --run NAME` on 32 machines took
**76 s** for a billion edges, at modularity 0.700, with 8,314 M records read and 94 M moves.

## Design D on one machine

Two commits ran in turn with b1e808a7, three times each, on 32 cores with a busy host. Runs took 1 to 4 s, and none had a violation. The last column is the time for which the host kept the cores waiting during each turn of all the workloads.

| Commit | `moves`, M/s | CPU a move, µs | By the relay, M/s | Bytes, direct and relayed | `lone` | `louvain` on soc-slashdot, s | Kept waiting, s |
|---|---|---|---|---|---|---|---|
| b1e808a7 | 2.21, 2.58, 1.97 | 9.7, 9.1, 10.4 | 1.43, 1.44, 1.29 | 1,430, 845 | 719, 679, 618 | 1.08, 0.98, 1.06 | 8, 3, 12 |
| 34e7eaa1 | 2.75, 2.42, 2.08 | 9.1, 9.9, 10.9 | 1.61, 1.45, 1.42 | 1,320, 832 | 877, 755, 719 | 0.91, 1.08, 1.03 | 5, 14, 15 |
| b1e808a7 | 2.15, 2.23, 2.17 | 9.5, 9.4, 9.5 | 1.40, 1.50, 1.35 | 1,430, 842 | 658, 664, 691 | 1.03, 1.04, 1.40 | 13, 8, 13 |
| 25128238 | 2.35, 1.52, 1.64 | 9.1, 10.6, 10.8 | 1.64, 1.65, 1.00 | 1,046, 625 | 692, 731, 562 | 0.98, 1.01, 2.47 | 16, 33, 88 |

Bytes fell by a quarter. **CPU a move did not fall**, though forms, columns and grouped entries were meant to halve it. The last commit's two slow runs met a much busier host, so they neither show a loss nor rule one out.

These commits are in the history, but their code is not in the store.

| Commit | What it is | What it lacks |
|---|---|---|
| ed5fe301, 397d63c0 | A relay that finds its own pace, and its journal | [Twice that pace](sixty-four.md) gained nothing, and this one has not run on real machines. |
| 1af6db50 | Shared memory between a worker and its node. An idle relayed trip took 39 to 111 µs, against 153 to 174. | Only the transport's tests have run. |
| 275a7825 | [Guarded entries](guarded-entries.md) | Tests, and the race. |
| dece122e | Members of a large cluster plan a slow cut while the witnesses store it. | A measurement. |
| 62b11e6b | Four short rounds on their first trips. A simulated read queued for 0.8 ms, against 2.6. | Most tests have not run. |
| 0db2e4eb | Every spare fetches ahead. | A gain: three draws gave +13, +8 and -8%. |

## Figures of earlier designs

None of these has been measured on the present code.

The table has medians, of `b86d12c` and `a87aee0`. `moves` ran nine times for 10 s, and gave from 3.1 to 3.9 million. The other workloads ran three or six times for 4 s.

| Workload | Moves a second | Slowest 1% of moves, ms |
| --- | --: | --: |
| `moves` | 3,646,157 | 10.6 |
| `uniform` | 3,223,476 | 12.2 |
| `hot-total` | 3,809,731 | 9.4 |
| `contended` | 693,934 | 3.9 |
| `contended --workers 8` | 584,258 | 3.1 |
| `contended --workers 64` | 835,600 | 18.4 |
| `big-reads` | 2,495,000 | 17.3 |
| `lone` | 1,124 | 1.1 |

**Expect less than that.** Later commits have [more safeguards](../journal/cost-of-the-fixes.md), and a busy host can more than halve the rate.
The latest to be timed, `25128238`, made 1.52, 1.64 and 2.35 million on `moves` in three runs of 4 s on such a host, with the slowest 1% at 15 to 56 ms. Through the relay it made 1.00, 1.64 and 1.65 million.

![Moves a second on each workload, beside a design that locks and logs, and Redis](../docs/plots/one-machine.svg)

| From the same runs as the table | Result |
| --- | --- |
| `moves` beside Redis, whose job is [somewhat easier](../tools/peers/README.md) | 25 times its rate, and 2.8 times its moves per CPU-second |
| Records that `moves` reads | 26.6 million a second |
| The slowest read of a million records from one state, under load | 208 to 214 ms |
| A lone read, and a lone move | 0.15 ms and 0.71 ms. The move takes 0.86 ms in the commits that let members trail. |
| An idle node | At most 1.6% of a core |
| `louvain` on 30 million edges | 4.8 to 8.3 s at modularity 0.699, where PLM took 2.5 to 3.3 s for 0.698 to 0.699. That is without the step that makes communities connected, which [adds about a tenth](../journal/connected-communities.md) to a run of that length. |

### Under overload

With default settings, overload costs next to nothing, but the cores that a host takes away cost much. These are the means of single seconds of `e6c0741`, in millions of moves.

| Cores taken by the host | up to 0.2 | 0.3 to 0.5 | 0.6 to 0.9 | 1.0 to 1.9 | 2.0 to 3.4 | more |
| --- | --: | --: | --: | --: | --: | --: |
| Closed loop | 3.60 | 3.31 | 3.11 | 2.90 | 2.45 | 1.92 |
| Offered twice that | 3.59 | 3.23 | 3.06 | 2.77 | 2.48 | |

On a quiet host, twice the window keeps 88 to 94% of the rate, and the largest window 97 to 105%. Twice the workers on the same cores keep only 72 to 78%.

### What limits one machine

The workers are 99% busy, at about 3.2 µs a move, which includes drawing and checking it. The busy threads number 32, and with one more the rate falls by a tenth, since a cut waits for the slowest.
The kernel takes about 30% of the CPU, mostly to copy and to wake other cores. The hottest instructions are the applier's and the agent's prefetches.

### From 8 to 128 machines

This is `moves` of `d1110a4` in a closed loop for 10 s. Up to 64 machines, each has 8 cores, 8 workers with a window of 6,000, and 31.25 million records. The 128 have 2 cores, 2 workers with a window of 8,000, and a million records.
The wire is `tools/wire-limit` on the same machines: the median machine's rate times their number, with the best of three settings, or with one thread on the 128.

| Machines | Moves a second | Records read a second | Move p99, ms | The wire, slots a second | Records read, as a share of it |
| --: | --: | --: | --: | --: | --: |
| 8 | 2.95 M | 21.2 M | 222 | 23.6 M | 90% |
| 16 | 5.09 M | 36.5 M | 192 | 51.4 M | 71% |
| 32 | 7.21 M | 51.7 M | 292 | 73.3 M | 71% |
| 64 | 14.08 M | 101.2 M | 273 | 158 M | 64% |
| 128 small ones | 2.32 M | 18.7 M | 1,082 | 83 M | 22% |

On the 128, the sequencer's machine was the limit.

### Slow machines

This is `moves` of `3b77765` in a closed loop on 16 machines of 4 cores, with faults of 12 s, [measured so](../docs/benchmarks.md#slow-machines). Only the well machines' workers count.
The present design bears with a late machine for longer, so expect less where one is late by under 250 ms.

| Fault | The rate, as a share of calm |
| --- | --: |
| One machine is 20, 60 or 400 ms late | 91%, 96%, 98% |
| One is starved of CPU | 84 to 87% |
| One loses 2% of its packets | 98% |
| One pauses for 200 ms of each second | 95% |
| The sequencer is 60 ms late | 94% |
| Three are 60 ms late | 96% |

## Figures that the manual had before those of 3f631199

On one machine, without TLS:

This is `farline bench moves`, in six runs of each commit in turn. Each cell has the median and the range.

| Route | Commit | Millions of moves a second | CPU-µs a move | Slowest 1% of moves, ms |
| --- | --- | --- | --- | --- |
| The default | `461683e6` | 3.19 (2.65 to 3.43) | 7.7 (7.2 to 9.1) | 10.1 (9.7 to 11.7) |
| The default | `b1e808a7` | 3.13 (2.40 to 3.17) | 7.9 (7.7 to 9.6) | 12.8 (12.1 to 18.7) |
| `FARLINE_ROUTE=shared` | `461683e6` | 1.77 (1.61 to 1.87) | 11.2 (10.5 to 11.9) | 18.1 (17.0 to 23.1) |
| `FARLINE_ROUTE=shared` | `b1e808a7` | 1.54 (1.38 to 1.65) | 10.7 (9.8 to 12.0) | 24.8 (22.5 to 28.6) |

On 64 machines, without TLS, and with members that could lag:

**The run at that size missed it.** An update waits for the slowest machine that its batch is posted to, and there that took 96 ms on average. The median machine lost 13% of its time to its host, and the worst two about 60%.
The smaller runs were on other machines. The worst of those lost 72% in the slower run and 48% in the quicker. Both were [trial builds](sixty-four.md) from between `a7a3bf1d` and `73a35339`.

| Records | Window | Commit | Seconds | Moves a second | Records read a second | Move p50 / p99, ms | Read p50 / p99, ms | Bytes a move |
| --: | --: | --- | --: | --: | --: | --- | --- | --: |
| 2,000 M | 2,048 | `a78bf5e7` | 390 | 4.61 M | 32.5 M | 146 / 461 | 36 / 174 | 762 |
| 128 M | 2,048 | a trial | 14 | 3.94 M | 30.2 M | 170 / 442 | 45 / 180 | 771 |
| 128 M | 2,048 | a later trial | 14 | 7.28 M | 55.7 M | 85 / 166 | 36 / 97 | 678 |

On the last row's machines, `bounded` made 2.92 M moves a second, with the slowest 1% at 889 ms.

The first row made 4.75 M moves a second in its first 300 s. Then the sequencer's machine and another were destroyed. A node took 11.6 GiB, of which 11.2 are slots, and loading the table took under four minutes.
