# A paused writer's updates

## The problem

Promise 4 says that a paused writer's update appears fully or not at all within 2 s. We had read that as a promise about one *attempt*:
an evicted writer woke, learnt what had happened, and sent the rest again. The documents said so, and the tests and the
history checker excused whatever happened after waking.

An outside review paused 48 writers for 3 or 10 s, and 36 of their updates took effect on waking, unconditional overwrites among them. Someone who
waits out the 2 s and then writes a newer value would lose it. The review was right: a caller has updates, and knows nothing of attempts.

`what_has_not_happened_2_s_into_a_pause_never_happens` stops real processes at 14 places. Before the change it printed
"11 of 14 took effect on waking". The other three had committed before their eviction.

## The options

They were weighed by argument, and only the last was built.

| Option | What speaks against it |
|---|---|
| Fail whatever an eviction has undone. | A change of map, a dropped table and a lost link evict too, as does being idle. And an update that was never sent, or whose writer had no seat, is undone by no eviction. |
| Give every update a deadline of 2 s. | A failover may take 5 s, and should cost nothing but time. |
| Have the sequencer refuse old updates. | It would need the writer's clock, and could not tell a paused writer from one that waited for the cluster. |
| The writer measures how long it has left each update alone. | A pause can begin just after it has read its clock. The eviction already covers that. |

## The limit

The longest pause that is carried on is 1.1 s. That leaves 0.8 s for one eviction, such as that of a writer whose lock the update
then meets, and 0.1 s to join and commit. A limit of 0.8 s would have been simpler, but would fail a pause of 1 s for no need.

Pauses are not added up. Otherwise a client that is short of CPU would fail, though it is never away for long. So an update whose
writer is paused again and again, for under 1.1 s each time, can land more than 2 s after the first of those pauses.

## Others of the same kind

- A load, and an array of updates in Python, submit their later parts only as earlier ones end. If all that was in flight had committed,
  they went on after the pause. They now count from the call (`Client::hand_over`).
- A transaction whose commit was refused just before a pause ran again after it. It now commits nothing after a long pause inside the library.
  Time in the closure is not counted, because a closure may well compute for seconds, and its conditions are tested when it commits.
- If cuts stand still during the pause, the writer wakes with its seat, and could have finished its batch. So it gives the seat up.
- The history checker held an update to the 2 s only if it showed before its writer woke. It now holds every update to them. The simulator
  also does so for shorter pauses that meet no other fault, allows 5 s from the latest fault in a failover, and fails on a `Paused` after a pause of 1 s or less.
  With the old behaviour switched on, 1 of its first 60 seeds fails (seed 7), so the test with real processes is the sharper one. With the new, 760 further seeds of all ranges passed.
- The witness had the same blind spot. It now holds the updates that were submitted before a pause to the 2 s, except those of transactions.

## What is left

The client at first read the monotonic clock, which stands still while a whole machine is suspended. That was [fixed later](review-fixes.md#two-more).
Orders, such as dropping a table, are not updates, and are repeated until their deadline.
