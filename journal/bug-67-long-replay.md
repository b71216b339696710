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

**The reproduction had to change.** It required that a member 0.45 s away still trail as `late` after 450 MiB had been logged for it. That is the very state which the fix prevents, so it could no longer set itself up.
`checks/known/long-replay.py` now takes the member as it finds it, kills the same partners, and holds the read to the same 5 s.

**Cost.** A machine that stays that slow for 3 s now has its shards copied to others, and gets some back when it is well. Before, that took half a log.

**Open.** If both partners crash before the slow member has been replaced, everybody still waits for it. That window is about 4 s from when it is set aside, and the time of the copy. `long-replay.py --still-slow --at-once` shows it.
