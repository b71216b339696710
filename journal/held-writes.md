# Holding a relay's writes to a slow agent

**The problem.** A slow machine is short of packets, and every relay went on writing to it in every sweep. The bare
messages with which going round slow machines was designed stopped writing to a peer that owed three answers, and the
store did not. Now that writers go on while a member is frozen, nothing of the transport may wait for that member either.

**What a stalled peer held up.** Buffers, sockets and queues were each one peer's already, and a test now fills a frozen
peer's sockets while others are served. Reading found one coupling. A relay times its round trip until half of all its
outstanding requests are answered, and a frozen peer's requests pile up among those. The round trip then seems long, which
lifts the cap on the time between sweeps. Uplinks that are held are now left out of that count.

**The options for the rule.**

| | Why not |
| --- | --- |
| Three writes are owed, as in the bare messages | A burst owes three on any network with some delay, so a light load would wait a round trip longer. The first must also be two usual round trips old. |
| Count answers against requests | A few RPCs that wait on a shared uplink would keep it held for good. An answer now clears its own write and all before it. |
| A ping behind each write | Pongs are what shows that a link does not crawl. |
| No limit on a hold | The pings that find a stalled link would never leave. A hold ends after 100 ms, as the longest gap does. |
| Hold uplinks to gateways too | One stalled agent behind a gateway could then hold up its row. |
| Hold among any eight machines or more | This was built first, and lost where the cluster waits for all: see the first table. |
| **Hold only while no more are behind than may lag** | Chosen. |

**What it gains by itself: nothing that we could measure.** These are `farline-measure moves --members 32 --workers 4`,
in millions of moves a second, for the same three draws with and without the hold.

| A cluster that waits for all | Held | Not held |
| --- | --- | --- |
| Ordinary weather | 1.14, 1.24, 1.54 | 1.16, 1.24, 1.54 |
| `--starved 30` | 1.12, 1.23, 1.51 | 1.11, 1.24, 1.52 |
| `--starved 10` | 0.73, 0.70, 0.99 | 0.78, 0.99, 1.18 |

| One that goes round, with batches backed but with one lock word | Held | Not held |
| --- | --- | --- |
| Ordinary weather | 1.65, 1.70, 1.91 | 1.65, 1.70, 1.90 |
| `--starved 10` | 0.81, 0.83, 0.76 | 0.95, 0.78, 0.82 |
| Its changes of map | 1, 1, 1 | 1, 2, 2 |

The same unfinished build, with the development profile, ran on twelve real nodes on four crowded cores. That was
`scripts/hiccups --stall-ms 300` by the relay under TLS, with two workers, in three turns. No run had a wrong answer or a new map.

| | Held | Not held |
| --- | --- | --- |
| Thousand moves a second, calm | 116, 99, 90 | 104, 84, 106 |
| With one node after another stopped | 51, 51, 51 | 53, 49, 53 |
| The slowest 1% of reads then, in ms | 28, 28, 321 | 23, 29, 27 |

Reads mostly pass a frozen member, so the relay holds nothing else up. The run with 321 ms was not traced. The script may
stop the very node whose relay a worker has borrowed, which would give that figure. The slowest 1% of moves took 315 to
340 ms in every run, as they must while a lock has one primary.

We expected a gain with a starved machine, and were wrong, at least while locks still wait for it. On one machine packets
are cheap, and the simulator only has a budget of them. The hold stays because the bare messages had it in their runs on
real machines, though they never showed what it gave alone. Race it there, and delete it if it gains nothing.

## The hold is deleted

It is gone, with about 200 lines. None of the runs above showed a gain, and we have no figures from a race on real machines, so that question was never answered.
Since then locks, reads and posts have all learnt to go round a slow member, and a hold could keep a request from one that was only briefly late for up to 100 ms.

The hold had also kept a frozen peer's requests out of the relay's round trip. That is now timed by uplinks: it ends when half of those that owe answers have given them all. So a peer counts once, however much has piled up for it.
