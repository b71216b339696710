# Bug 93: a pause that a hypervisor hides from the writer's clock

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

## What remains

- **The writer has no earlier reading.** That is so before its first session. After a long idle time its reading is of little use, since drift may hide a second in every thousand.
  This cannot be fixed altogether. Take a machine that is stopped just after a program has submitted an update, before anything is sent, and one that is stopped just before. No clock and no message differs, yet the first update must never appear, and the second is an ordinary one.
  To refuse both takes an earlier reading, and after an idle hour a stop of 3 s looks like drift. A client has no thread that could keep its reading fresh.
- **The sequencer changes between the two readings.** The nodes' clocks have nothing in common, so the writer cannot tell a pause from its wait for the failover. To end every update that meets a new sequencer would break the promise that a failover costs only time.
  Readings of all three witnesses would close most of this gap, since one of them survives any two crashes. That was not built.
- **A reader whose hidden pause ends while a cut is held up** finds no fresh word of the sequencer's to check its comparison by, and may miss that cut's updates until it closes.

The simulator's script `checks/known/hidden-pause-and-failover.ron` shows the second of these, and is expected to fail. It passes with a visible pause, and without the crash.
