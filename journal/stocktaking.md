# Taking stock of bounded counters

**The problem.** On 64 machines `bounded` made 1.5 to 3.1 million moves a second against 5.3 to 6.5 for `moves`, and a commit took 121 to 298 ms against 27.
We had blamed the sequencer's thread and link, and meant to move the arbiter or to share its work out.

## The roofline

| What a guarded move costs the sequencer | Each | The limit |
| --- | --- | --- |
| Its thread, if the values are there | 28 to 44 ns to hear. Other threads share the 11 to parse and the 60 to 84 to find. | About 10 million a second |
| Its link | 11 bytes in, and one bit to each of 63 members | About 6 million a second, with 110 MB/s to spare of 225 |
| A value that it lacks | About 0.5 µs to ask for and learn, and **a wait for its whole batch** | See below |

The first two allow the aim. The third is not the start-up cost that we had taken it for. With Zipf 0.9 over 1.28 million communities, the rarest comes up once in ten million
draws, and over 20 million once in 170 million. A batch has thousands of draws. So nearly every batch lacks some value for the whole of a short run, and for minutes of a long one.
It then waits for the next round of lookups, up to 32 ms away, and for the slowest member that was asked, and the writer's later batches wait behind it. That undoes going round.

`other-paths/arbiter-probe.patch` counted why petitions were put off. On nine local nodes with 30 million records, 810 were put off for values in the first second, of 930 that were heard.
In the seventh it was still 640 of 840, although the lookups had fallen from 114,000 a second to 9,000. The combiner's turns put off none.

## The options

| Option | Why, or why not |
| --- | --- |
| A thread for the arbiter, or an arbiter on each primary | Neither touches this wait, unless the arbiter sits beside the values, which is [design 5](bounded.md). |
| Escrow, or a guard that the writer decides | The popular communities are the full ones, so the hot path would stay. The rare ones would each need a grant, which is the same lookup. |
| The writer reads the values and sends them along | Every move pays a read and more of the sequencer's link, since a writer cannot know what the arbiter lacks. |
| A third verdict, "try again", for the updates that lack a value | The others would not wait. But up to a quarter of the moves would take twice as long at first, and sessions' outcomes and fetches would have to allow for it. |
| The arbiter keeps what a load sets | It searches a large table for each of 2 billion counters, and a new sequencer has nothing. |
| Quicker repetition of late lookups | Built, with no gain shown: see below. |
| **Replicas list the values in bulk** | Chosen. It works after any failover, and costs a load nothing. |

## What was built

A replica goes through up to 262,144 rows of one shard, and answers with the values that are not zero. A counter of those rows that has no entry is then known to be zero.
A sparse field, such as the sizes of the 1% of records that are communities, costs about four bytes for each value.

**Lookups pay for it**, shard by shard, as one rents skis before buying: one lookup for 1,024 rows or 32 values. So the bulk costs the sequencer at most about ten times as much as the lookups that came before it,
and a program that tests a few counters of a huge table causes none. There is no timer and no setting.

It holds only while every change reaches an entry that is kept, which `model/guarded/stocktaking.pml` checks. So it starts over after a blind batch has changed a counter with no entry, and ends once the cache has been full.
**A field with over 22 million values that are not zero therefore still needs lookups**, and so does one whose rare counters are changed blindly all the time.

Three smaller changes came with it.

- A late lookup's answer still counts, and its repetition goes at once, after twice that member's own response time. An awaited entry holds a ticket, so that no answer counts in a later wait.
- A blind batch holds lookups back only if it has changed a counter with no entry.
- A load of a field that nobody has tested is not searched or heard at all.

## Numbers

The simulated fleet has 64 machines and charges no processor time. Each row is seed 0 of `moves --go-round --stewards --scale 32 --window 2048 --records 2000000000`, for 2 s.
Its bounds are never false, so its cuts carry no bits. Its table is folded to a million records, so it takes stock sooner than a real one.

| Build | M moves/s | Move p50 / p99, ms | A commit, ms |
| --- | --: | --- | --: |
| `moves` | 11.57 | 54 / 102 | 27 |
| `bounded`, before | 9.36 | 77 / 121 | 46 |
| Late answers count | 9.44 | 77 / 123 | 46 |
| And lookups are repeated sooner | 9.34 | 77 / 122 | 46 |
| **And the arbiter takes stock** | 10.22 | 68 / 113 | 38 |
| A bound: every value is there for nothing | 10.25 | 67 / 114 | 37 |
| And petitions do not wait for the combiner | 10.12 | 67 / 118 | |

So stocktaking gains all that there was to gain from values. The quicker repetition shows no gain there. It stays because it adds no state but the ticket, and real machines stall for longer than the recorded ones.
What is left between 38 and 27 ms is the petitions' bytes on the sequencer's link.

On nine local nodes with 30 million records, 39,000 lookups paid for all 300,000 values within the first second. After that there was no lookup, and no petition was put off for a value.
The rate there is bound by the cores, and showed no gain. Taking a value in bulk costs the sequencer 130 to 180 ns, and 9 ms for the worst answer, in a test build on a busy machine.

**On one machine nothing stands out.** On four cores a committed move cost 10.3 CPU-µs against 8.2 for `moves`, and the profiles are alike. Two fifths of the difference is the moves that are refused for the limit, which do not count.

## On 64 machines

These ran once each on one draw, with the probe, 128 million records and a window of 2,048. None had a violation.

| Run | Seconds | M moves/s | Move p50 / p99, ms | Longest wait, s |
| --- | --: | --: | --- | --: |
| `moves`, at `f3a92c5e` | 12 | 5.64 | 108 / 375 | 2.4 |
| `bounded`, the same build | 16 | 2.92 | 207 / 1,560 | 5.2 |
| `bounded`, while the settings below took turns | 50 | 3.40 | 187 / 726 | 2.7 |

All 1.28 million values came within two seconds, and no lookup followed. But the probe showed two more faults, and **the thread was the limit after all**, against our roofline.

- **Over half of the petitions came to the draft unprepared.** So a draft took 18 ms, and there were 28 cuts a second where `moves` has 66. A look cost as much for each move as one thread needs.
  It gave each lane an equal run of writers' ids. But 512 idle loaders still counted, and the 64 stewards are probably neighbours, so one lane had all the work. And a thread that was drafting had no time to look.
  Now each writer's new posts go to the lane that has the least, a look takes four times as much, and one comes just before a draft if much is waiting.
- **A new arbiter decided next to nothing for a second or two.** It made 2,048 entries between two drafts, and sent no lookup until all were made, while each draft spent 13 ms on 9,000 batches that could not go.
  Now a draft passes over those, a step makes 16,384 entries, and a stock also answers the values that are awaited.

Cuts by a tree, cuts twice as far apart, and both took turns of 3 s with the default. The arbiter decided 3.5 to 4.7 million updates a second in the calm seconds of each, so that race could show nothing about the link.
A change of map once lost the values although the sequencer stayed. B8 does not allow for a decision of the combiner's that is in no cut, which may be the reason. That is not mended.

## Tests

Each of five clauses was taken out by hand, and a test of its own then failed: starting over after a blind change, ending when the cache is full, waiting for a blind change to settle, the ticket, and the late answer.
The simulator's arbiter has room for six values, so its stocktaking ends at once. `farline-simulate --keep-values` gives it room. With those clauses out, 2 of 90 such seeds found a wrong answer.
