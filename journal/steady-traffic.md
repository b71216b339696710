# The steady traffic of 256 machines

## The problem

256 machines of two cores are to make 6 M moves a second, with the slowest 1% within 400 ms. Two things stood in the way ([counting.md](counting.md)).
Ready lines, heartbeats, polls and the questions of every read all meet on the witnesses. And a relay that may write 3,500 times a second came round to each of 255 peers only every 73 ms.

## What each change gave

All rows are `farline-measure moves --members 256 --workers 2 --window 4096 --records 512000000 --budget 50 --draws 1 --seconds 1`. That is one draw of one second, which takes up to six minutes and 21 GB.
So a difference of a tenth means nothing. Messages are those sent and received in a second.

| | M moves/s | Move p50 / p99, ms | Read | Post, commit, cut, ms | Messages: a machine; the sequencer's | Bytes a move |
|---|--:|---|---|---|---|--:|
| 1. Direct sweeps | 2.05 | 736 / 1,292 | 105 / 190 | 104, 426, 241 | 15,400; 38,400 | 449 |
| 2. and a budget at each agent | 4.71 | 289 / 787 | 110 / 205 | 113, 130, 62 | 14,600; 34,900 | 426 |
| Row 2, with cuts 40 ms apart | 4.44 | 346 / 833 | 94 / 198 | 109, 182, 88 | 15,000; 35,200 | 399 |
| Row 2, with 5,500 writes a second | 3.40 | 490 / 873 | 66 / 134 | 86, 362, 179 | 21,500; 37,000 | 362 |
| 3. Row 2, with the witnesses read last and a third of the members lagging | 4.62 | 303 / 776 | 98 / 204 | 117, 151, 66 | 14,700; 35,600 | 409 |
| Row 3, with a sketch of three planes | 4.59 | 345 / 921 | 52 / 113 | 123, 167, 82 | 19,700; 35,800 | 686 |
| Row 3, with a sketch of a grid | 7.37 | 193 / 346 | 45 / 119 | 99, 74, 27 | 10,700; 30,900 | 799 |
| **4. The grid as built, at half the pace, with a tree and cuts 25 ms apart** | 7.21 | 185 / 331 | 78 / 166 | 80, 76, 32 | 8,300; 15,400 | 745 |

The budget is 40,000 messages, less what the bytes take. So the sequencer's machine was full in every row but the last. The store paces cuts at 20 ms, and not 25. The tree was not measured without the grid.
The simulated records are mostly zeros, so only the ratios of the bytes count.

**A budget at each agent.** A gap that follows the number of members would have slowed a lone client of a large cluster by 30 ms a step. So the agent counts the relays that are really writing to it, and tells them.
Counting their announcements in a window fell short when they all began at once. It now counts names. Nothing is merged: each heartbeat is its writer's own, and each read asks the witnesses itself. They only share packets.

**Planes or a grid.** The sketches are on the branch `planes-grid`, and know no faults. That of planes had no placement of its own, so two reads in three took a second hop, which real planes would spare.
Its requests to the witnesses went direct. Planes halved a read, as they had with bare messages, and did nothing for a move: a relay still sweeps 85 peers, and the sequencer stayed full.
A grid leaves the sequencer 16 callers, needs nothing of the map, and so has nothing to repair after a loss. It costs twice the bytes. On 64 real machines bare messages had lost by a grid and by a tree, so they begin at 128 and at 100 members. No size between 64 and 256 was raced.

A gateway is only a relay that has another relay for a client, so little was new. Our first rule sent a relay direct to any agent that had kept a request for 400 ms. The real run below showed what that would do:
when the sequencer is slow, all 256 would call it at once, and under a load all would call everybody. Now only the gateway's own silence counts.

**The tree** takes 2,500 messages a second for 31 cuts, where direct calls take 15,800. A head reports once, and stragglers are asked directly, which is over half of those 2,500.
Having heads report stragglers with the next cut would save that, but the failure detector would then time them a cut late.

Acknowledgements already reached a writer's own node with the next cut, and `Store` already went only to the witnesses. The polls that remain ride in other packets.

**1,000 members with eight writers each** now carry the census's light load, on calm machines with the full budget: `census --members 1000 --workers 8 --phases moving`. The longest wait was 0.54 s, joins included, and the map did not change.
The sequencer's machine had 104,000 messages and 39 MB in 4 s, a third of its budget. That took nine minutes and 17 GB, and the crash that was to follow was not run to its end.

## Why loading buried 256 real machines

That run had row 3. Its counters show that a machine of two cores is full at about 15,000 packets a second each way, TCP's own included. So `--budget 50` was too kind, and 20 to 40 is nearer.
The sequencer had 11,000 to 13,000 before loading began, with a tenth to a quarter of its time idle. Loading opened 65,000 uplinks, at 6,000 packets a second on the median machine, and the sequencer fell silent a second later.

The counters do not say what its packets were. A census does, with five workers a machine of which four each load three steps, at `--budget 20`:

| | Loading takes | The sequencer's longest trips | Its messages in a barrier of 4 s, at `--budget 35` |
|---|--:|--:|--:|
| Row 3 | 5.1 s, and it is set aside | 0.6 to 1.2 s | 75,000 |
| Row 4, with shared detours | 1.2 s | 0.2 s | 25,000 |

Once its queue passes 200 ms, every writer opens a link for its heartbeats: 11,000 messages, and as many for handshakes. At `--budget 35` neither build failed. The census needed a local change for so large a load.
From the code, each slow link then also sends a standby and four probes a second, each with an echo of 16 KiB, and each bridge knocks. The simulator has neither echoes nor knocks, nor the bound that we put on trials. So that bound rests on reading alone.

## Bytes

A move put 860 bytes between 64 machines, and the aim was 700. By arithmetic, its records are about 515, three copies of its entries 140 and its lock 30. So even frames with no headings would hardly reach that.

Each link now learns the long words that its headings repeat (`glossary.rs`). That takes about half off the 80 to 135 bytes of an exchange's headings, which is 40 to 90 a move.
On 64 local nodes, one worker at 13,000 moves a second went from 1,360 bytes a move to 1,203, and at 32,000 a second it stayed at 860. Those are single runs, in which 8 to 9 MB/s of the nodes' own traffic is counted too. Its cost in CPU was not measured.
