# Bug 219, in part: slow and far machines kept operations waiting

These were known issues: the rest of [bug 77](bug-77-waits-outside-the-envelope.md), [bug 90](bug-90-slow-members-beside-spares.md),
bug 74, bug 140, and two waits that bug 130 left untraced. Nothing was lost or wrong in any run.
The real processes ran on four cores of a busy machine. Paths are under `crates/protocol/src`, and the stories are in `crates/protocol/tests/stories/cluster`.

## One slow member among the last three: fixed

**How it showed.** Under the simulator's script `63043.ron`, a read waited for over 5 s.

| Cause | Fix |
|---|---|
| A change of map takes 2 s beside that member. The next began at once, only to give up a member that already trailed. | While a late member has to stay active, a rebuild waits until the last map has settled (`node/reconfig/reasons.rs`). |
| The slow member proposed such a map itself, since its own clock and its news hid that it was slow. | A witness tells the others which of them it has lately found late. One that is named by a witness which it finds prompt proposes 1 s later (`node/reconfig/turns.rs`). |
| The members that were well let a starved coordinator finish, which takes it six steps. They need only one or two of it. | They overtake it (`node/reconfig/proposing.rs`). |

| Of 2,000 seeds | Over 3 s | Over 4 s | Over 5 s | Longest |
|---|---|---|---|---|
| Before | 177 | 14 | 2 | 5.20 s |
| With the first fix | 49 | 4 | 1 | 5.05 s |
| With the second too | 49 | 3 | 0 | 4.60 s |
| With all three | 15 | 0 | 0 | 3.95 s |

Bug 77 suggested letting a read at a snapshot go on across a change of map. That was not built, since all four reads that were traced were of the latest state.

**Tests.** The simulator's `a_slow_member_among_the_last_three_keeps_nobody_waiting_while_a_fourth_is_given_up` has the 300 seeds that were expected to fail. Two stories in `three_far_away.rs` have the first two causes. The third has no test of its own.

## Three machines of five far away: mostly fixed

**How it showed.** The audit's `slow-three` waited for over 5 s in three runs of ten, all while another run shared the cores. The new `slow-three-at-once` goes to 180 ms in one step, and waited for 9.0 and 9.6 s.

| Cause | Fix |
|---|---|
| Three of five set what is usual, so the near members found nobody late. A far one did after 4 s, changed its mind in the middle of the change, and then made itself the sequencer. | A node to which every machine is steadily slow says that it is *remote*. It has no say in what is usual, has the others watch, and leaves the change and the cuts to a near one (`node/detector/distance.rs`). The map opens after about 1 s. |
| A far sequencer took a far member back. | The second fix above, in part. At 20 ms a near witness needs about 0.7 s to find the sequencer late, and a probation of 0.5 s can end first. A story that forbade every such return never passed, and was dropped. That return costs one map. |
| A far member that began to trail took its links to the other far ones for down after 200 ms. Two maps followed that changed nothing. | A remote member waits for the usual 1 s (`node/detector/links.rs`). |
| Long cuts left a sixteenth of the load, and that was divided among 25 writers of which two were busy. So a backlog never drained. | Only busy writers divide it (`node/sequencer/sessions/room.rs`). |
| Healthy writers were evicted every 3 s for keeping a lock. The combiner's last look at that lock could be three trips old. | Only the time up to that look counts (`node/combiner/holdings.rs`). |
| The combiner asked the far member up to three times for a few locks, while all others waited for the next round. | The last member to answer is asked in the next round. |
| A busy writer's loser of a race tried four times, at two trips or more each. | It goes to the combiner once it has waited for 1 s, as a late backlog does (`client/commit/queues.rs`). |

| `slow-three-at-once` | Longest waits, in seconds |
|---|---|
| With the first and fourth fix | 4.9, 5.2, 6.9 |
| With the combiner's too | 3.8, 4.6, 4.6, 4.9 |
| With all but the third | 3.6, 3.8, 4.4, 5.5 |
| With all | 4.1, 4.4, 4.5, 4.5, 4.6 |

**What is open.** `slow-three` then held in 11 runs of 11, of which ten shared their cores in pairs. Ten waited for 2.9 to 4.1 s, but one for just 5.0 s.
That is too little to spare, so it is still expected to fail now and then. A contended update still takes about twenty trips to the far member.

**A fix that broke something.** At first a witness also named those that it could not reach at all. A sequencer whose own calls failed then delayed both others, and they took turns at the map. Two stories in `severed.rs` showed that.

**A wrong guess.** Bug 90 suggested that a far coordinator ask the near members for their verdicts. While all five are active those have none, so that helps only once one member trails.

**Tests.** `three_far_away.rs`, `slow_locks.rs`, and `idle_writers_take_nothing_from_shares_that_have_shrunk`. One story in `detector.rs` required that three slow machines of five all stay active. It now requires that just two of them trail.

## A narrow link, and no room without it

**How it showed.** The tables fitted on five nodes and not on four, with `--log 1MiB`. One link fell to 8 Mbit/s under 30,000 moves a second. An update waited for 15.8 s, through 31 maps.
With room on four nodes the longest wait was 1.4 s, and with the default log 0.8 s.

**Cause.** The member was set aside, and the logs filled. It came back for the sake of the closed shards, but its log was gone, so it began to copy all its shards again over that link. That made it late again.

**Fix.** A late member stays active if the others lack more memory for its shards than a log's budget, and its responses take under 200 ms (`judge_room` in `node/detector/judging.rs`). The longest wait was then 0.4 to 0.5 s in three runs.

**Tests.** The audit's `narrow-link-no-room`, and the last story in `needed_for_room.rs`.

**What is left.** A member that is set aside all the same, say for a pause, can still go round that circle. At 60 Mbit/s nobody was set aside in three runs, so that wait of bug 130 was not seen again.

## Three machines of five that barely run: open

**The trace.** The member that has to stay runs for 10 ms about every 0.9 s. Its second turn shows that it is starved, and seals it. It hears of the new map in its third, and the writers have joined by its fourth.
Locks, posts with images, and the cut then take about a turn each, so the first updates end after the 5 s. An update that has missed a lock needs as many again.

| Attempt at `stutter-three` | Longest waits, in seconds |
|---|---|
| None | 11.4, 15.1 |
| The excess load is kept out: each loader has 64 moves in flight, and not 4,096. | 8.2 |
| All of it is kept out: there are no loaders. | 10.6 |
| The fixes above, which leave the loaders larger shares and fewer tries | 9.7, 15.3 |
| Those fixes, with 64 moves in flight | 7.3 |
| Those fixes, with no loaders | 7.5, 15.1 |

So to refuse the excess load, as bug 74 suggested, would not keep the 5 s. The load was held back in the loaders for these runs, and no refusal was built.
A store that needed the starved member only once for each update could do better, so this is no limit. It would take locks and images that lie on the two machines that are well.

## A host that takes much of the time: open

A quota on a control group stood in for the hypervisor: the whole audit ran for a part of each 100 ms.

**The trace.** With one core's time in place of four, a paused member kept others waiting for 1.4 s, where 1 s is allowed.

- The verdict took 0.9 s, of which the sequencer counted 0.53 s. A monitor's clock counts at most 50 ms of each of its own pauses.
- The limit of 200 ms had risen with the jitter, as it is meant to. The two other witnesses were ready 0.1 and 0.2 s sooner, but the sequencer goes first.
- The change of map took 15 ms. The writers then needed 0.1 to 0.5 s, since the cores were too few for the load.

| `trail-and-return` | Longest waits of the others, in seconds |
|---|---|
| Half of the time | 0.52, 0.59 |
| A quarter of the time | 0.82, 0.92, 1.10, 1.29, 1.40 |
| The same, where the clock counts 100 ms of a pause, and the jitter counts a quarter as much | 0.92, 0.98, 1.40 |

That attempt gained nothing, and was not kept. No wait of over 5 s was seen. A quota stops all the machines together, which a hypervisor does not, so those waits are still untraced.

## Cost

- A probe has one more field, and a status two.
- Beside a late member that has to stay, the rebuild after a silent member's loss begins up to 4 s later.
- If the sequencer has been late in the last 2 s, another witness makes the next map, 0.2 s later. A change that only the sequencer wants comes 1 s later.
- A writer that keeps a lock from the combiner is evicted about one cut later.
- Under overload, a few busy writers among many idle ones have as much under way as they would alone.
- A cluster whose tables do not fit without a slow member goes at that member's pace.
