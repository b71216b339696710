# What a cut costs

**The problem.** On 64 machines a move took 92 ms at the median and 197 at the 99th percentile, against a bound of 200. On 128 the
wall was the sequencer's machine.

**What was chosen.** A cut is a call, answered when it has been applied. A writer reads its receipt on its own machine. A ready line does not wait for the relay's sweep.
Cuts still do not overlap.

The figures are from one computer, but for [the race on 64 machines](#on-64-machines).

## Counting

| from the ready line to the receipt | before | now |
| --- | --- | --- |
| the ready line travels | one way | the same |
| the cut under way ends | half a cut | the same |
| the cut goes out, is applied, and that is reported | one cut | the same |
| the writer hears of it | a pause of up to 10 ms, the wait for a sweep, and a round trip | one way, and a pause of about 2 ms |
| messages at the sequencer for each cut and member | 4: a WRITE each way, each with its answer | 2 |
| looks at the sequencer under load | up to 3 for each writer and wait | only for verdicts, when news is late, and in every eighth wait |

A cut's body is a few bytes for each writer, and was left alone.

## The bench

16 nodes with 4 workers each, `moves` on 2 M records at 60,000 offered, for 8 s. A proxy on loopback held each message between two
machines for 1 ms and a random 0.7 more, one in a hundred for longer. It also let each machine handle one message at a time, at a *cost*:
25 µs as on the real tunnels, or 100 µs, so that 16 machines load the sequencer as 64 would. The relay's budget was cut to 833
writes a second, which gives the gap that it has on 64. With 100 µs the old code's median was 93 ms, as on the real machines. That is partly
luck: here a cut brings a node almost nothing to apply, and no machine is slower than the others.

## The ideas

Medians of three runs. In all rows but the first, every request to a worker's own node went past the relay, which also made the gap 6% shorter.

| | move p50/p99 ms, 100 µs | sequencer's messages/s | move p50/p99 ms, 25 µs | read p99 ms, 100 µs |
| --- | --- | --: | --- | --: |
| before | 93 / 169 | 9,400 | 78 / 153 | 55 |
| cuts as calls | 84 / 146 | 7,240 | 73 / 143 | 69 |
| calls, and the pause counted from when a look left | 83 / 145 | 7,140 | | 68 |
| calls, and receipts from the neighbour | 71 / 140 | 7,150 | | 68 |
| and the sequencer left alone | 72 / 140 | 7,020 | 68 / 135 | 69 |
| and two cuts at a time | 73 / 141 | 8,640 | 68 / 132 | 87 |

- **Calls** have no key, so the node checks the epoch and cluster itself (R10). The region for cuts and the members' words on the board went.
- **Receipts from the neighbour** need no message: a cut is made only when the last has closed, so its coming says so. The looks cost
  2.2 cores over the 64 workers. Leaving the sequencer alone gave 1.0 of that back, and no time, since those looks had ridden in the sweeps.
- **Leaving the sequencer wholly alone was a trap.** After a spell of slow cuts, a lone writer went on getting each receipt from the idle cut
  100 ms later, which kept its usual wait long. In a story with a scripted cluster, 40 commits of 40 took 108 ms. So every eighth wait asks both.
  The tables here were measured before that.
- **Overlapping cuts lost.** We had expected 10 to 15 ms. A trial started a second cut when the first was half way through its usual time. That
  can save only a quarter of a cut, it loads the sequencer, and reads were slower, probably because more nodes are ahead of `closed`. It would also have
  needed Settle to carry two cuts, and a new argument for when a rebuilt replica is complete. It may yet pay where cuts are much longer than 11 ms.
- **Sending everything for the neighbour past the relay was a mistake.** It is what raised the reads' p99 from 55 to 69 ms. The likely reason is that a round then reads
  that node's `applied` up to a whole gap before the other slots, and so finds an older state. Only the look goes direct now, on a queue of its own.

## What was kept

Four runs of each, in turn, on a host that became very busy. They are listed by how long the processors waited for it.

| | waited, s | move p50/p99 ms, 100 µs | 25 µs | read p99 ms | sequencer's messages/s | one machine, M moves/s | its lone move, ms |
| --- | --: | --- | --- | --: | --: | --: | --: |
| before | 9 | 93 / 170 | 78 / 153 | 55 | 9,440 | 2.76 | 0.86 |
| | 60 | 93 / 170 | 80 / 154 | 57 | 9,070 | 2.32 | 0.93 |
| | 139 | 96 / 180 | 91 / 169 | 69 | 8,400 | 1.75 | 0.98 |
| | 232 | 189 / 407 | 177 / 399 | 195 | 5,790 | 1.56 | 0.98 |
| after | 15 | **75 / 149** | 71 / 144 | 55 | 6,860 | 3.01 | 0.84 |
| | 22 | **76 / 150** | 72 / 145 | 56 | 6,820 | 3.18 | 0.67 |
| | 80 | 81 / 164 | 78 / 158 | 70 | 6,720 | 1.67 | 0.95 |
| | 241 | 170 / 365 | 159 / 323 | 166 | 4,620 | 1.23 | 1.04 |

Any other machine handled about 4,100 messages a second. On one machine the ranges overlap, so these runs show neither a gain nor a cost.
Of the 75 ms that are left, by arithmetic about 20 lie between the ready line and the receipt. The rest is three sweeps.

## On 64 machines

8 cores each, 128 M records, 6.55 M moves a second offered, 12 s a run, in the order A B C C B A. The last two came ten minutes later.
C also lets a ready line leave between sweeps, at most once in 7 ms.

| | move p50/p99 ms | read p50/p99 ms | a cut, ms |
| --- | --- | --- | --- |
| A, before (a705c0d) | 172 / 333, 155 / 317 | 49 / 129, 59 / 562 | 27, 26 |
| B, calls and the neighbour (25f3d01) | 109 / 254, 157 / 323 | 45 / 109, 64 / 583 | 20, 28 |
| **C** (647c607) | **101 / 235, 98 / 197** | 43 / 292, 41 / 95 | 21, 21 |
| later: the code of the earlier five-minute runs (128d84c) | 157 / 321 | 60 / 373 | 26 |
| later: C | 133 / 283 | 62 / 164 | 27 |

All three runs of C beat all three of the older code, by 15 to 43% at the median. B's two runs differ more than B does from either, so they do not say which
change did it. C's workers and nodes take 10 to 20% more CPU.

These machines were worse than the earlier ones: five lost a core or more to their hosts. Over five minutes one lost 3.3 of its 8, and
[the bounds were missed](measured-runs.md#64-machines-of-8-cores-moves). Cuts then took 38 ms, and that machine's own workers fell ever further behind.
It answered its probes in time, so it was kept. What would help is to give such a node fewer shards, or to drop it for slow cuts as well as for slow probes.

## Is it still safe?

The models are unchanged. They let a writer be told as soon as its cut has closed, and a node's receipt comes later than that. They let
a node take a cut whenever it is in that epoch, and a call is taken only then. With a node made to give receipts as soon as it had applied a cut,
152 of 300 simulator seeds failed, so the simulator does watch the new path. `crates/protocol/tests/stories/` has a story for each change.
