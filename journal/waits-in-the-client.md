# The waits in the client

## The problem

On 64 machines a move took 153 ms on average: 28 in the writer's queue, 28 for its lock, 42 for its posts and 55 for its commit. A read took 53 ms, and a bare datagram 7.
A third of the cores' time was idle. Each worker keeps a fixed number of visits in flight, so the rate is that number divided by these waits. The slowest 1% of the moves took 499 ms, where 200 are allowed.

We went through every timer and limit between a call and its answer, made each a switch in a trial build, and raced them in the simulated fleet.

Unless it says otherwise, a figure here is from `farline-measure moves --go-round --workers 1 --window 16384 --scale 16 --draws 1 --seconds 1`, with seed 0. That is one engine for each of 64 machines,
as with stewards. The trial build let the nodes idle for 3 s before the load, and not 10. **Each row is one draw of one second.** Changes that should do nothing moved the rate by about 2%, and the p99 between 176 and 226 ms.
The simulator leaves out the processor's time and the hand-overs between threads, and gave 8.3 million moves a second where real machines gave 4.4.

## What was kept

Each row has the changes above it. The stages are means, and all times are in ms.

| | M moves/s | Read p50 | Move p50 / p99 | Queue + lock | Post | Bytes a move |
| --- | --: | --: | --- | --: | --: | --: |
| Before | 10.14 | 29.9 | 54 / 226 | 11.3 | 21.0 | 492 |
| An update gets its holds at once | 10.43 | 30.4 | 52 / 197 | 9.8 | 21.6 | 473 |
| A straggling post is copied later | 10.45 | 29.9 | 53 / 185 | 9.4 | 22.8 | 420 |
| More rounds of reads, and rivals ask for the same two words | 11.01 | 28.0 | 53 / 108 | 7.7 | 22.9 | 419 |
| *More rounds alone, on top of the second row* | 10.47 | 27.5 | 54 / 222 | 10.1 | 21.5 | 488 |

With seed 1 the weather is worse, and the map changed within the second. There the last three changes took the rate from 6.88 to 7.18 million, the p99 from 376 to 348 ms, and the bytes from 551 to 468.

**An update gathered twice.** It waited for company before it got its holds, and again before its batch. One whose lock was reserved needs no wave, and so waited the first time for nothing.
Making a hold sends nothing, so that is now done at once, and only the wave waits. With eight engines on each machine this gained 1%.

**Rivals must agree on their two words.** A writer used to leave a member's lock word out for 400 ms after that member had been late. On shared machines every writer then has its own opinion, so rivals for a hot record
ask for different pairs. Each loser wins one word, and takes two trips to give it back. Meanwhile nobody can have the record, and its updates are the slowest 1%. We found this by accident: a trial that called words late *sooner*
raised the p99 to 315 ms. A member is now left out only while it owes a late answer.

| A word is late after | Memory of 400 ms: move p99 | No memory |
| --- | --: | --: |
| **One and a half trips** | 179 to 222 | **108** |
| Two | 122 | 108 |
| Three | 109 | not run |

**Copies were a quarter of all bytes.** Each goes to five partners. Real machines pay for bytes in processor time too, which the simulator does not count, so we took the cheapest row that lost no rate.

| A straggler is copied | M moves/s | Post, ms | Bytes a move |
| --- | --: | --: | --: |
| At once | 9.83 | 21.6 | 716 |
| After a quarter as long again, and for up to twice as many members | 10.50 | 20.9 | 566 |
| After half as long again, as before | 10.43 | 21.6 | 473 |
| **After twice as long** | 10.45 | 22.8 | 420 |
| The same, and never at once for a member that has only lately been late | 10.21 | 26.4 | 384 |
| Never | 9.90 | 27.7 | 348 |

**A third round of reads waited for one of the first two.** That keeps a worker's messages large, but a steward's are large anyway. With four waiting reads for each member, a round now starts every 6 ms.
A round that has only its last few reads left counts as half of one. The trial had no such conditions: it always started one after 6 ms, and allowed 16.

## Three limits that the simulator could not show

Its thresholds in bytes see a sixteenth of the load, and its rounds are seldom very slow. These were found by reading, and their gains have not been measured.
A real run without the last two made a flat 2.2 million moves a second for 7 s and then 3.3 to 3.8, which fits them.

- **One slow round of reads stopped all reservations for up to 4 s.** Its waves expired unused, and eight unused reservations counted as a careless caller. The used ones now count against that for about 32 waves.
  This may be why real moves waited 56 ms for queue and lock, where simulated ones with an engine for each worker waited 17.
- **A move counted for 1,350 bytes of load, and has about 710.** A record was counted again each time that the steps came back to it.
- **A table's loaders kept the shares small for about 10 s.** See [the load's shares](loading.md#the-shares). With the last point, that held a steward to 9,000 moves.

## In worse weather

The next real run had a bad draw, with seven machines that lost over half of their time. A read's first trip took 40 ms, a post 65, and a move 986 bytes. So we made every lateness in the fleet three times as long,
and raced the rest again, with `--scale 32 --seconds 2`. Each row has one change.

| | M moves/s | Move p99 | Post, ms | Bytes a move |
| --- | --: | --: | --: | --: |
| As above | 6.98 | 183 | 35.7 | 582 |
| Stragglers are copied after half as long again | 6.91 | 182 | 34.4 | 714 |
| The same, with more members that are copied at once | 7.12 | 178 | 31.1 | 703 |
| After three times as long (in three runs, each with another small change) | 6.91 to 6.92 | 179 to 190 | 39.2 to 39.5 | 457 to 466 |
| None is copied at once for having been late | 6.72 | 187 | 41.6 | 463 |
| A read gives a late replica twice as long, or four times | 6.99, 7.11 | 181, 184 | 35.8 | 578, 576 |
| A read goes round its last replicas at once | 6.47 | 181 | 35.5 | 616 |
| No lock word is ever left out for being late | 6.99 | 172 | 36.0 | 584 |
| Batches twice as often | 6.86 | 186 | 35.5 | 600 |

Much of what later copying saved was a fault: a batch's second parcel of copies repeated the first. With that mended, copying after one and a half times, **twice** and three times as long gave
7.10, 7.05 and 6.93 million, for 535, 499 and 448 bytes. Copying for twice as many members gave 7.26 million for 606. Starved machines set the pace, and are short of time for bytes, so we stayed in the middle.
Real machines have not confirmed that choice.

The last row showed one more limit. Its updates queued for 2.7 ms and not 0.2, since the writer had used all its 16 places for batches, and then reserves no locks either. Twelve batches in a usual commit leave little room for a slow one.
So each of the last three places now waits twice as long as the one before. That took the usual 0.2 ms down to 0.05.

## What gained nothing

| Trial, on top of the second row | M moves/s | Move p99 | Why not |
| --- | --: | --: | --- |
| Batches twice as often | 10.49 | 198 | They wait for the relay's next sweep anyway. |
| No waiting for the last wave | 10.32 | 210 | The same. |
| Reads leave their round when half of it is answered, and go round sooner | 10.14 | 185 | Later trips took 10.9 ms, and not 6.2. |
| Twice as many sweeps | 9.86 | 141 | A read took 22 ms, but a cut 24 and not 14. We think that the sequencer's machine runs out of messages. |
| A loser tries half as often (with fewer copies: 10.21 and 179 without it) | 10.16 | 196 | |

One request for a peer's reads and locks was not built. They already leave in one write, and with stewards they come from two engines. A ready line that leaves before the posts are confirmed would break R4.

## On real machines

With all this, the stewards and the other work of that day, 64 machines that lost 13% of their time made 6.3 million moves a second with a window of 2,048, and a p99 of 241 ms. A move waited 1 ms in the queue, 17 for its lock,
42 for its posts and 27 for its commit. With a window of 4,096 they made 10.4 million, with a p99 of 268 ms. Both are single runs on 128 million records, and during the first the relay's pace was being varied.

## Blocking calls

Calls of 4,096 made only 4.5 million on those machines, where 5 are wanted. A call took 344 ms, though its mean row took 96. About 500 of its rows meet a taken lock. So we think that every call waits for the slowest holder
among all the machines, and then for a trip that shows the change and one that vouches for the refusal. Each of those waits for a sweep. The combiner had no part in it.

These are `--window 32768 --call 4096 --scale 16 --draws 3 --seconds 2`. Each row has one change, of one line.

| | M moves/s, by draw | Mean |
| --- | --- | --: |
| As it is | 9.95, 6.96, 8.41 | 8.44 |
| No waiting for the last wave | 10.56, 7.02, 8.48 | 8.69 |
| Posts to the witnesses leave between sweeps | 10.55, 7.18, 9.18 | 8.97 |
| No lock word is ever left out for being late | 10.23, 7.78, 9.67 | 9.23 |
| Locks are given back between sweeps | 11.03, 7.45, 9.52 | 9.33 |
| Twice as many sweeps | 12.25, 7.56, 10.26 | 10.02 |

**None was kept.** The fourth row keeps sending to a member that stands still. The third, fifth and sixth add writes, and twice as many sweeps had cost a full window 5% of its rate.
Machines that make blocking calls are mostly idle, so the thing to try next is a relay that sweeps more often while it carries little.

## What is left

In the simulator a read takes 28 ms and a move 55, of which about 9 each are the wait for a sweep. With 2 billion records and twice the window, another draw gave 17.6 million a second, with a p99 of 150 ms.
Blocking calls of 4,096 (`--call`) gave 12.1 million on 2 billion records, and 10.2 on 128 million. So the protocol has room for the customer's load. What real machines lose beyond this is in their threads and their tunnel, which only they can show.
