# What the fixes since acc21263 cost

acc21263 and d801d8f4 took turns, five times each, in release builds with the defaults, on an idle machine of 32 cores. All nodes shared one ext4 disk, which wrote about 2 GB/s.
Every answer was checked, and no run was dropped. d801d8f4 lacks [the rules of a log's room](the-logs-room.md), so their cost is not in here. Each figure is the median, with the worst run in brackets.

| | acc21263 | d801d8f4 |
|---|--:|--:|
| `contended` on 5 nodes, thousands a second | 385 (361) | 401 (374) |
| `moves` on 5 nodes, millions a second | 2.76 (2.23) | 2.63 (2.35) |
| Their slowest 1%, ms | 15.6 (18.7) | 16.4 (17.8) |
| `moves` on 17 nodes, millions a second | 1.76 (1.58) | 1.85 (1.62) |
| From `up` to the first update, after a crash with a tiny table, s | 2.03 (2.04) | **2.35** (2.37) |
| The same with 1 GiB of records under load, eight runs, s | 5.3 (8.3) | **12.4** (13.4) |
| To the first read then, three runs, s | 5.6 (7.0) | 5.2 (5.3) |
| `sync` when idle, ms | 32 (37) | **308** (310) |
| `sync` after an update, ms | 350 (386) | 355 (363) |
| A fresh `up`, ms | 272 (309) | 280 (313) |

The rates are those of `farline bench` on a cluster of `farline up`, since its own clusters keep no log. `moves` spreads by a quarter between runs, so a cost of a few percent would not show.
A crash was SIGKILL for all five nodes, so the page cache stayed warm.

**The wait for the first update is too long.** The disk could write three copies of 1 GiB in about 2 s, and the aim was twice that. P21 adds 7 s, and 2 s in the two best runs. Where they go has not been traced.
One later run on another machine, with as many records, waited 2.2 s after its first map: 1.3 s for the copies of 122 shards, and 0.9 s for a durable cut. So the 7 s did not repeat there.

**A wrong guess.** On a busy machine, [the order by age](oldest-first.md) had seemed to take `contended` from 137 to 97 thousand a second. That was noise.
