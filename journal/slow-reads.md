# Reads while most nodes are slow

**The problem.** In the witness's `slow-most` scene, three or more of five nodes stand still for up to 1.3 s, run for 5 to 40 ms, and so on for 12 s.
They cannot be dropped. With seed 770105, reads waited for all of that time.

**What was chosen.** A read should wait for one *turn* of each node. It waited for up to four, and now mostly for one or two.
**The scene still fails**: for workers that give up after 0.7 s, and for one that opens its tables meanwhile.

## Where the time went

We guessed that something began again and again: maps, links or failing rounds. Nothing did. No map opened during the worst 13 s, and
a trace of every round showed each trip ending as soon as the nodes had run. There were just too many trips in a row.

| a read waited for | measured | now |
| --- | --- | --- |
| two earlier rounds, to end their first trips | 1.3 to 1.8 s before it was even sent | A third round starts after 100 ms. Rounds whose reads have timed out make no further trip, and do not count among the eight. |
| the relay of its own slow node, both ways | trips of 1.8 s, where nodes stood still for 0.9 s | A relay that keeps standing still for 450 ms or more is gone round, and pinged until it has recovered. |
| the slowest node, and only then asked for older versions | a second trip of 1.3 s | From 50 ms on, a node that answers is asked at once for what is sure to be needed, while it still runs. |

The 13 s were no single read. Half of the workers give up after 0.7 s and try again, and the witness adds their tries up. Through a relay
that stands still for 0.9 s, hardly any try can succeed.

Shorter spells than 450 ms leave the relay in use, since [leaving it then](stalled-links.md#a-slow-relay) made the tail worse.
Rounds every 25 ms, with 64 in flight, did no better than every 100 ms: 128 and 29 waits over 5 s in two seeds, against 102 and 38.

## Before and after

One run each, of four or five scenes, on a busy machine. The first two columns are the longest wait for a read, in seconds.

| seed | timeout of 30 s | timeout of 0.7 s | waits over 5 s |
| --- | --: | --: | --: |
| 770105 | 4.5, 3.8 | 13.1, 11.2 | 133, 94 |
| 880001 | 5.6, 2.7 | 13.3, 12.1 | 172, 55 |
| 880002 | 4.6, 3.9 | 13.2, 12.7 | 133, 128 |
| 880003 | 10.5, 12.2 | 10.5, 12.2 | 138, 5 |
| 880004 | 2.7, 1.8 | 2.8, 2.7 | 0, 0 |
| 880005 | 5.9, 3.4 | 13.3, 12.1 | 537, 159 |

In the middle 10 s of the worst scene of 770105, the impatient worker beside a slow node had finished no read at all, and now finishes 139.
Updates wait as before, up to the whole fault: each takes several trips and a cut, one after another.

## What is left

**A timeout that is shorter than the nodes' pauses.** A try must hear from every node concerned after it began (R6, R7), so it cannot use an earlier try's answers.
We traced the 1,562 tries that timed out in that worst scene. In 1,504 of them, some node had not yet answered the *first* request.

- Often that node had not run. A client that costs nothing would, by calculation, wait 3.4 s in this scene, and over 5 s in 2 of 300 drawn like it.
  So no client passes every seed, but ours is far from that one.
- The node with turns of 7 ms seemed to leave requests for a later turn. At `harsh` an agent may sleep for up to 3 ms in one request of eight, and it serves
  them in order, those that have timed out too. At `mild`, 770105 passed once, with 4.8 s, and 880001 still showed 10.5 s.
- A late answer can lower the round's state, and a node that has had its turn must then be asked again. Fetching one older version
  on the off chance might cure that. We did not try it.

**Opening tables.** All five waits of 880003 are of workers that started with the fault, and took 7.9 to 12.2 s to connect and open four tables.
Each `open_table` waits for a cut of its own, after the one that is open. Answering from the client's last description would be quick, but could give a table that has been dropped.

The figures above are with limits of 100 and 50 ms. Both are now 150 ms, since at full load on 64 machines one read in a hundred takes 85 to 100 ms.
None of this has run on so many. The risk there is an overloaded client, whose trips take longer still, and which now sends more and smaller rounds.

## What a review found

**Following records up at once had no limit in time.** While two primaries answered in turn, some request was always under way, so the first trip
never ended, and the 2.5 s for a way back never began. In a story with trips of 20 ms and 495 versions to go back, a read took 10.4 s.
Now the hurry ends after six *laps*, each as long as a trip would have been, and reads that are settled are delivered after each.
