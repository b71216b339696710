# Turns for transactions that keep losing

## The problem

`transact` only retried. A closure of 15 ms never committed beside a client that wrote its record every 2 ms. On one
record, one client made 1,808 commits a second and 256 made 149, with 83 tries each.

## The options

Only the last was built. The others were turned down on paper.

- **Take the locks by CAS before reading.** That is `reserve`, which is no queue: a loser still races for the lock, and
  waiting for one lock while keeping another breaks L4. Bounded counters have no lock at all.
- **Have the combiner hand the locks to the writer.** The commit would take one cut and not two. But it needs a new way
  for a lock to change hands, on which outcomes would depend.
- **Give each client a slice of time, for several transactions.** To hide a handover of 25 ms among 256 clients, a round
  would take over 10 s.
- **The combiner keeps the locks, and sets other writers' changes aside.** The commit keeps its conditions, so a turn can
  be broken off at any moment, and no rule of the design changes.

A waiting writer polls after an eighth of its wait, and 256 on one machine rest for 25 ms between looks. By calculation
that alone would leave under 100 turns a second. So the sequencer publishes each one's expected wait. Turns were never
measured without that.

## Numbers

Five nodes and all the clients shared four cores of a busy machine, in the optimised test build. Each figure is one run of
3 s, in which every client reads and rewrites one record.

| Clients | 1 | 4 | 64 | 256 |
| --- | --: | --: | --: | --: |
| Commits a second | 1,106 | 565 | 521 | 416 |
| Share of one client's rate | 100% | 51% | 47% | 38% |
| The same before, on other cores | 100% | 92% | 33% | 8% |
| Tries for each | 1 | 3 | 3 | 3 |
| p99, ms | 1.7 | 10 | 135 | 750 |
| p99 before | 1.3 | 51 | 576 | 3,100 |
| Fewest and most commits of a client | | 424, 428 | 25, 26 | 5, 8 |

The aim for 256 clients was half of one client's rate, and was missed. A commit in a turn takes two cuts, one to reach the
combiner and one to happen, so about half is the most that this design gives. A few clients pay for that too: four are fair
now, and together slower than before. Handing the lock to the writer is the way to more.

## What failed

**Trying for 20 ms before queueing**, unless the client's last transaction had met a long queue, was meant to give a few
clients their old rate back. It cut the tries in a crowd to 2.1. But four clients made 136 a second and sixteen made 222,
in a run beside a build in which one client made 653. It was taken out again.

The likely reason is that the combiner kept the lock for 50 ms after each turn, and a race tries such a lock four times
before it is forwarded. So a turn's locks no longer linger. The wait of 20 ms has not been tried with that.

## A turn that cannot be long enough

A tester (a model) ran ten workers on three records, six of them with closures of 1 s. Each slow one took whole turns in vain, so a quick transaction waited for up to 4.9 s, where it had waited 1.1 s,
and a fifth as many committed. A transaction whose last run took longer than a turn now asks for none.

## One cut for a commit, and no tries that must lose

Three later changes took a crowd past the aim.

- [Acknowledgements are pushed](overlapping-cuts.md), so the next in the queue hears of its turn at once.
- A draft that only forwards is put aside for up to 3 ms, and shares its cut with the combiner's batch. A commit in a turn then takes one cut.
- A client whose last transaction waited for over twice as long as its turn lasted queues at once with its next one. Its two tries would have lost, and taken cuts from the holder.

The last two were timed together, on five nodes and a quiet machine of 32 cores, in three runs of 3 s each.

| Commits a second | One client | 256 clients | Share | Tries for each | Fewest and most of a client |
| --- | --- | --- | --- | --: | --- |
| With pushed acknowledgements | 975, 1,090, 1,115 | 506, 519, 566 | 48 to 52% | 3.0 | 6, 9 |
| With all three | 929, 1,117, 1,094 | 741, 776, 731 | 67 to 80% | 2.1 | 9, 11 |

On four cores that compilers shared, in the optimised test build, the share was **40 to 46% on five nodes, which misses the aim**, and 46 to 62% on twelve. There the 256 clients' own threads took nearly half of the store's time.
No client had under two thirds of the most. Four clients made 537 a second on five nodes, which is still about half of one client's rate.

On five nodes and on twelve, a holder was also paused or killed in its turn, at plain fields and at a bounded counter. Its rival waited for 0.80 s each time, and no addition was lost.
