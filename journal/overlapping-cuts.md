# Cuts that overlap, and acknowledgements that are pushed

**The problem.** On 64 machines a commit took 134 to 194 ms, which was most of a move's wait. A cut was stored after 7 ms, but it closed only after 55 to 82, when the slowest trio of replicas had answered.
Only one was open at a time, so a batch first waited for the last cut and then for its own. [An earlier trial](cuts.md) of overlapping had lost, but cuts then took 11 ms.

A writer then had to find its acknowledgement by polling, about three times in a usual wait. Its own node learnt that a cut had closed only from the next one.

## What was built

**Where members may lag, the next cut is made once the last has been committed.** Members already kept a tail of unsettled cuts, and a change of map already applied all of it, so no new rule of recovery was needed.
Three of the Spin models were run again with several open cuts. A cluster that waits for all keeps one cut open, since the configuration store may have to keep that cut.

| Limit | Why |
| --- | --- |
| Half of the members have applied the last cut but one. | Otherwise further cuts would only queue there, and each adds to their work. |
| Cuts are 0.2 ms apart for each member. | That is about a quarter of the messages that the sequencer's machine can send. |
| Twelve are open at most. | A read goes back through as many versions of a hot record, and one request takes it through 16. |
| None follows an open cut that changes a table, or the first of an epoch. | Later drafts take those to have been applied everywhere. |

One hiccup makes all the open cuts long, so only one of them counts when the writers' shares are sized. R13 had to cover every open cut, and not only the last draft.

**A writer leaves a call at one member, which answers when there is news.** Few writers call the sequencer. Many call their own nodes, which hear with each cut how far the earlier ones have closed, so under load the news costs the sequencer nothing.
Polling stays, for a writer whose member says nothing. The sequencer no longer has to tell those who wait for a turn when to look.

## Numbers

These are single runs of 15 s on 64 machines, on one draw. The two changes were not timed apart.

| Build | M moves/s | p50 / p99, ms | Queue, lock, post, commit, ms | Bytes a move |
| --- | --: | --- | --- | --: |
| `89b1b640` | 3.19 | 188 / 1,200 | 93, 40, 46, 59 | 915 |
| With both | 4.40 | 132 / 499 | 28, 28, 42, 55 | 1,004 |

Few trios had already shortened the commit. What overlapping took away was the wait in the writers' queues.

## Why a commit takes 55 ms when a cut closes in 26

The simulated fleet shows the same: with a window of 2,048, cuts of 26 ms and commits of 44. The rest is four short waits. The ready line travels to the sequencer, and waits half a gap for a draft.
After the closing, the news waits half a gap for the next cut, and travels with that. At 58 cuts a second the two half gaps come to 17 ms. On the real machines, a bare trip beside the load also took 7 ms or more.

So two remedies were tried in the fleet, with 64 machines, 512 writers, a window of 1,024 and `--scale 32`. Each cell has two seeds.

| Variant | Cuts a second | A cut, ms | A commit, ms | M moves/s |
| --- | --- | --- | --- | --- |
| As built | 83, 76 | 12.2, 15.1 | 27.8, 31.9 | 6.13, 5.50 |
| Half the gap | 112, 108 | 15.4, 17.7 | 28.2, 32.5 | 6.03, 5.41 |
| Twice the gap | 83, 69 | 12.0, 14.5 | 27.8, 33.0 | 6.14, 5.44 |
| The nodes are told of each closing at once | 70, 70 | 16.2, 18.7 | 30.1, 33.0 | 5.86, 5.39 |

**Neither gains, and neither was kept.** Each saves a few milliseconds of waiting, and makes the cuts longer by as much or more. The sequencer's machine has used nine tenths of its budget already, and the further messages queue.
Of its 45,000 messages a second with the larger window, the cuts took 7,100, the ready lines 5,200, and the readers' questions to it as a witness 10,800. The rest was the traffic of any member.
So the way to a shorter commit is to have fewer writers and readers call that machine, as stewards do, or to spare it its own workers.

## Tests

`open_cuts.rs` has the stories: nothing is acknowledged before the first open cut closes (R5), a read waits for a dead writer's update in any open cut (R13), no cut follows one that changes a table (D1),
a member tells its listeners nothing of an open cut, and neither a small cluster nor an epoch's first cut overlaps.
Five clauses have no switch of their own, so each was taken out by hand. The one for an epoch's first cut failed no story then, and got one.
