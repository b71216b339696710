# Grown tables are rebuilt slowly on a poor network

Seed 8071005082 found it. Nothing is lost or wrong, and no operation waited for over 2.3 s.

**How it shows.** After salvages and two more crashes, five nodes had not settled within the simulator's 20 s. The script fails under 18 of 40 seeds. In the run that was read, the copying never stopped:
every shard had three copies 16 s after the crashes, and replicas were still being evened out at the end.

**Cause.** It has not been traced. We first blamed the 0.4 s that a touch of fresh memory may take in this plan, since a copy waits for that. That was wrong. Each row here changes one thing in the plan.

| Change | Seeds that fail |
|---|--:|
| Touches take no time | 11 of 19 |
| Gaps between lines take 10 µs | 7 of 16 |
| The applier takes 1,000 records in a step | 5 of 16 |
| The network's hiccups take 1 ms, not 60 | 0 of 16 |
| Its latency is 0.2 ms, not 1.75 | 0 of 16 |
| No table grows | 0 of 16 |

So the copy is probably bound by its round trips. A node has one READ under way at a time (`node/recovery/copying.rs`), and a grown table may need more of them. No fix was tried.

It was fixed later, as [bug 220](bug-220-large-fetches-and-grown-tables.md).
