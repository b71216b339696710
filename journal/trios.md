# Few trios of replicas

**The problem.** On 64 machines that lost 21% of their time to their hosts, two thirds of the members had applied a cut after 33 ms, but it closed after 76 to 96 ms, with only six or seven members left behind.
F would have allowed 21. The rest of the wait was for D1, which wants some replica of every shard.

The 1,024 shards had 1,024 random trios of machines, out of the 41,664 that there are. The slowest k machines hold all of some shard in about T × C(k, 3) / 41,664 cases, where T is the number of trios.

| Trios | Members left behind when that reaches 1 | Chance that ten bad machines hold no whole shard | Sources for a lost member's 12 GB |
| --: | --: | --: | --: |
| 1,024 | 7 | 5% | 49 |
| 256 | 11 | 48% | 20 |
| **128** | 13 | 69% | 11 |
| 64 | 17 | 83% | 6 |

These are calculated. The first agrees with the six or seven that were measured.

**What was chosen.** Two trios for each member. With one, each source of a rebuild would send 2 GB, and those sources are the only replicas of their shards, so cuts would wait for them.
The idea is that of copysets (Cidon and others, 2013), which were meant to make a loss by three crashes rarer. They do that here too, by eight times, and such a loss is then eight times as large.

The founding draws its first trios as ever, and then repeats the draw. So every choice is still one of the lightest members, and the shares are as even as before.
Clusters of up to 16 machines are left alone, since F is at most five there. So are those that wait for all, which gain nothing.

**What it does not do.** A rebuild makes a new trio for each shard that it copies, in order to spread the work. So does a cluster that grows by joining. Nothing gathers them again.
