# Are the fault tests as strict as they were?

Between 66a5396a and b26e2f8c the engine, the locks, the cuts and the redo log all changed, and some tests changed with them.
The goal was that every earlier fault test keeps its checks under the rules of small clusters and of `--wait-for-all`. So every
changed or deleted line of a test, audit, model or kept script up to f4fb3a5a was read by somebody who had written none of it.
The later ones had a quicker look. No test was newly ignored, and the 2 s and the 5 s are as they were.

## Weaker, and restored

Once a salvage began a history (P14), the judge of the disks lost two things without any test failing.

- It forgot what had been durable, so it asked nothing between a salvage and the next receipt.
- It counted each disk that the salvage had left out as one of the two that may be faulty. With three it asked for no recovery at all.

Nothing noticed, because none of the 60 fixed seeds with disks has a salvage after a receipt. The judge now asks for both again, and
`salvaged-disks.ron` makes them happen. The system passed: 12 runs of that script, the 60 fixed seeds, and the 29 seeds from
30000000060 to 30000000700 that crash a spare, with 14 salvages among them. Without P5, 3 of the script's 12 runs fail, and without P7 all do.
Without P8 or P14 none of the 12 does, so no rule is known that only the first of the two checks catches.

## As strict, or stricter

| Change | Why it is no weaker |
|---|---|
| The audit of the copies passes over refused entries (89b1b640). | It replays what a holder would apply. A refused entry could count as a copy before, and cannot now. Only epochs that go round use it. With `--bounded`, taking out any one of E1, E4, E6, E7, E8, D5 and C8 fails among the first nine lagging seeds. |
| The judge finds the receipt and the cut with the shipped `Proof`. | It still compares them with its own record of the truth, and checks the disks' reach itself. Taking out P5, P6, P7 or P8 is still caught. |
| The judge compares the records of the cut at which a salvage began. | It used to skip them. |
| Three stories of `closing_early` let two replicas lag, and one of them names E13 for D8. | A lock is now two words, so one laggard proves nothing. Each still fails without its rule. |
| The stories of acknowledgements listen, and do not poll. | They require the same batches, and one now fails without R5. A writer of a large cluster may listen only at its own node. |
| Two stories of logs wait 100 ms, and one writes smaller pieces. | That only brings their situation about. Their checks are the same. |
| A client from before a repair gets `WentBack`. | The error is narrower than `Connect`. |
| The models let cuts overlap. | That is behind `OVERLAP`, and the earlier runs are all still listed. |
| The tests of held writes, and of relying on the local node's polls, are deleted. | So are those mechanisms. The test of a frozen peer keeps its checks. |
| The arbiter's stream has 1,000 new counters in a cut, for 5,000, and the pacer's round trip is 10 ms, for 5. | These are milder, but they test policies that have changed, and have no faults. |

The known issues, the newcomer, the audit's restores and the tests of checkpoints that start nodes by hand or on small disks run with `--redo off`, which was the default when they
were written. Their checks are the same, but they say nothing of today's default.

## Tests that were wrong

- Two kept scripts missed a step. In 2100002060 the worker now opens its link 0.2 s later, so the lag begins 0.3 s later and lasts as long.
  In 22500000256 a step waited for the cut of a sequencer that had crashed, so it now waits 50 ms for the next map first.
- A test of `survivors` took the end of some updates as proof that a paused member was back. Once in a run under load, the partners were killed
  while the member still counted as lost, probably since all those updates had been acknowledged before the pause. It now sends more if the map makes no cuts.
- A test expected a lane's panic on the thread `applier-0`, which is now the node's own.

## Later checkpoints and hung disks

- `a_disk_that_stops_answering_fails_the_checkpoint` required what bug 404 is. It now hangs three disks in turn: the first two are left out and named, the full checkpoint stays, and the third fails it.
- `a_checkpoint_keeps_the_logs_from_coming_back_by_themselves_only_if_it_has_later_updates` ran the two commands of bug 403. It now requires that the first is refused, and reads during the one that is advised.
- `logs_from_before_a_time_without_any_do_not_come_back_by_themselves` now expects the later checkpoint to be named, and a plain `recover` to be refused.
- The story `a_store_that_has_gone_back_to_an_earlier_stop_costs_no_log` now requires that the order has `--force`.

## Restores by name

These follow [the deletions](one-way-to-come-back.md). Paths are in `crates/cli/tests/checkpoints`.

| Tests | Change |
|---|---|
| All six of `counted_room.rs`, and in `keeping.rs` two `the_oldest_goes_first` and four `room_for_two_is_enough` | Deleted with removal for room. A new one has a stop refused for room, and succeed after a removal by hand. |
| The other tests of small disks and quotas, and the newcomer's | They require that nothing goes, and the words "has no room". The one of a schedule removes a checkpoint by hand. |
| In `choosing.rs`: `nor_is_a_later_one_of_another_cluster`, `a_trial_copy_of_the_cluster_is_another_cluster`, `copies_in_which_nothing_is_found_are_not_passed_over`, `a_new_store_learns_from_the_disks_that_their_newest_is_not_the_last` and `even_if_somebody_has_looked_at_the_older_one_in_between` | Deleted with `newest`. |
| Three of the four in `unreadable.rs`, `survivors_are_not_given_up_while_the_disk_of_one_cannot_be_read`, and half of `a_named_checkpoint_is_restored_without_a_data_directory_that_cannot_be_listed` | Deleted. They required that `newest` is refused while a disk cannot be listed. |
| In `awaiting.rs`: `a_restored_clusters_checkpoint_is_its_own_though_the_store_has_missed_it`, and two in which dropped tables are not offered. The known issue of a scratch table. | Deleted with the store's record. The last checkpoint is always offered by name. |
| The rest that expected `newest` to be refused, here and in `failover` | They require that a restore with no name is refused. `an_older_one_is_not_taken_while_the_last_is_away` keeps only its half with a stop. |
| `status_advises_no_empty_start_if_a_checkpoint_has_reached_the_disks_since_the_nodes_started` | Weaker: while the disks are away, `status` only warns that some may be. |
| `a_restore_takes_the_checkpoint_that_has_replaced_the_one_it_checked` | It now requires that the named one is kept and restored. |
| All others that said `newest`, in every suite | They give the last confirmed name. The walk's operator without logs so knows that name even while its disks are away. |
| `a_restore_keeps_the_old_number_of_shards_if_more_would_not_fit` | It waits by `--nodes 5` in place of a roll call. |
| The known issue of a restore after an upgrade | It could not run beside logs, and now turns them off. |
| The power cut of `crates/cli/tests/redo.rs` | It returned while nodes were still freeing their memory, which failed one test in 4 of 42 runs. It now waits as the rig of checkpoints does. |
| Two of `giving_up.rs`, both of `ranking.rs`, and the one of a disk that stops answering | A reader found that they had become weaker. They now compare the cluster's number, ask `status` which is the last, and require a node's address in the error. |
| `crates/cli/tests/etcd.rs` | It relied on bug 406, and now requires a refusal without `--force`. |
| Those on `Lab::new`, the witness and the short walks | They keep logs now, but for the witness's salvages, which hung since its clients do not connect anew. `Lab::cut_power` loses the logs. The witness's last restore is forced, and follows a recovery or takes its place. |

## The crowd of stopped writers

`every_one_of_128_writers_that_are_stopped_learns_its_outcomes` failed in 13 of 32 runs on full cores. The one failure that was read had 117 writers that noticed their eviction, where it needed all of its first 120.
The likely cause, which has not been proved, is that a pushed acknowledgement can carry all of a writer's outcomes before it stops.

It now has 160 writers, of which 120 must notice as before. An outside reader found that looser on evictions, so the cluster's own count had to reach 152 too.
That proved nothing, since it counted every eviction of the run, and a writer on full cores has several. The test now waits, before any writer goes on, until the sequencer has no session left. So all 160 are evicted.

## The changes that had only had a quick look

These too were read by somebody who had written none of them.

| Change | Verdict |
|---|---|
| The audit of the lock words under E (c99b4054) | Stricter. It only adds checks. Its second look is for the locks that the last read has reserved. |
| The judge accepts an empty founding (6936e3be, c80bba35). | **Weaker, and restored.** It is right to accept one if nothing was ever durable. But it then skipped two rules: the old cluster must not serve beside the new, and none may begin unasked while a member lives. It also kept the operator's order, and the excuse below, for the next return. Every founding now meets those rules. The first 300 seeds with power cuts pass, and so do 557, 1081 and 1520. |
| The judge excuses a process that is on no label (5e76eaed). | As strict as P10, which proves a member's end by its disk's label. It needs a fault of that disk in the process's life, and excuses only the need for an operator. All that was durable is still due. |
| The simulator's operator runs `repair` (f1526b27). | As strict. It does so once, after the 60 s, if the store is in doubt and something else was lost too. A cluster that is whole must still come back unaided, and all that was durable is still due. |
| `start/resuming` stops with `--checkpoint`. | As strict. Those tests are of the return from a checkpoint, which a plain stop no longer takes. They say nothing of a stop into the logs, which `start/logged` and the walk have. |
| Two removals of a log's folder are tried until they succeed. | As strict, since the folder is gone before the test goes on. Two more tests of `redo` removed it under a running node with one try, and now do the same. |
| The walk's copies of a disk are tried five times. | As strict. A copy of a log that changes meanwhile is no kinder than an old disk. |

## Rigs that failed rarely

- `Wire::shape` took any answer but a description for a failure. A node answers `NotNow` between two maps, and `Blocked` until it hears from a member again, so the rig now asks again as a client does.
  Which of the two failed `a_partial_replica_that_may_have_missed_the_last_cut_serves_nothing_stale` is not known. The rig now prints them, and 18 runs on busy cores had neither.
- Three test programs had the test of `new_seeds`, and rewrote the same files at once. Each now has its own folder.
- The walk's operator now runs the `repair` that `status` asks for. Those walks used to end as stalled, and are now judged to their end.

## Labels that are replaced before the last step

`they_are_split_too_by_workers_that_are_too_many_to_pass_all_labels_round` rewrites a run's table while the first worker of each part is held. The second workers had stood still only because each stage began with a meeting,
which [has gone](cheaper-meetings.md). So its three parts of two workers are now six parts of one, which are all held. The graph, the number of workers and the checks are as they were.

## How long a crowd bears a silent member

[The rule has changed](pacing-by-laggards.md#whom-a-crowd-sets-aside), so `a_crowd_that_goes_round_takes_a_member_back_soon_even_after_a_relapse` is replaced by `a_crowd_that_goes_round_waits_longer_for_a_member_that_has_lately_woken…`.
A first stop must still be acted on within 1.5 s, and the member be back within 5 s. **A second stop now has 2.4 s, and the member is back after 6 to 11 s.** It also requires that a stop of 1.5 s is borne then, and no longer a minute later.

`a_crowd_keeps_a_member_whose_every_trip_is_slow…` now keeps it for 4.7 s, for 1.7, and must have set it aside after 6.2 s, for 4.7. The earlier limit was for the sake of failovers, so a new story requires those within 5 s beside such a member, in twelve cases.

`a_member_that_stops_together_with_the_holder_of_a_lock…` had been deleted with its rule of 650 ms. It is back with the same steps, for the rule of one second. The update must wait for 950 ms, and be done within 300 more, where it had 600 and 300.

## The audit's rig, and two of its rows

The audit, the walk and the known bugs' scripts now share [one rig](checkers.md#one-rig-for-python), with the same checks, limits and loads.
`whose_checkpoints` and `forced_restore` in `checks/audit/rows.py` counted on one checkpoint being kept, though the default is two. They now give `--keep 1`, and expect what they did.

## A second reader's verdicts

Somebody who had written none of these read their diffs, and ran nothing.

| Change | Verdict |
|---|---|
| The folders of `new_seeds`, the removal of a disk, and the wait after a power cut (f50ab276, e1a58ee3) | As strict. Each only makes sure of its fault or its files. |
| `Wire::shape` asks again (f50ab276). | As strict, since it only fetches a table's layout. Why a node once gave no description is still not known. |
| The judge of an empty founding (3dcb762e) | Stricter. |
| The crowd's writers are all evicted (7e03cc72). | Stricter than the count that it replaces. Only the sequencer reports its sessions, so no other node can end the wait. |
| The walk's operator runs `repair` (7239367b). | As strict, since a stall passed too. After a plain power cut the need for a repair is now reported. After other faults a needless one no longer shows as a stall. |
| Six parts of one worker (5504c47a) | The same checks. The splitting is no longer tested there with two workers in one part. |
| One rig for Python (3a862db8) | As strict. A rule of the packet filter that fails now fails the rig. Nothing used `etcd_lab.py`. |
| The audit's two rows give `--keep 1` (3a862db8). | They check the same rule of descent, but say nothing of the default of two. |

## Verdicts on the restores and the crowds

A tester who had written none of these read their diffs.

| Change | Verdict |
|---|---|
| The two tests of later checkpoints in `redo.rs`, the story of a store that has gone back, and `etcd.rs` | Stricter. Each now requires a refusal where it had accepted an older state. |
| `a_disk_that_stops_answering…` | The old test was wrong. The new one had stopped requiring that the error names a node, which **has been restored**. |
| The two tests in `giving_up.rs` of a command that is firewalled | **They could no longer fail, and have been mended.** They required that the store still has a map, and a restore no longer clears that. They now require the same cluster. |
| `ranking.rs` | **Weaker, and restored.** The rig chose `LAST`, so the product ranked nothing. They now also require that `status` names that checkpoint. |
| Other tests that give `LAST` or a name for `newest` | As strict on the records, and on the refusals that remain. `LAST` needs a mark, so an unconfirmed checkpoint still cannot pass. |
| The deleted tests of removal for room | Their feature has gone. The tests that remain require that nothing is removed, which is stricter. A stop that used to make its own room is now refused. |
| The deleted tests of `newest`, of unreadable disks and of the store's record, and `status_advises_no_empty_start…` | **Weaker, as the product is.** Without logs, `status` may now advise an older checkpoint, another cluster's, dropped tables or `--empty` where it used to warn. `restoring.md` says only the first. |
| `a_restore_keeps_the_checkpoint_that_it_has_checked…`, and `--nodes 5` for the roll call | As strict. |
| The walk's operator without logs | **Weaker.** It takes the name from the disks, so no walk tries the restore that `status` prints. [The tester's rounds](testing-the-redo-log.md#stops-restores-and-recoveries-that-are-cut-short) did. |
| `Lab::new` keeps logs, and `cut_power` removes them. | As strict for checkpoints. Those tests still say nothing of logs that outlive a cut, and bugs 407 to 410 lay there. |
| The witness | As strict on the restored state. Beside logs its restore is forced, so it checks neither a refusal nor what a recovery brings back. A worker that ends at `WentBack` has first recorded that as unexpected. |
| How long a crowd bears a silent or a slow member | **The limits are looser, as the rule is**, and the changes above say by how much. Each is now bounded on both sides, and the promise of 5 s has a new story. |
| `after_some_lookups_in_each_shard…` has four records in each shard. | As strict. It is not a test of faults. |
| The tests that came with bugs 407 to 410 | They only add cases and checks. |

## Verdicts on the rules of disks

A reader who had written none of these read every change to an existing test, rig or judge since `acc21263`, and ran nothing. The verdicts are model-labelled.

| Change | Verdict |
|---|---|
| The stories' `await_comeback` waits up to 8 s until changes are let in. | **It was weaker, and has been mended.** P21 holds back only changes, but the first read waited too. Now only the update waits, as the rule requires. |
| The simulator's operator empties a disk that a recovery refuses (bug 495). | **It is weaker, as P18 is.** With at most two damaged disks, a recovery used to be due without that. The disk must have been struck already, and all that was durable is still due. Each emptying renews the deadline, so the operator now empties a disk only once in a wait. |
| `Lab::cut_power` also rewrites the store's map, to say that no logs were kept. | **It is weaker, as P20 is.** Those tests are now of a cluster without logs. They no longer restore a checkpoint where logs were kept and all are lost, and the reader found no other test that does. **A new test in `outlasting/advice.rs` does that.** |
| `second-cluster.ron` was deleted, and so were the rows of four seeds with power cuts. | **That was weaker, and has been mended.** A store that goes back to a permit still lets a second cluster be founded. The script still fails, and is back unchanged with its known issue. The four seeds are now a test that must pass. |
| `etcd-storm-after-a-power-cut.py` is deleted. | **It is weaker.** The script is reported to have passed three runs of three. The new tests count requests, but none restores on starved machines. **It is back, as a long check that must pass.** |
| Two tests in `checkpoints/stopping.rs` come back on five nodes, and not on three. | **They are weaker, as the rule is.** After a short checkpoint the next start needs every disk (bug 414). The counts must be the same, and another test still goes from five nodes to three. |
| A second `sync` with nothing new has 1 s in the story, where it had one answer. | **The limit is looser, as P9 is.** It must now wait for a fresh receipt, and a new story requires that a dead disk holds it up. |
| `a_creation_or_a_drop_that_was_cut_short…` expects parts without a head to stay. | **It is weaker, as the product is.** They must still be in nobody's way, and their number is checked exactly. The check of a lost part has moved to a new test. |
| The test of the back-off from a silent etcd is deleted. | The back-off has gone. The tests in `store/lines.rs` allow a silent member only one read, which is stricter. |
| The walk runs whatever `status` prints on a line of its own, and a stall with logs fails it. | It is stricter, since advice that loses a confirmed update now breaks the walk. |
| The walk has three new kinds of step, and gives `--redo on`. | Its checks are as strict. Each seed with logs now draws other steps, and the earlier kinds get 71 draws of 100. Its disks are in memory, so it no longer tests that a log is the default. |
| The simulator judges deletions and stated losses. | It is stricter, and draws none of the run's dice. |
| The simulator waits for the script's own faults to end, and follows a recovery after crashes that leave no member. | It is as strict, as [the first check](flaky-tests.md#the-disks-judge) found. Such a run used to be given no trial of its recovery. |
| The rigs' stores begin with a permit, and three tests in `failover/forgetful_store.rs` run `restore --empty`. | They are as strict, and differ as P22 does. The second cluster is still founded, and the checks are the same. The simulator's store can go back to the permit or beyond it. |
| Two stories now belong to P18, and one of them also runs with a permit. | They are stricter by that case. Each must still fail without its rule, and P10 keeps two stories. |
| `a_cut_that_one_recovery_has_left_out…` gives an order, and the story of three old disks requires a last resort. | They are stricter. The cluster must now wait for that order, since a disk is missing (P10). |
| `a_restarted_member_ends_the_doubt…` stops the node between two notes, and forges the epoch after the store's. | It is as strict. The old test could forge a note that was true (bug 470). |
| Three tests take a restore from within a sentence of `status`. | They differ, as the advice does. Two still run it and check the record, and the third now requires the checkpoint's name. |
| The audit's `restore_after_drains` names the checkpoint from before the drains. | It is as strict. A drain now takes a new checkpoint, which has a test of its own. |
| Two tests in `redo.rs` cut the power in place of `down`, or give `--redo on`. | They are as strict. `down` now sets logs aside, and `up` remembers `--redo off`. |
| A client from before a repair must get `WentBack`, and a run with too long a key must fail before it changes anything. | Both are stricter. |
| `condensed` runs the disks while it waits, a drain's warning has new words, and the rigs have new fields. | They are as strict, with the same limits. |
| The models, the bindings' tests and Slurm's test have grown. | They only add cases. |
| `a_power_cut_before_the_first_receipt…` is no longer ignored, and writes labels without a receipt. | It is stricter, since it no longer depends on a race. |
| A case of `a_break_is_withdrawn_only_if…` now expects the break to stand. | It is stricter, as the rule is (bug 503). |
| Some tests are marked as ignored. | All of those are new, and each shows a known issue. No existing test has been marked so. |

Two changes came later. The kept script 22500000256 stalls node 5 in place of node 1, which one of its crashes now happens to hit, so that the stall found no victim.
A row of the unit test of withdrawn breaks forbids what it had required (bug 503). Another reader found both as strict, and had one row added.
The new rig `Machines` waits for a first `sync` once it has founded its cluster, since a power cut before the first receipt leaves no log, and failed one of its tests.

## Tests that depended on chance

[The causes](flaky-tests.md#after-a-failure-in-ci) are told elsewhere.

| Change | Why its author finds it as strict |
| --- | --- |
| `updates_that_wait_in_the_combiner_when_their_writer_is_evicted_happen_once` has a new cluster for each scene, and a writer that moves only in calls. | It has the same faults, checks and limit. A scene in which the updates stay in the combiner now fails it, unless the map has changed or the holder's 0.8 s have passed. It used to be played again in silence. A new story has the same case without a clock, for a first drop and a later one. |
| `Sandbox::processes` returns only when those that are ending have ended. | It returns the same list, which it takes before it waits. |
| The examiner's deserter gives up its place after stages 1, 7 and so on, and not 6, 12 and so on. | The rounds, limits and checks are the same, and the whole fence meets more desertions. |

Two tests that were expected to fail were replaced with their fixes. That of bug 507 now has more clients, and three kinds of restart. That of bug 444 required a killed part's file to be replaced, which nothing can do.
It now requires that the next run starts from one whole result.

## Checkpoints that move, and recoveries of a part

| Change | Why it is as strict |
|---|---|
| The story `the_logs_stay_until_the_checkpoint…`, which was expected to fail, has gone. | It required one way of fixing bug 481. Three tests on real processes require that nothing is lost. |
| Two tests of drains required a new checkpoint, and one required a warning. | Their successors restore the checkpoints from before the drains, and count three copies. So does the audit's `restore_after_drains`, which had required a refusal. |
| The simulator's operator gives `--empty` where `--partial` is offered, and its judge takes that offer for the loss of all. | Both ask what they did of `--empty`, which was offered there before. |
| The simulated store lets a first permit lapse when it is restored. | A node's host does so now, by the same function. Seeds with disks keep the old permit, as under `farline start`, since with the new one no run needed P18. |

## Posts that are no longer withheld

A slow member [is now sent its posts](the-tail-at-a-fixed-rate.md) until it owes 96 answers, where it was 8. Three tests had required the old number, and a fourth had met its case by luck.

| Change | Why its author finds it as strict |
| --- | --- |
| `a_member_that_stands_still_is_sent_few_posts…` is two stories. | One requires that the member catches up without a question. The other loses its posts, and keeps the old limit on questions. |
| `a_post_that_was_withheld_is_sent…` holds the posts up, where it froze the member. | It needs 100 batches, for which no member may stand still. It also counts the posts that pile up, as the first story did. |
| The fleet's starved machine must fetch no post, where it had to fetch some. | The run and its audit are the same, and batches must be backed. The seeds of eight members or more still have to fetch. |
| `a_member_whose_partners_have_all_crashed…` also runs each script with two members standing still. | It keeps its 54 runs and its checks. With three, hardly an update is acknowledged, so only 5 of their crashes found a victim. They met the case three times before, and now never. The new runs meet it 15 times. |

## What a second reader found in those

Somebody who had written none of the changes of the last three sections read them all, and ran nothing. The verdicts are model-labelled. These are weaker, and the sections above do not say so.

- `second-cluster.ron` now passes, on 4 seeds where it had 200, since simulated stores without disks let permits lapse. The case that is still open, `farline start` with no logs, has no test.
- The two tests of drains are stricter on copies, but no test requires `renew_checkpoint` to take one any more. One of them had shown bug 520.
- `waiting-machines-call-a-lost-rack.py` is deleted. Its successors count calls, but cut no rack off among real nodes.
- `discard-leaves-damaged-copies.py` is deleted. Its successor renames tables, with no real salvage or restore.
- The audit's `restore_after_drains` counts no copies, and no longer tries `--from` a drained disk. The warning has gone, and so has its test.

The limit of 96 posts, the fleet that no longer fetches, and the test of bug 444 are weaker in the ways that are stated above. No seed runs a recovery of a part. These had not been listed, and are not weaker.

- The scripts of the corrected clock and of the drains have become tests. The first makes 3 updates, where it made about 40.
- The script of bug 511 passes lists, which is the case that is left. Arrays have new tests.
- The stories of bugs 474 and 475 are no longer ignored, and three other tests have further checks.
- Several rigs have new fields, or helpers that have been split. `slow_locks::submit` adds 1 where it added 0.

**A lead.** The other scripts of `sizeable.rs` that use `three_lag` may reach their cases as seldom as the one of crashed partners did.
