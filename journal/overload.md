# Twice the load

**The problem.** Offered twice what it can do, the cluster should keep 90% of its best rate. Two runs of nine kept 84% and
54%. We blamed the host without proof, and changed the script before the runs that passed. So `scripts/overload` now puts each
overload between two closed loops, and notes the moves and the stolen time of every second. Its runs are in
[measured-runs.md](measured-runs.md#under-overload). Rates here are millions of moves a second.

## The host

The benchmark keeps to its window, so with default settings an overloaded worker sends just what a closed loop does. The runs
agree: the refusals (8.6 to 9.0%) and the bytes for each move (1,346 to 1,355) are the same in both, fast or slow.

What differs is stolen time. In the first series, single seconds fitted 3.43 − 0.63 × the cores taken in closed loops (120 seconds),
and 3.40 − 0.61 × under overload (90), each with a correlation of −0.92. One core in 32 costs a sixth of the rate, presumably
because a cut waits for every node. Later we caught the host taking 5.7 cores from a *closed* loop. It made 1.97, or 54% of the one
before, at a p99 of 25 ms; the old miss made 1.95 at 24 ms. That is as near to proof as we can come.

| suspected | seen |
| --- | --- |
| A collapse after tens of seconds | Over a minute, 3.18. Every second under 3.0 had lost at least 0.7 cores. |
| No recovery after 300 ms of a stopped node or worker | 3.3 and 3.2 before, 3.1 to 3.3 after. In the two other runs the rate followed the stolen time. |
| No recovery after 3 s of busy loops | 2.1 to 2.3 during them, and 3.2 to 3.4 in the next second, three times. |
| A backlog in the combiner | It decided at most 0.3% of the updates in any run. |
| Growing memory | The largest node grew by at most 7 MiB in a run, and by 2 in the minute. |

## A slow mode after all

A user need not keep to a window. With 65,536 visits in flight in each worker, the cluster kept 74%, at a p99 of 237 ms, and
refused 31 moves for every 100, not 9. A read costs less than a commit, so the reads ran ahead: a worker's queues showed up to 43,000
updates waiting for a batch and no read waiting at all. The backlog lay between each read and its move, where the label went stale.

Now such a client starts a backlog of reads only as its other operations end (`client/read/pace.rs`).

| with a window of 65,536 | rate | refused | p99 ms |
| --- | --- | --- | --- |
| *on a busy machine, so the rates show nothing* | | | |
| Hold reads while 2,048 or 4,096 completions are untaken | | 38, 22% | 516, 300 |
| Count the reads under way too | | 33, 39% | 413, 463 |
| *runs of 4 s; the default window gave 2.87 to 3.33* | | | |
| No holding | 2.24, 2.27 | 33, 32% | 289, 294 |
| Count the updates too, and hold whole rounds at 6,144 | 2.83, 2.74 | 13% | 36, 41 |
| at 4,096 | 2.93, 2.75 | 12% | 23, 26 |
| at 3,072 | 2.90, 2.73 | 11% | 21, 22 |
| at 2,048 | 2.77, 2.67 | 10% | 15, 16 |
| *runs of 4 s, of which the host took 0.3 to 1.8 cores; the default window gave 2.48 to 3.24* | | | |
| Rounds cut to the room under 3,072, if that is 256; 512 | 2.63, 3.02; 2.82, 3.01 | 9% | 13 to 17 |
| under 4,096, if it is 256; 512; 1,024 | 2.74, 2.60; 3.15, 2.94; 3.08, 3.08 | 10% | 16 to 24 |
| *runs of 5 s; the default window gave 3.28 to 3.68* | | | |
| **Rounds cut to the room under 4,096, if that is 512: what ships** | 3.37, 3.36, 3.58 | 10% | 14 to 16 |
| if it is 1,024 | 3.32, 3.30, 3.29 | 10% | 14, 15 |
| under 5,120, if it is 1,024 | 3.20, 3.31, 3.26 | 11% | 18 to 21 |

The first two failed because the backlog only moved to the writer's queue. A limit of 3,072 (`4c21e4a`) was chosen from the noisy
series, and was wrong: timed alternately, a window of 5,600 kept about 90% with it and 93 to 98% without.
With 4,096 that window gave 3.52, 3.38 and 3.70, against 3.35, 3.22 and 3.63 without. The reader also no longer looks
through its whole queue for deadlines every 20 ms, which was not timed alone.

**What it costs.** Nothing is held in a client with under 4,096 operations in flight, no updates, or fewer than 1,024 reads waiting. That
covers every workload's defaults. Timed alternately, Louvain took 5.1, 5.6 and 5.0 s against 5.4, 5.0 and 5.9. Reads must not
stop when updates do, and a distant cluster needs more in flight, so held reads still start at about 100,000 a second. A worker on 64
machines made 27,500 moves a second at most, but the change has not been run there. A client that has thousands of
updates in flight and wants more small reads than that should use a second client for them.

## Twice the workers: not fixed

24 workers keep 72 to 78%. They take cores from the nodes: a cut takes 5 to 6 ms, not 1.5, and a move 9 to 10 µs of CPU, not 7.
[More workers lose](one-machine-speed.md#6-polling-between-answers) in a closed loop too. The rate is steady, and is back in the next run.

| tried | with | without |
| --- | --- | --- |
| Time slices of 300 µs for the nodes' threads, so that they get a core sooner | 2.46, 2.38 | 2.48, 2.49 |
| Of 100 µs | 2.40, 2.41 | the same |
| Of 300 µs, with 16 workers | 2.76, 2.60 | 2.65, 2.66 |
| Half the window, on a busy host | 2.17, 2.04 | 2.5 to 3.2 with 12 workers |

## After an overload has ended

Once slow members only trailed, 11 of the first 400 [overloaded seeds](simulator.md#overload) of the simulator still had an operation that waited too long
after the overload. To see where the time went, we counted each machine's queue, each worker's open operations and the requests of each kind, for every half second.
Four kinds of waste showed. The seeds below are offsets from 6,000,000,000, and the counts are for half a second.

| seeds | what the counts showed | what was changed |
| --- | --- | --- |
| 130, 180, 237 | One machine was busy with up to 400 read requests, which finished about 50 reads. A round took only neighbouring reads of one state, and in the backlog the states alternated. | A round takes the waiting reads of its state from further back too. |
| 194, 214, 261, 279, 291 | The map changed about every 0.6 s, and a commit through the combiner took longer. In 291 one worker's 339 updates were sent again under each map, and none ended. Each fresh start was a burst that made another machine late. | While clients were behind, changes that could wait were put 4 s apart (467ad97). That was removed again; see below. |
| 141, 1217 | Over 200 read requests and no cut, for seconds. Reads needed versions that an unfinished cut had overwritten, started again at once, and so kept the node from finishing it. | Such a read first pauses for as long as its round took. |
| 566 | 1,100 to 1,800 commands went to a sequencer that had crashed, since each was repeated every 25 ms. | While a client's commands fail, they take turns. |

Each change was tried on the first 400 seeds, with the check as it was:

| | failures | runs with a stall over 3 s |
| --- | --- | --- |
| before | 11 | 59 |
| gathering reads | 6 | 20 |
| putting off the changes that set nobody aside | 9 | 51 |
| both | 4 | 9 |
| both, and the pause that follows a fault also after a lost version | 5 | 9 |
| those three, and asking for the map a quarter as often | 5 | 11 |

The last two were dropped. We had suspected the requests for the map, of which a waiting client sends 40 a second, but they made no difference.

**Spacing out the changes was removed.** It halved the failures, but a monitor took clients to be behind whenever any one of them asked in vain for a newer map.
One such client could keep a returning member, or the end of a rebuild, waiting for 4 s, which a test of an ordinary failover showed. It also let a frozen member stall the others for a whole second if the map had just changed twice.

**A looser check was tried, and undone.** When an overload ends, each worker still has up to 400 operations open, on machines that finish a few hundred a second. One can argue that the load is then still outside
the envelope, so 1816431 started the 5 s again each time that this backlog had halved. An independent check pointed out that this would pass a wait several times as long as the promise, so the rule is as it was.

**12 of the first 800 seeds still fail it**, with no wrong answer in any: 24, 141, 195, 214, 254, 261, 279, 291, 473, 566, 583 and 621. So `overload_breaks_no_promise_and_service_returns_after_it` stays ignored, and
`overload_costs_only_time` runs the same seeds with every other check. So no test in the suite requires that service returns after an overload. We traced three kinds.

- The backlog is simply more than 5 s of work.
- A node applies one record for each turn, and waits 100 to 400 ms behind the clients' reads for every turn, so one cut takes seconds.
- In 141 two members trail and a third crashes. The two that are left get every client's retries, answer probes after more than a second, and so cannot finish a change of map.

All three come from clients that go on sending to machines which cannot keep up. The next thing to try is a window for each client that shrinks as its trips grow longer, in place of a fixed one.

That was the state at 25be620. [Bug 70](bugs/bug-70-overload-feeds-on-itself.md) has what followed.
