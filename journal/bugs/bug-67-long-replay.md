# Bug 67: everything waits while a member replays its backlog

Found by the review of 25be620. **It is fixed, but for updates after crashes in the few seconds before a very slow member has been replaced.** It also hid [a hang](bug-67-needed-member-always-silent.md).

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

## Fewer trips in a takeover

If both partners crashed before the slow member had been replaced, a read of a record on another node waited for 11 to 16 s. One that was 0.22 s away was never replaced, and then cost 7 to 9 s.
The backlog was hardly the cause. The test's proxy holds each piece and takes the next only then, so with 0.45 s a round trip takes up to 1.8 s, and the read needed about eight of them in turn.

| Cause | Fix |
|---|---|
| A member that refused connections ranked above the slow one. So a crashed partner was waited for until it had been silent for 1 s. | It now ranks below every member that responds (`node/reconfig/selection.rs`). |
| The slow member was sealed, then the others, and then it was sent the metadata. | Since the cuts have stopped anyway, all are sealed at once, and the metadata follows right behind its seal (`node/reconfig/proposal.rs`). |
| It asked the new holders whether they had its log, then everybody, and then fetched it. | A shard's last replica asks the holders and the keepers for the log itself (`node/recovery/replay.rs`). |
| A new client needs two descriptions, and each took a cut after the first. | While the first cut waits, the sequencer describes the cluster once the witnesses have shown that the epoch stands (`node/sequencer/descriptions.rs`). |
| A member was kept if it responded within 0.5 s. | `TAKEOVER_TRIP_MAX` is 0.3 s. |

With real processes, that read now takes 3.0 s. The member that is 0.22 s away is replaced, and the wait is then 0.3 s.

**Tests.** They are in `protocol/tests/stories/cluster/slow_survivors.rs`.

- `an_update_commits_in_time_though_a_member_that_is_600_ms_away_has_to_take_over`
- `a_client_opens_a_table_and_reads_the_other_members_records_while_one_is_still_replaying`, and for the other side `a_sequencer_whose_first_cut_waits_describes_nothing_without_both_other_witnesses`
- `a_member_that_responds_too_slowly_to_take_over_is_replaced_before_it_has_to`, which now has 350 and 440 ms too
- `an_update_commits_in_time_though_a_member_with_a_long_backlog_and_a_narrow_link_has_to_take_over`. Since a slow member is replaced, `long-replay.py` no longer had anybody replay much. This story does, and checks that it did.

One case of `a_member_that_is_steadily_late_trails_until_it_is_prompt_again` had a member 400 ms late, and allowed no further map. Such a member is now replaced. So that case has 280 ms, and a new story requires that one of 400 ms is not taken back.

**Cost.** A machine that stays 0.3 to 0.5 s late for 3 s now has its shards copied. A last replica may be sent the first MiB of its log by several members. A description that is asked for just as an epoch begins waits for its second cut, or for 0.2 s.

## What is open

If both partners crash before the slow member has been replaced, an *update* still needs it about seven times in turn: to seal it, to tell it of the map, for the rest of its log, for the first cut, for the cut in which the writer joins, to post, and for its own cut.
That fits in 5 s with round trips of 0.6 s, and not with the test's 0.9 to 1.8 s. `long-replay.py --still-slow --at-once --update` shows it. With `DELAY=0.22` it took 6.3 s in one run.
The window is about 4 s from when the member is set aside, and the time of the copy.

No store could serve the shards that only this member has in much less, but it could serve the others, so this is not excused. Here no map opens without a replica of every shard (C4), and every cut waits for every active member (R5).
It would take maps under which some shards are served and others are not. That changes the rules on which the right answers rest, and was not attempted.
