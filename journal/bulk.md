# A lower class for bulk

**The problem.** With seven nodes on links of 400 Mbit/s, eight exports took another client's median update from 0.9 to 113 ms, and a rebuild left 87,000 of 370,000 moves a second.
The aims were 10 ms and 70%. The queue is in the network, where nothing can pass it, so no order of serving helps.

**Exports.** Their reads are marked, and an agent serves those at a rate that follows the delay of an echo, against that of echoes in short rests. [The design](../docs/design/transport.md#bulk) has the rule.
In the first version one late echo lowered the rate by 3%, one prompt echo raised it by 4%, and bulk was held even when nobody else was served. Now four late ones in a row lower it by a fifth, it rises by 1%, and bulk is held only beside other requests.
No figures were kept of that first version.

**Copies.** A copy shares its link with cuts and images, so its READs cannot wait at the agent. Beside updates it keeps each transfer within 2 ms, and rests for three times as long.

**What it gains.** This is `scripts/narrow-links --records 6000000 --seconds 24` on a quiet machine of 32 cores, with the two builds in turn, three times. No run had a violation.
The figures in the first paragraph came from another program on four cores, and were not taken again.

| | A copy takes a quarter of its link | A tenth |
| --- | --- | --- |
| A lone update's median, ms | 1.1, 1.1, 1.3 | 1.2, 1.2, 1.2 |
| Beside eight exports | **1.7, 1.6, 1.9** | 1.5, 1.8, 2.2 |
| Its slowest 1% then | 15, 21, 17 | 15, 25, 29 |
| What the exports got, of 350 MB/s | 218, 225, 225 | 213, 226, 229 |
| Thousand moves a second, calm | 352, 316, 302 | 365, 338, 369 |
| The share kept during the rebuild, with the second of the kill | **56, 61, 65%** | 67, 71, 66% |
| Seconds for the rebuild | 6.4, 6.3, 6.3 | 16.1, 14.3, 14.2 |

**The exports meet their aim, and the rebuild misses it.** Six links can carry at most 86% of what seven did. We expected the copy to be the rest, but on four crowded cores a copy
that hardly ran still kept only 60%. So most of the loss comes with the spares. We kept the quarter: a tenth leaves shards with two copies for over twice as long, and loses more moves in all.

**Not built.** Links between nodes are not packed, so a slot that is copied, or fetched by a spare, takes 128 bytes where a relayed record takes 54. Packing those would more than halve both.
It would also show something of the values of users who have turned [packing off](../docs/security.md#what-lengths-show), so it needs a decision first. Loads and large ordinary reads still have no lower class.
