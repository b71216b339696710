# Bug 401: after two crashes, the answers to probes crowded out the updates

Seed 16 of `overload-replaces-a-member.ron` failed at a6f4fe88, with a wait of 5.05 s. Two nodes crash at the end of an overload, and a machine with two nodes and three workers must then take over.

**The first guess** was that a recent change had caused it, since the test had passed an hour before. But any change to the traffic draws those runs anew, and the older build below also waits for 5.05 s, under seed 92.

**Cause.** Every step of the backlog waits in that one machine's queue. Its frames were counted from the new map to the failure. The largest kind was the answers to probes, of 1.7 KB each.
Each lists every replica that is out of step and every stretch of log, and after two crashes those are all the shards. Nearly all the entries were the same but for their shard.

**Fix.** Entries that are alike are sent once, with a list of their shards (`map/alike.rs`). No rule and no timing has changed.

| The longest wait of each run, in s | Seeds 0 to 39: mean | Longest | Seeds 40 to 159: mean | Longest |
| --- | --: | --: | --: | --: |
| A build from two hours before | 2.66 | 4.40 | 2.65 | 5.05 |
| a6f4fe88 | 2.86 | 5.05 | 2.78 | 4.70 |
| **With the fix** | 2.62 | 3.60 | 2.52 | 4.45 |

The test is as it was. The mean has gained a quarter of a second, and 4 runs of the 160 still wait for over 4 s, so the known issue stays. Why the mean had risen by 0.15 s was not traced.
