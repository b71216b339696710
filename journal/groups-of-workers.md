# Groups of workers

## The problem, and how we knew

The store outlives a machine, but no program on it did. A new user's algorithm of 56 lines needed 55 more for leases and polling. Redoing a killed
worker's additions spoiled a PageRank with no error. 64 workers that polled at a barrier halved the rate of the last one. Louvain and the
benchmark each had barriers and heartbeats of their own, in which every part read every other's record. At 256 machines the benchmark's did so every 20 ms.

[docs/groups.md](../docs/groups.md) describes the result. All figures here are from five nodes and the workers on four cores of a busy machine.

## The fence

Writers' sessions cannot be membership: idle writers are evicted, every epoch evicts all, and an evicted writer joins again by itself.
But dropping a table already evicts every writer, and an update that names a missing table then fails whole. So each generation has a *guard* table, and that behaviour is now rule R14.

| option | cost |
| --- | --- |
| A condition on a lease record in every update | An earlier experiment: Louvain took 9.0 s against 6.6 s. |
| Every update adds to a counter in the guard table | That experiment gave 6.7 s against 6.6 s, so we built it. In seven alternating pairs on 1 M vertices, the medians were 12.3 s against 11.5 s before the library. The runs without it spread from 10.8 to 14.1 s, so that is a hint and no proof. |
| **The update only remembers its guard** | In nine pairs on 0.5 M vertices, 6.49 s against 6.74 s before the library, and 7.52 s against 7.84 s for the whole command. That is no difference. |

We had guessed that the counter was needed. It is not: the fence is the writer's own look at the tables when it joins again, so nothing has to be sent.
Up to 20 updates a second still add to the counter. That shows life, so a busy member needs no beats, and no second writer's session. A cluster has only 2,047 of those.

The simulator ran 300 drawn seeds with guards and all their faults, and 60 in which writers wake into a failover. About 230,000 additions were kept out, and none appeared later.
Without the eviction, the first seed shows one.

A guard's name has a nonce. Otherwise a member that wakes in the midst of a change could create a table with the name of a guard that has been dropped, and another could take that for its own.

**What failed.** The test that stops a member in each call found that one which woke after the others had finished was told that its queue's table was missing, and gave up.
Any missing table is now reported as a change, if the client's guard has gone too.

## Finding losses

| option | why not |
| --- | --- |
| Everybody watches everybody | Work for every pair. |
| One member watches all | It is a member that must be replaced, and somebody must watch it. |
| Ask only at a barrier | A loss at the start of a long sweep is found at its end. |
| **Each watches the next, and eight more for each that is silent** | A run of dead neighbours is found a few seconds later than one. |

Silence counts only in ticks in which the watcher's own counter moved, so a store that stands still loses nobody.

A newcomer takes a random seat among four times as many as are needed. A ticket from one record would have had every newcomer race every other.

## Waiting

A barrier is one record with counters. A member that waits reads that alone, and sleeps for a sixteenth of the time so far, between bounds that grow with the group.
`crates/group/examples/waiting.rs` has one member work for 2 s while 64 others wait. These are the medians and ranges of seven rounds, in the dev profile:

| the others | thousands of operations a second |
| --- | --- |
| only beat | 418 (323 to 519) |
| wait at the barrier | 367 (335 to 458) |
| read a record every millisecond | 121 (107 to 134) |

By arithmetic a waiter makes about 90 reads in those 2 s, most of them in the first second, and 15 a second after that.
Sleeping for an eighth would halve the reads and double the lateness. We did not try it.

On those four cores, a barrier that nobody was late for took 1.3 ms with 4 members, 9 to 18 ms with 65, 69 to 117 ms with 256, and 516 ms in one run with 512. That grows faster than the members.
We guessed that early looks were slowing the late arrivals. A shortest pause five times as long gave 75 ms with 256, and a pause that grows with the number of absent members 93 ms.
Both are within the spread, so neither was kept. We have not found the cause, which may be only that over a thousand clients shared four cores.

Values are combined in a tree, and parcels take two hops above 96 members, so that nobody reads from every other. That doubles the bytes. It is tested with 100 members, and was not timed.
Values are combined in the order of ranks, and not of partitions as first planned, since that would have had each member bring a value for each of its partitions.

## Updates that happen once

An entry in a ledger changes in the same step as the update. For an update that is too large for one step there were three ways:

| option | verdict |
| --- | --- |
| Count the pieces that have happened, and skip them the next time | Silently wrong if the work comes out in another order, as from a hash map. |
| Store the whole update first, so that anybody can complete it | Right even if the work comes out differently, but it writes everything twice and needs room of unknown size. Not built. |
| **Sort by record, count the pieces, and keep a hash of the whole** | The order makes no difference, and other changes are refused with an error. |

## The end of a group

If closing dropped every table, a replacement that started a moment late would make the group anew and do all the work again. So two small tables stay until the group is removed.

Louvain's workers never leave their group. One that failed and left could make the others fail before its own report had reached the parent.
They use it with the policy that a loss ends the run, since the job cannot yet resume.
