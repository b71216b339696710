# Steady witnesses, and no stepping aside for a hiccup

This is step 1 of [design D](lagging.md). Unless it says otherwise, a figure is from the [simulated fleet](simulated-weather.md) of 64, with 512 workers and a window of 1,024, and from one run of each seed.

## The problem

On 64 real machines the map changed every 3 to 4 s with no fault, and each change cost about 0.7 s of throughput. Somebody trailed nearly all the time, so cuts also waited for the spares' images.
The detector charged a member for all the time beyond twice what is usual, which is 6 ms there. But a post waits for the last of 64. In the recording that one is 29 ms late on average, and still 21 without the worst machine, and 13 without the worst eight.
So setting the worst aside gains 8 ms, and not the 21 by which it is late itself. And the witnesses were whichever machines held shard 0.

## Who steps aside

The account stays, with other figures in it. What is usual now includes the *spread*: how much longer it takes to hear from all but the slowest. The limit includes two changes of map, as 32 spreads.
A small or calm cluster has no spread, so its stories did not change. A member that lags is timed over one cut after another. It used to be timed by the oldest that it lacked, which charged it for as long as any was overdue.

| seeds 0 to 3, 6 s each | M moves/s | move p50 / p99 ms | commit ms | changes of map |
| --- | --: | --- | --: | --: |
| before | 1.83 | 156 / 921 | 96 | 4 |
| after | 2.02 | 160 / 681 | 77 | 0 |

Under a light load, four draws of 34 to 42 s had no verdict, and the account reached 73% of its limit.

**That was not enough for real processes.** We stopped 32 local nodes as the recorded machines had stood still, at full length, on four cores with 10,000 moves a second. The worst stands still for 45% of the time, 20 ms at once.
The cuts see all of that. Probes see a quarter, so it passed its probation in 0.5 s, and was set aside again.

| | changes of map in 20 s |
| --- | --- |
| `47490b07` | 5, 5 |
| with the spread, and the roles below | 6, 5, 6 |
| 600 ms more on the limit, from eight machines on | Not run. The sum cannot pass 2 s, so in the stories a machine that was 250 ms late stayed too. |
| instead, each delay counts by its share of a move's four waits | 4, 3 |
| that for probes only, and 50 ms of lag are free | 4, 1, 1 |
| and an open wait is not counted on top of the earlier ones | 1, 1, 1, 1, 1 |

The one change is that of the roles. The median move took 26 and 30 ms before, and 22 to 24 at the end. So it had never paid to set that machine aside.

**The cost.** A machine that has stopped is noticed after 0.3 to 0.5 s in that weather, where the old limit comes to about 0.27.

## Who has which role

| Option for the witnesses | |
| --- | --- |
| Move shard 0 to steady machines | It takes a copy, and two maps. |
| Any three members | Losing those three would stop a cluster that has lost no record, which a salvage has never had to handle. |
| **The holders of whichever shard is best** | Chosen. Among 1,024 shards one has all its holders in the best tenth, and nothing else in the protocol changes. |

Locks go only to primaries, and a primary costs nothing to move. So the same map has the worst quarter lead only the shards that have no better replica.
We rank by the mean response time, since that is what a wait costs. A witness cannot time itself, so the other two tell it.

| seed 1 | M moves/s | move p50 / p99 ms | lock | commit | cut: storing + applying |
| --- | --: | --- | --: | --: | --- |
| step 1 alone, at another moment of the recording | 1.66 | 210 / 648 | | | |
| steady witnesses and primaries | 2.75 | 123 / 328 | 25.5 | 40.2 | 6.0 + 9.6 |
| that, and the sequencer leads no other shard | 2.82 | 119 / 323 | 24.7 | 37.6 | 5.0 + 8.4 |
| or that, and only the witnesses are sent `Store` | 2.84 | 120 / 325 | 24.6 | 38.9 | 4.8 + 7.3 |

With all of those, seeds 0 to 3 made 2.97 M at 113 / 291 ms. Witnesses and primaries were not measured apart. The roles move about 4 s after founding, so the fleet now idles for 10 s and not 2.
Before, the sequencer's machine was nearly 90% busy, and `Store` and `Apply` took 14% each. The fleet then charged a cut's bytes eight times over, so it overstates the last two rows. On 16 machines or fewer, members still get the cut early and plan it.

**A sequencer's own load** looks like lateness. If ordinary members hardly differ, no witness counts as later than they are, and nothing moves. If they do differ, it takes one try to tell, and what the roles then cost is the yardstick for the next.

**Our wrong guess** was that a steady machine stays so. In the recording it does, for its 42 s. On a later draw the worst eight were others from one minute to the next.
To follow them would pay by the mean, but each change lengthens the slowest waits. So the roles move twice at will, and then once in 80 s. The fleet cannot show what is left of the gain there.

## A planned change of map

On real machines, 55 to 270 ms passed from a member's seal to its new map.

| Where the time went | What was done |
| --- | --- |
| etcd took the whole map twice over, in JSON. | It is held in gzip: 32 KiB at 256 members, and not 393. |
| Members that lacked the stored cut were settled, in one more wait for the slowest. Sending `Store` only to the witnesses had made that common. | The cut goes ahead of the seal. |
| Each writer joined before it had the map, and again afterwards. The first session was evicted 800 ms later. A cut took 256 joins, so that made four cuts which wait for all. | The sequencer of a large cluster turns the first away, and joins do not count towards the 256. |
| Each client asked one random node after another for the map, each on a new link. | It asks the node on its own machine. |

Together they took the time from the first seal to the first new map from 85 and 90 ms to 42, and the time with hardly a move from 0.27 s to 0.15 in seed 2. They were not measured apart, and other changes landed meanwhile.
What is left is one wait for the slowest in each of the seal, the first cut and the joins, the swap, and then a whole lock, post and commit.

- Asking the local node *first* kept a client that is seldom polled from ever asking another, so it never complained.
- Turning early joins away in small clusters too changed what a story of a salvage stages, and gains little there.
- Letting a cut close early although it forgets a session did the same to a story of R13, and was taken out.

## Two machines destroyed

`farline-measure timeline --seconds 10 --destroy-after 1` destroys the sequencer's and another. At first the longest wait in seed 1 was 2.5 s. The new sequencer had no links, its first cut took 0.3 s to reach a slow machine, and it knew no spread, so it set that one aside too.
Probes now carry the spread, a witness that is left becomes the sequencer, and spares are steady machines.

| seed | 0 | 1 | 2 | 3 |
| --- | --: | --: | --: | --: |
| longest wait in the failover, s | 1.2 | 2.0 | 1.2 | 1.3 |
| M moves/s before, and with spares | 3.9, 2.7 | 3.3, 2.3 | 4.7, 3.4 | 4.3, 2.6 |

The aims are 1.5 s and 80%, so both are missed. With spares a cut takes about 40 ms and not 13. Since the least steady get no new replicas at first, a further map evens them out.

## 256 machines

With gzip, the map of `census --members 256 --workers 2 --rough --phases silent-start` comes after 2.4 s and not 8.8 at a budget of 50. At 25 it still does not come in 20 s, as [counting.md](counting.md) expected.
The sequencer's wall stands. Ready lines, polls and questions to the witnesses are each a message.
