# Slow members that stay, and spares that are steady

## The problem

On the bad draws of [64 machines](where-the-time-goes.md#what-stands-in-the-way), loading 2 billion records took 14 changes of map, and had a member replaced. One machine went out and in four times in 45 s.
While a member trailed or was rebuilt, a commit took 62 to 121 ms where it takes 27, and the rate fell to between a third and two thirds. Those runs' logs were lost, so the causes were found by reading, and then reproduced where that could be done.

## Why a load set members aside

1. **The load's window had a floor of eight updates,** and began there again with each call. With 512 loaders that is 24 MB queued before the slowest machine. At the rate of that run it is half a second, and every probe waits behind it.
2. **Nothing tied a load to the slowest applier.** A post is confirmed by the agent, and a cut closes without the laggards. So a writer could get 128 batches ahead of one, which is several seconds.
3. **One member that trailed brought others down.** Its eight spares and the dozen primaries of its shards were set aside after 450 ms of silence, and so was any of three members that stood still together. In a rebuild that is most of the cluster.
4. **No commit waits for a member that trails,** so the load outran its replay. It then failed its trial or filled the log, and was replaced.

| Change | Why this way |
| --- | --- |
| A load's window goes down to one update, and lasts from call to call. It shrinks while an update takes 200 ms longer than the client's quickest. | The old limit of 400 ms in all would hold a distant client to one update. |
| Where members may lag, a load's batches count as large, so only six can be unsettled. | That needs no timer, and the wait for a place shrinks the window too. |
| Among over 32 members, a load has one update in flight while a member is `late`. | The client knows the map. A small cluster may keep such a member for hours, so it is left alone. |

To halve all the writers' shares instead was rejected by arithmetic. A sixteenth of a share is still four updates of a load, and is already less than `moves` uses.

Ten local nodes on four busy cores loaded 12 million records from 48 workers, while one node ran for 4 ms in every 50. The builds took turns.
**The old one set that node aside in three runs of four, and the new one in none of four.** Each run took 14 to 18 s with either. The third change does not apply at that size, and has not been measured.

## Whom a crowd sets aside

Among over 32 members, the 450 ms now apply only when the sequencer is silent too. Otherwise a member's limit is four times its longest recent silence, between 0.7 and 2 s, and that fades over half a minute.
This is the idea of the accrual failure detector. **The price is up to a second more of waiting when an unsteady machine really dies.** A relapse keeps a member out for 7 s, as in a small cluster. It had been 30 s, and then none.

The first version had twice the silence, and at least a second. Two runs on 64 machines changed that, and the result has not run there.

- A slow machine was set aside twice in a minute, and was back within 2 s each time. Once it was silent for a second, and once its probes were slow for 2 s. Hence the four times. And slow probes, which hold up only a change of map, now have 5 s unless one is under way.
- A frozen member kept the median machine waiting for 2.1 s. It was suspected after 1.2 s, the map opened 0.55 s later, half of which went into copying the tail, and the writers needed the rest. Hence the 0.7 s, which also shorten the tail.

## What the spares cost

A member's lateness was in the map only after the roles had moved, and only for the worst quarter. So spares, new replicas and the primaries of short shards were otherwise drawn by chance.

This is `farline-measure timeline --go-round --workers 1 --window 16384 --records 2000000000 --scale 64 --budget 200 --destroy-after 3`, with the seeds 0, 1 and 2. The sequencer and another are destroyed.
The figures are shares of the calm rate, which is 11.6 to 12.7 million moves a second. Each row has the changes above it too, and no run had a violation.

| Change | While the two trail | During the rebuild |
| --- | --- | --- |
| Before | 76, 69, 81% | 67, 40, 79% |
| The coordinator picks the steadiest members. A rebuild fills each with three shards, and passes the least steady third over. | 77, 71, 87% | 74, 40, 83% |
| A spare answers as soon as any writer can go on. It used to wait for the last batch that it had been asked for. Copies read from the sequencer only if they must. | 80, 73, 89% | 75, 41, 85% |
| Shards with the same replicas get the same spare, and the coordinator does not rank itself. | 80, 72%, not run | 75, 43%, not run |
| Four questions to a spare may be under way. | **81, 75, 90%** | **75, 44%**, not run to its end |

**So the aim of 80% is met on two draws of three while members trail, and on one during the rebuild.** The fleet copies at 300 MB/s, which is ten times as hard on the links as a real rebuild.

**A wrong guess.** The second draw looked just like the real run, with commits of 120 to 180 ms. The new sequencer shares many shards with the old one, so we took it to be swamped by the copies, and spared it those. That changed nothing there.
A log of each cut then showed that all 32 spares were equally slow, and that storing a cut took 21 to 29 ms in place of 4. The successor's own machine had a bad spell, and a commit passes through it four or five times.
The roles could not move during a rebuild, which takes minutes on real machines. In a crowd that goes round they now can, and members that copy are still timed. A spell of 3 s is too short for that to act.

Two more changes are by reasoning alone. A copy that is behind its schedule shrinks its READs only after four long transfers in a row, since a machine's pauses had the same effect as a narrow link.
And a crowd drops a lost member with the map that ends the evening out, which saves one change of five.

## On 64 machines

One run on 2 billion records had all of this but the overlapping questions and the last limits. **The load set nobody aside,** and took 100 to 155 s. Calm, the cluster made 7 to 8 million moves a second.
It kept **about 60% while one or two members trailed, and 52% during the rebuild,** where it had kept 35%. There were three copies again after 35 s, where that had taken 67. So the minute is met, and the 80% are missed.

That build had a fault of this work, which the kept script 22500000256 found. A batch that does not concern a spare goes in a cut without it. If the spare had applied that before it was asked, it never named the batch,
and the sequencer now awaited it for ever. That makes every cut look long, which shrinks the writers' shares to a sixteenth. The run's moves waited 15 ms in their queues on average, against 1 in a calm one, which would fit. It was not traced there.

## On one machine

These are `adaacbe0` and `d492e2f0` in turn on 32 cores, three times, so they differ by all the other changes too. `scripts/trailing` had 4 million records and 8 workers, and `scripts/narrow-links` 6 million records and 24 s.
No run had a violation. **The host was busy:** the runs waited for it for 112, 180 and 233 CPU-seconds before, and for 13, 3 and 460 after. So only the first two runs after are sound.

| | Aim | Before | After |
| --- | --- | --- | --- |
| 7 nodes: calm, M moves/s | | 1.74, 2.50, 2.51 | 2.44, 2.60, 0.98 |
| The share kept while one trails | 85% | 77, 62, 58% | **71, 67**, 75% |
| 16 nodes: calm, M moves/s | | 0.92, 0.63, 0.70 | 1.37, 1.48, 0.40 |
| The share kept while one trails | 85% | 88, 84, 120% | **88, 78**, 101% |
| Links of 400 Mbit/s: the share kept during a rebuild | 70% | 56, 56, 48% | **54, 55, 51%** |
| A lone update's median beside eight exports, ms | 10 | 1.7, 1.4, 1.3 | 1.4, 1.4, 1.5 |

The exports meet their aim. Seven nodes and the rebuild miss theirs, and 16 nodes meet theirs in one sound run of two. No gain shows, and little was expected, since most of the changes apply only to over 16 machines.
[Earlier runs](failures-at-peak.md#what-a-trailing-member-costs) of 16 nodes kept 94 to 95%. These cannot say whether that has been lost, and the overlapping questions, which do apply there, are the first thing to race.

## Not built

- **Two spares, of which either will do.** That is the real way round a slow spare, but the one that is passed over would apply changes to records of which it has no image, so C8 and the salvage would change. It also doubles the fetching.
  In the log above, the steadiest spares answered about as soon as the sequencer's own trips allowed. No rule of the protocol has changed here, so no model has.
- **The two further witnesses from the steadiest members** ([the patch](other-paths/steady-witnesses.patch)). Four calm draws made 0.4 to 1.2% more. Those members would be the first spares too, which was not tried.
- **Cheaper changes of map.** Each still waits about six times for the slowest member, and throws away the updates that are under way.
