# Bug 93: a pause that a hypervisor hides from the writer's clock

The long idle time has since been mended by [a thread of the client](../a-thread-for-the-client.md), which reads the clocks every minute or two. [The last section](#the-rest) mends the other cases of a writer. What comes before it is older than both.

This is fixed only in part. The documents had it as an exception to the 2 s, and a review of the fixes of bugs 62 to 66 asked for it to go.

**How it showed.** In a story, a client and its clock stand still for 3 s with an update in hand. The sequencer evicts it. On waking it joins again and sends the update, which commits 3 s after the stop.

**Cause.** Only the writer decides whether an update is sent again, and it went by its own clock alone.

**Fix.** The answer to a join brings the sequencer's clock, and a busy writer asks for that again every 10 s, so that drift can hide little (`client/commit/hidden.rs`). If a later answer or heartbeat shows
that clock 0.25 s further ahead than it can be, the writer's own has stood still. All the updates that it has in hand then lapse, before it sends anything more.

**A sibling.** A reader compares the clocks once in an epoch, to know when it must wait for a held-up update (R13). After a hidden pause, that comparison let it off for as long as the pause had lasted, until the epoch ended.
It now compares them again as soon as the sequencer seems to vouch for longer than any does.

**Tests.** The stories in `cluster/unseen_pauses.rs`. All but that of `resend_after_pause` failed without the fix.

**Cost.** The clocks do not say when the pause was. So a hidden pause of over 0.25 s costs the updates in hand, where a visible one costs only time up to 1.1 s. It also costs the first updates after a pause that struck an idle writer.
A busy writer makes one more call in 10 s, or one a second if calls take over 0.1 s. The protocol has a new version.

## Two cases that a tester found

**Work went on after the writer had found the pause.** The finding ended only the updates in flight. If those had committed, a load went on and overwrote 1.8 million records after a pause of 3 s, and so did `update_each` and transactions.
The engine now says when it last found a pause, and all work that was handed over before that ends. The story `a_hidden_pause_is_reported_to_the_work_that_has_yet_to_be_submitted` and a test in `farline/src/handover.rs` show the two halves. No regular test joins them, since hiding a pause from a real process takes root.

**A slow first join left so rough a comparison that a pause fitted in it.** The writer now asks again at once, and keeps the tighter of two comparisons. The story `a_hidden_pause_is_found_after_a_slow_first_join` failed before. It costs one more call after a slow join.

## A change of sequencer, and the first session

**How it showed.** In the simulator's script `hidden-pause-and-failover.ron`, the sequencer crashes during the pause, and the update appeared over 2 s after the stop. It did so too if the writer had never joined before.

**Cause.** The writer knew only its sequencer's clock, and only from its first join. The nodes' clocks have nothing in common.

**Fix.** A client reads the clocks of all three witnesses as soon as it has a map, and a busy writer reads them again every 10 s. One of them outlives any two crashes.
When the witnesses change, the client asks those that remain at once. It starts no batch until one has answered, for a second at most.

**Tests.** That script is now part of the simulator's suite. The stories `a_hidden_pause_is_found_though_two_nodes_crash_in_it`, `…_before_the_first_session` and `…_under_a_sequencer_whose_clock_was_never_read` failed before.
The simulator's checker did not know the cost above, that the first updates after a hidden pause end as `Paused`, and two seeds of 200 met it. It now allows that, but only until one update that was sent after the pause has had an outcome.
A review found that too lenient, since a writer that went on ending its updates would have passed. The pause may now end no update that was sent after it first ended such a one.
With a writer that was changed to end every update for 2 s more, 35 seeds of 200 fail, where none did.

**Cost.** A client makes three small calls when it connects and when the witnesses change. A busy writer makes three in 10 s, where it made one. The protocol has a new version, for the request `ClockOf`.

## A Python call that waited for its turn

A tester found this. One thread's call found a hidden pause while another thread's update was waiting for the client. That update counted as handed over when its turn came, and committed over 2 s after the stop.
A call now counts from when it began to wait, if a hidden pause has been found since. The test `so_it_does_a_call_that_was_waiting_for_its_turn` in `farline/src/handover.rs` shows the rule. It costs nothing.

## What remains

- **The client's reading is old.** Drift may hide a second in every thousand, so after a long idle time a reading is of little use. And a client that is stopped in the moment when it connects has none.
  This cannot be fixed. Take a machine that is stopped just after a program has submitted an update, before anything is sent, and one that is stopped just before. No clock and no message differs, yet the first update must never appear, and the second is an ordinary one.
  To refuse both takes an earlier reading, and after an idle hour a stop of 3 s looks like drift. A client has no thread that could keep its reading fresh.
- **No witness whose clock it has read is left**, or none answers for a second. To end every update that meets such a map would break the promise that a failover costs only time.
- **A reader whose hidden pause ends while a cut is held up** finds no fresh word of the sequencer's to check its comparison by, and may miss that cut's updates until it closes.

The story `a_hidden_pause_is_found_after_a_long_idle_time` shows the first of these, and is expected to fail.

## The rest

**Cause.** The writer looked for proof of a pause, and went on if it had none. It had none just after connecting, and when all the witnesses had gone. Two more cases had the same cause.
It threw its readings away on finding a pause, and so missed a second one just after. And it asked the old witnesses and a new one at the same time, so a pause could fall between the old ones' answers and the new one's.

**Fix.** It now needs proof that there was no pause. It starts batches only under a sequencer whose clock is linked to a reading from before any handover. `client/commit/hidden.rs` has the four rules.

| When all the known clocks have gone | |
|---|---|
| End the updates in hand. | A rolling restart would cost every idle client its next update. This is now only the last resort. |
| Compare the nodes' calendar clocks. | Nothing else assumes that those agree. |
| One clock for the cluster, which each new member takes over. | It jumps when a member learns better, and a jump looks like a pause. |
| **Each member reads the witnesses' clocks, and answers for them later.** | Chosen, and the only one built. It gives an upper bound, which can rule a pause out but never proves one. |

An idle client also never learnt of new witnesses, so its readings wore out once the old ones had gone. It now asks for the map when one fails to answer.

**Tests.** The last six stories in `cluster/unseen_pauses.rs`. The one about a writer that was only idle needs the members' answers, and the other five failed before.

**Cost.** Each member makes three small calls in 10 s. A client whose first answers come in different turns makes up to three more. If they take over 0.1 s, connecting takes one more round trip. `Paused` comes one round trip later.

**What no store could tell.** A pause can hide in the time that the best reading took, and in the drift since then. That matters only on a link that takes seconds, or after many minutes with no node in reach. The README states it.

## Pauses that were none

About one simulated run in 300, of those that replace every node, then ended an update as `Paused` for nothing. There were two causes.
All the witnesses could have joined since the writer's last reading, so a member now inherits the witnesses' bounds on former clocks.
And a node that was restarted at a witness's address answered for that with a bound, which a slow trip had loosened by 0.4 s, and the writer took it for the clock itself. A bound is now a different response.
Asking the eldest member as well mended one seed and not the next, and was removed.

## A clock that only a trailing member knows

New seeds of the simulator showed `Paused` in workers that were never stopped: 5007160097, 7007160179 and 5007165148, of 900 in those two ranges.
The first two pass since new members inherit the bounds on former witnesses' clocks. The third is `checks/simulator/tests/only-a-trailing-clock.ron`.
One of its three nodes is cut off, and the other two are rebooted 0.14 s apart. The error comes 3 ms after the cut has healed. Seed 5871194117 is of the same kind.

**Cause.** The first guess was that nobody alive knew the client's clock, so that nothing could be done. The trace shows otherwise. The client had read the one witness that was left, a newcomer.
The node that was cut off then took over, and the newcomer trailed, alive and in reach. But only active members were asked, and the first "no" was final.

**Fix.** When no active member can rule a pause out, those that trail are asked, and have a second to answer. Asking them at once would have had every busy writer call a dead node in each failover.
And the writer does not give up under a map that takes no updates, where waiting costs nothing.

| Of 300 runs, these ended an update as `Paused` | Before | After |
|---|--:|--:|
| `only-a-trailing-clock.ron` | 285 | 0 |
| The script of 5871194117 | 110 | 0 |

**Cost.** A real hidden pause that only bounds show is reported a second later if a member is silent. If every node that knows the client's clocks has really gone, that still counts as a pause, as the guide says.
