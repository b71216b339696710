# Bug 216: overload had healthy nodes replaced, and left long waits behind it

The review of 1839ed06 gathered this from [bug 70](bug-70-overload-feeds-on-itself.md), [bug 104](bug-104-overload-still-replaces-a-member.md) and the entry on thousands of clients.

## Healthy nodes were replaced

**Cause.** A trailing member's trial counted the queue on its own machine as lateness, though that queue would drain while the clients waited for a takeover.

**Fix.** A member that trails already probes itself. That trip has the queue in it but no distance, so the member now reports it. If any cut of a trial was slow, the trial allows for the mean of those trips.
A distant member, or one that is stopped and continued, has short trips to itself, and is replaced as before.

| `overload-replaces-a-member.ron` | Seeds that fail |
|---|---|
| Before | 17 of 40 |
| The trip is timed by the clock that skips the node's pauses. Its thread waits in the same queue, so that clock saw 0.1 s of 0.9. | 18 of 80 |
| **It is timed by the real clock** | 0 of 200 |

**Test.** The simulator's `overload_on_one_machine_has_none_of_its_members_replaced`.

**Cost.** A status has one more field. A member whose machine is kept that busy by other programs also keeps its shards, for as long as each trial has a slow cut.
A queue in the machine's network card is not in the trip, so it still counts as lateness.

## Long waits after an overload

**Cause.** We logged each writer's oldest update in the failing seeds of `backlog-on-one-machine.ron`. Backlogs that were seconds old still contested their locks twice, at half a second a try, before they went to the combiner.
They were meant to go there at once, if all the writers have at most 16,384 updates. But the sequencer shrinks the shares by telling the writers that they are up to 16 times as many. So seven writers took themselves for 112,
and the short cut was closed just when cuts were slow.

**Fix.** The sequencer publishes both numbers, in one word.

| Under 200 seeds of traffic | Mean of the longest waits | Over 4 s | Over 5 s |
|---|--:|--:|--:|
| Before | 2.18 s | 17 | 2 |
| Admission by age: a read waits up to 1.5 s while an update is 0.5 s older | 1.92 s | 7 | 2 |
| The same for reads and updates, behind any older operation, up to 2.5 s | 2.01 s | 3 | 0 |
| **The true number of writers alone** | 1.97 s | 4 | 0 |

Admission by age, which the review proposed, was not kept. It gained no more than the plain fix, and one update that waits for a paused writer's lock would hold up all its client's other operations.
It also bounds nothing unless the client refuses work, since a wait counts from the call.

**Test.** The story `a_late_backlog_goes_straight_to_the_combiner_though_slow_cuts_have_shrunk_the_shares`.
