# Many machines

**The target** is 6 M moves and 40 M records read a second on 64 machines with 2,000 M records, for five minutes,
with the slowest 1% of moves within 200 ms and of reads within 100 ms.

**This entry ends where the target was still missed.** [slow-machines.md](slow-machines.md) tells how it was met, and explains the 5.3 s below.
The rate was held, and at most the cluster does twice that. The slowest 1% were within their
bounds for runs of seconds, and **not** over five minutes: these machines lose their network for a second or two
every minute or two, and one such gap in 300 s is already most of 1%. All the runs are in
[measured-runs.md](measured-runs.md). This entry is how we got there.

The machines are virtual, on a tunnelled network, and shared with others. Every figure is one run, and the same
settings gave medians from 64 to 82 ms within five minutes, so differences of that size mean nothing.

## 1. Bytes: a wrong guess, kept anyway

On 16 machines of 4 cores, `uniform` made 1.97 M moves a second at 1,337 bytes a move, near what the wire had
been measured to carry. So the relay's uplinks now leave out each word's leading zero bytes. That cut a move to
830 bytes, and raised the rate to only 2.02 M. Bytes were not the limit there: a machine was 40% idle. It stays
because the best run on 64 machines moves 10.3 GB/s packed, and unpacked would need about all that the wire gives.

Cubic in place of BBR changed nothing (2.01 M).

## 2. Messages: fewer is faster

At a quarter of its capacity the same cluster used as much CPU as at full load, and a move took 35 ms against 5.6
alone. The relay spent its whole budget of writes at any load, and the packets queued in the tunnels.

| uplink writes a second | 16 machines, `uniform`, closed loop: rate, move p50/p99 ms | 64 machines, `moves`, 6.7 M offered: move p50/p99, read p50/p99 ms |
| --: | --- | --- |
| 16,000 (the first guess) | 2.02 M, 47/82 | |
| 14,000 | | 150/338, 61/459 |
| **8,000** | | 64/128, 33/61 |
| 6,500 | | 82/169, 40/82 |
| 6,000 | 1.96 M, 41/342 | |
| 5,000 | | 81/170, 41/82 |
| 2,000 | 2.06 M, 39/57 | |

With one round of reads at a time, which suits one machine, reads took 45/116 ms. With four they took 39/87. So a
second round now starts when the first has been out for 6 ms.

## 3. The combiner was the tail

The first run on 64 machines had a median of 72 ms and a p99 of **1,795 ms**, while `uniform` had 111. `farline top`
showed the combiner deciding 136,000 updates a second and committing 283 of them. Moves of a hot vertex all test the
same label, so only the first can commit, and sharing a hold of the lock gains them nothing. Such *races* now stay with
their writers, whose next try is refused without any lock, and they try again when their batch is ready instead of
when it closes. The p99 fell to **128 ms**. A race that loses four times is still forwarded, so nothing starves.

## 4. Five minutes are not five seconds

| run | moves/s | move p50/p99 ms | read p50/p99 ms | longest wait | drops that nobody ordered |
| --- | --: | --- | --- | --: | --: |
| first | 6.06 M | 133 / 3,389 | 3,020 / 15,569 | 23 s | 10 |
| second | 6.17 M | 70 / 549 | 33 / 10,536 | 21 s | 3 |

Neither had a wrong answer, and **both broke the promise of 5 s**, though in an open loop a wait includes the backlog.
The nodes' logs showed four causes:

- **One link stalls.** Two machines lost each other for a second or two while everybody else heard both. With 4,032
  links that is routine, and each time one of the two was dropped. A complaint by at most one member in twelve now
  waits 1.8 s longer.
- **A machine loses many peers at once**, for more than 1.5 s. That is a real partial outage, and it is still dropped.
- **A change of map was slow on a node that was being sent shards.** It gave back gigabytes and installed its whole
  backlog on the thread that answers probes, so it was dropped again. Both now go in steps.
- **The emptiest node was sent everything.** After one drop, the rule of the least loaded gave the short shards to a
  node that had just rejoined, and every cut waits for such a node: ten seconds at a tenth of the rate, and 66 s until three copies. A rebuild is now
  spread over all members, and nobody joins until it is done. The next two such drops had three copies again in 9 s.

The five-minute run has not been repeated since the last of these fixes. The two shorter runs below have.

## 5. Losing two machines

At the target's load and size, the sequencer's machine and one other were destroyed together.

| | first run | second run | asked |
| --- | --- | --- | --- |
| no move committed for about | 2.5 s | 3 s | |
| back to 90% of the survivors' rate after | 3 s | 4 s | 15 s |
| three copies again after | 17 s | 20 s | 90 s |
| longest wait of a read | 3.0 s | 4.4 s | 5 s |
| **longest wait of a move** | **5.3 s** | **5.1 s** | 5 s |
| checkpoint of 581 GiB under load | failed twice | 17.9 s | completes |
| violations | 0 | 0 | 0 |

The first run also had four workers paused, for 0.3 and 3 s, and two killed. Their 1,468 updates in doubt were each
found whole or absent; how soon was not measured apart. With two parts of the benchmark destroyed, the audit checks
every record and every total, but not the fingerprint of all acknowledged updates.

The checkpoints failed because a node that had been dropped was being given its share back, and each step of that is a
change of map. Those steps now wait for a checkpoint.

**The slowest move is still over the promise, and we do not know why.** We guessed at the locks that a failover leaves
behind, which only the combiner could clear. Writers now clear them too, and the second run barely changed. Two other
explanations fit. Each run also had an unplanned partial outage of one machine, whose own workers' waits should be
left out, and the benchmark cannot tell. Or a move of a hot vertex loses several times in a row while the backlog makes
each commit slow. The next step is to have the benchmark say which worker waited longest, and when.

## What limited it then

Cuts do not overlap, and each waits for the slowest of 64 machines. A commit is five or six trips of about 12 ms, so
the rate is the work in flight divided by 70 ms until the tunnels fill. The nodes use 1.2 of their 8 cores.

What to try next, for the tail: keep a dropped node's records when it comes back within seconds and send it only
what changed, instead of 12 GB; and send a request round a stalled link through a third machine.

## 256 machines

256 of one core each, with etcd on the same machines. We expected the sequencer's cuts to be the wall, as [on 128](measured-runs.md#128-small-machines).
**No move was ever measured.** Four other walls came first, all of them in traffic that we had thought of as rare.

| wall | how it showed | what was done |
| --- | --- | --- |
| Founding. Every founder retried its swap at once, and read the register 20 times a second. | No map in 70 s, and etcd silent. A first, milder pacing gave none in 50 s. | Founders spread out, and are told of the map. 15 to 20 s, in three tries. |
| After one member lagged, all 256 read the register, of 236 KB, five times a second. | etcd's machine had no idle time, and no map followed. | Later members hold back. With that, and seven members of etcd, maps opened. |
| The sequencer sent the whole map with every answer to a client. | Its machine had no idle time and sent 43 MB/s, all that its network gave. The median sent 0.3. Links broke, writers joined again, and the seats ran out. | A client that has the map is not sent it. On 96 local nodes, 49 MB became 2.6. **Not tried on 256.** |
| Every node probes every other. | With no load, a machine sent 2,400 packets a second and had half its core left. As the benchmark set up, 18 nodes were dropped. | Nothing. It needs probes of a few neighbours. |

The third was measured in a build with the probes and timeouts relaxed, so that nobody was dropped. It would not get past setting up either.

Holding back was first 250 ms a rank. A reviewer showed that with 40 nodes a restore then timed out, so it is 20 ms, which spares etcd less and has not run on 256.
Also left: a join whose answer is lost keeps a seat for at least six cuts, and a new table or map still sends every client the whole map at once.

## 1,000 machines, on paper

This is arithmetic, and hopeful: 3,500 writes a second have since proved better than the 8,000 that it assumes.

Each machine can afford about 8,000 writes a second, and at the target rate carries 94,000 moves a second.

| | 64 | 256 | 1,000 |
| --- | --: | --: | --: |
| gap between two frames to one peer | 8 ms | 32 ms | 125 ms |
| a commit's two trips to all peers, with that gap | 25 ms | 75 ms | 260 ms |
| messages at the sequencer for one cut | 256 | 1,024 | 4,000 |
| cuts a second at 20,000 pairs of messages | 156 | 39 | 10 |
| bytes of one cut to all, at 4 for each writer | 0.1 MB | 2 MB | 32 MB |
| writers, against the 2,047 seats | 512 | 2,048 | 8,000 |

So all-to-all links and one sequencer both end at a few hundred machines. For 1,000 it would take:

- **Two hops.** On a grid of 32 by 32, a machine has 62 links, as now, and forwards along a row and then a column. That
  doubles the bytes, and halves what a machine can do.
- **A tree of sequencers.** One for each row gathers ready lines and `applied` words, and the root cuts 32 numbers.
  Readers would fetch `closed`, and make R7's probe, once for each machine through its agent, not once for each worker.
- **Inboxes and seats by machine**, with the relay's machine as the writer of record, and probes of a few neighbours
  in place of everybody.

## Faults on 16 machines

4 cores each, `moves` at full load from 96 workers on eight of them, 4 M records, 100 s. In turn: a machine cut off,
cut off one way, cut off from three peers, slowed by 500 ms, its clock moved by an hour, paused for 5 s, and then two
destroyed together. The longest stall was 2.5 s, three copies were back within 2 s of each new map, and the audit of
every record against what the workers were told found nothing. The clock changed nothing. One more node was dropped
unasked and was back in half a second; its cause was not logged then.

A checkpoint taken under that load (1.2 GiB, 0.5 s) was followed by a power cut of all 14 remaining machines, which
drops what is not synced. The restarted nodes said which shards were lost. `farline restore` took 1.8 s, with two of
the 16 disks missing, and a separate script found every community's total and count equal to its members'.

The machines that were struck had no workers of their own. Cuts with workers beside the node ran on one machine only.
