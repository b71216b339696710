# Bug 67: everything waits while a member replays its backlog

Found by the review of 25be620. **It is fixed, but for crashes in the few seconds before a slow member has been replaced.** It also hid [a hang](bug-67-needed-member-always-silent.md).

**How it showed.** A member trailed until 450 MiB had been logged for it, and two of its partners then crashed. Every operation waited for 7 to 10 s on links of 1 Gbit/s.

**Cause.** No cut closes until that member serves, and it fetched all its shards at the same pace, though it had to serve a tenth of them or less.

**Fix.** While a serving replica is catching up, its member fetches the log of no other follower (`node/recovery/replay.rs`).

**Test.** The story `a_member_that_has_to_take_over_replays_first_what_it_must_serve`.

**Cost.** The member's other shards stay short for as long as that takes. No format changed.

## A member that is still slow

**How it showed.** A member that ran a twentieth of the time kept everybody waiting for over 10 s, and the wait had no bound.

**Cause.** A member that trails counted as a copy until its log had taken half the budget, whether it could replay that in a second or in ten minutes.

**Fix.** The sequencer times each such member over trials of 3 s (`node/pace.rs`). One that has not replayed the backlog with which a trial began is replaced. So is one whose responses all came 0.5 s late,
since a takeover and an update need about nine of them even with no backlog. This measures the time itself, so it needs no count of bytes and no change of format.
A pause does not count, and neither does a backlog under overload (bug 75). Nobody is replaced unless three active machines are prompt, and twice as many as are late.

**Tests.** The stories `a_member_that_responds_too_slowly_to_take_over_is_replaced_before_it_has_to` and `a_member_that_does_not_get_through_its_backlog_is_replaced_before_it_has_to_take_over`.
`a_member_that_keeps_up_from_a_distance_keeps_its_shards_even_across_a_pause` guards the other side.

**The reproduction had to change.** It required that a member 0.45 s away still trail as `late` after 450 MiB had been logged for it. That is the very state which the fix prevents, so it can no longer set itself up, and gave no verdict in 100 s.
`checks/known/long-replay.py` now takes the member as it finds it, kills the same partners, and holds the read to the same 5 s. Once the member has been replaced, the read takes 0.3 s.
The audit's `long-log-slow-member` now holds unchanged, with a longest wait of 3.5 s in one run.

**Cost.** A machine that stays that slow for 3 s now has its shards copied to others, and gets some back when it is well. Before, that took half a log.

## A slow member that has to take over

If both partners crash before it has been replaced, it has to serve. A developer traced that case, and found that it was given more to do than it had to.

- The map that brought it back gave it new replicas and made it a spare, like any other member. Late members now get only what no other can take (`map/placement.rs`).
- It copied those replicas while everybody waited for its replay, and fetched the log of all its shards until the map had opened. From its seal on, the shards that it will serve alone now have its link to themselves (`node/recovery/mod.rs`).
- The copies that let it step aside again were put to use only when its own followers had caught up too, which they might never do. The others no longer wait for those (`node/reconfig/selection.rs`).

**Tests.** `a_member_that_is_sealed_to_take_over_asks_only_for_the_log_that_it_will_have_to_serve` and `a_slow_member_that_takes_over_is_given_nothing_else_and_soon_steps_aside_again`.

**Cost.** A rebuild beside a late member may take one more change of map, and leaves that member fewer replicas until it is prompt. No format changed.

## What is open

If both partners crash before the slow member has been replaced, everybody still waits for it. That window is about 4 s from when it is set aside, and the time of the copy. `long-replay.py --still-slow --at-once` shows it, with waits of 11 to 14 s.
With `LOG_MIB=20` and no `--at-once`, a fast machine reaches the crashes within that window too, and waited for 15 and 16 s.

The backlog is hardly the cause any more. The test's proxy holds each piece for 0.45 s and takes the next only then, so on a link that is in use a round trip takes 1.8 s. The read needs about eight of them in turn:

| Step | In one run |
|---|---|
| Noticing the crashes, and sealing and settling the member | 4.5 s |
| Telling it of the map | 1.1 s |
| Asking who has the rest of its log, and fetching that | 2.7 s |
| The first cut, and the cuts that describe the cluster to a new client | 5.2 s |

A store could do better for a record on another node, so this is not excused. But here no map opens without a replica of every shard (C4), and every cut waits for every active member (R5).
It would take maps under which some shards are served and others are not. That changes the rules on which the right answers rest, and was not attempted.
