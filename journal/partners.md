# Batches that go round a late member

**The problem.** With [cuts that close early](going-round.md), a batch still waited for every post. A large batch has one for nearly every member, so one stopped node stopped every writer.
On twelve local nodes, of which one after another stood still for 300 ms, the median move took 300 ms, and early closing had gained nothing but the absence of new maps.

[The design page](../docs/design/partners.md) says what was built. It is less than design E asked for.

## What was left out of the design

| The design had | What was built, and why |
| --- | --- |
| *Wide* batches, with a post for every member, the heading last, and a flag in the cut. | None of that. Since [missing posts](missing-posts.md) became an error, each cut counts a member's posts, and each post has a checksum. A member that is short asks about every batch that it has not found, and stops when the count is right. So a single move can go round too, and costs no post to 61 bystanders. |
| A copy of the whole batch on each partner, filtered for the member that asks. | A copy of each late post, as it is. A partner then needs no table and no map to answer, so it does not matter how far it lags itself. |
| Partners named by the join, the first on the writer's machine. | Teams of five that follow from the map. No message and no metadata changed. A member that lacks a post of 512 writers asks 13 machines, and not all 64. The writer's own machine would have saved a fifth of the copies' bytes, which are few. |
| A writer id that is given again only in a later cut. | A partner gives pages back only while nobody has the id. A join is answered only when it has settled, so no successor can write over a copy that is needed. |
| Places of their own for the copies. | The end of the batch's own place. The simulator's 1,024 nodes already use 107 TB of the 140 that a process can address. The price is that a batch with large late posts waits, and that the pages of copies stay until the eviction. |

`partners.pml` checks these rules, and eleven mutants break them. Its first run failed for no reason that the trace could show, and only when it was expected to pass.
Those cases are compiled with `-O2`, where gcc 12.2 seems to get `(a && b || c) == d` wrong. The same search passed with `-O0`. The model now avoids that form.

## Whole batches against late posts

Copying whole batches at once costs no further trip. Copying late posts costs one whenever a member is late unforeseen, and nothing among calm machines.

First on paper, with 42 s of round trips among 64 real machines. This is the time from a batch's posts to its being safe, in ms. The last column is the copies' bytes, as a share of the posts'.

| | Mean | p50 | p99 | Copies |
| --- | --: | --: | --: | --: |
| Wait for all | 33.4 | 28 | 102 | 0 |
| Whole batches, on four other machines | 7.4 | 6 | 22 | 133% |
| Stragglers, as soon as three quarters have answered | 14.2 | 13 | 35 | 61% |
| Stragglers, after half as long again | 16.3 | 15 | 40 | 39% |
| Stragglers, after twice as long | 19.0 | 18 | 44 | 22% |
| After half as long again, and at once for those that owe an answer | 15.3 | 14 | 35 | 41% |
| And for those that were late within 100 ms | 12.9 | 12 | 32 | 57% |
| Or within 400 ms | 11.5 | 10 | 30 | 89% |

Then with the real state machines: `farline-measure moves --members 64 --workers 2 --window 4096 --scale 64 --draws 1 --seconds 1 --go-round --seed N`. Each cell has the seeds 0, 1 and 2.

| | M moves/s | Move p50 ms | p99 | Posting, mean ms | Bytes a move |
| --- | --- | --- | --- | --- | --- |
| Cuts close early, and batches wait for all | 5.33, 3.86, 4.21 | 62, 87, 80 | 105, 163, 152 | 28, 47, 43 | 418, 425, 426 |
| Stragglers at once, and those that owe an answer | 5.36, 4.51, 4.86 | 60, 75, 64 | 104, 133, 133 | 25, 29, 28 | 591, 622, 607 |
| Stragglers after half as long again, and those that owe | 5.44, 4.52, 4.86 | 59, 75, 64 | 99, 137, 131 | 25, 31, 29 | 473, 515, 499 |
| **And those that were late within 400 ms** | 5.55, 4.82, 5.09 | 56, 67, 60 | 99, 126, 127 | 22, 24, 23 | 482, 566, 522 |
| Or within 2 s | 5.56, 4.82, 5.06 | 56, 67, 60 | 97, 126, 129 | 22, 24, 24 | 500, 582, 538 |
| Every post, at once | 5.20, 4.83, 4.96 | 61, 67, 60 | 105, 123, 130 | 17, 18, 18 | 992, 982, 991 |

The last row stands in for whole batches. It has their timing, but three times their bytes, since each entry is in three posts. Real ones would come to about 600 bytes a move, and I did not build them.
Their batches are ready 5 ms sooner, and their cuts then wait that much longer for the members whose posts are still on their way. So the chosen row is as fast, and adds nothing where nobody is late.

I had expected the members that owe an answer to be forecast enough, as the machines are slow for seconds on end. But a slow machine is slow in fits, and has usually answered by the next batch.

Hardly anything is fetched in such weather: one answer for 3,233 backed batches in the first run. The late post lands before the cut does.

## Twelve local nodes

One node after another stands still for 300 ms, under TLS, with `--records 4000000 --workers 4 --window 2048 --seconds 10`. All processes shared four cores, of a machine whose load was 130 to 230, and were built in the dev profile.
Calm rates of one build differ by half from run to run, so only the large differences mean anything. The rows ran in turn, and every answer was checked.

| `moves` | Calm, thousands a second | With stalls | Kept | p50 ms | p99 ms | New maps |
| --- | --- | --- | --- | --- | --- | --- |
| `--wait-for-all` | 137, 120, 179 | 32, 20, 29 | 24, 17, 16% | 304 to 367 | 734 to 768 | 22, 29, 22 |
| Cuts close early, and batches wait for all | 156, 100, 95, 121 | 32, 36, 29, 25 | 20, 37, 30, 21% | 292 to 319 | 382 to 405 | none |
| **With partners** | 168, 112, 122, 102 | 124, 106, 73, 87 | 74, 95, 60, 85% | 35 to 61 | 300 to 350 | 0, 0, 0, 2 |

**The aim of a p99 of 60 ms is missed, and the locks are why.** A stopped primary holds up one CAS in twelve for three quarters of the time, so about 6% of the moves wait for it.
In the quietest run the mean move took 13.9 ms longer than in the calm, and 11.4 ms of that was its lock. `tickets` takes no lock, and was run once each way:

| `tickets` | Calm, thousands a second | With stalls | Kept | p99 ms, calm and with stalls | New maps |
| --- | --: | --: | --: | --- | --: |
| Cuts close early, and batches wait for all | 450 | 103 | 23% | 42, 346 | 1 |
| With partners | 415 | 375 | 90% | 47, 51 | 0 |

Sixteen processes on four cores are never quite calm, so posts are copied even without stalls. A move then took 1,180 bytes, against 1,045 without partners, and 1,094 without the memory of 400 ms.
These runs cannot say whether that costs any rate. The two new maps came when the machine's load was highest, and I did not trace them.

## Fetching

A member first asked the next partner after 10 ms. If it was itself the slow one, it then had all five send it the same posts. It now waits for twice the last trip, and twice as long again for each further partner.
With 60 ms added to each of its messages, it asks three partners for its first cut, and one for each of the next.

A writer withholds its post from a member that owes it eight answers. With three, a machine that answers in 100 ms would have to fetch most of its posts, which takes the node's own thread on both sides.
That number is a guess, and was not raced.

## The writer's window

On 64 real machines the writers had queued for 400 to 770 ms. A move's load is about 600 bytes. At 2.66 million moves a second and 0.39 s outside the queue, each of 512 writers had 1.2 MB under way.
Its full share is 12 MiB, and a sixteenth of that is 0.8 MB. So the shares were near their floor, to which cuts of over 200 ms take them. That is arithmetic, and was not traced.

Those cuts were long because they waited for the last member. One that closes early is long only if the sequencer or a third of the machines are slow, and then smaller shares are right. So I left the window alone.
In the simulated runs above a cut took 12 to 17 ms, and a move queued for 3 ms. A batch that has yet to settle still counts against the share. At the customer's rate that comes to 7 MB of the 12 after a whole second of lag.

## What the simulator found

The first 300 seeds from 20,000,000,000 and 22,000,000,000 gave nine complaints of the audit, and no wrong answer. In eight, a new holder had crashed between copying the tail and opening the map, and the audit could not see those copies.
Before batches were backed, the laggard's own inbox had made up the three. In the ninth, five nodes crashed at once, and a shard was lost with only two of its holders. I took that for [the case that partners do not cover](../docs/design/partners.md#what-a-partner-does-not-have), and did not trace it further.
The audit now sees those copies, and judges such a salvage by E14. The first 200 seeds of each range then passed.
