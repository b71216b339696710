# Bug 67, the hang: no map opened if it needed a member whose responses took over a second

The review of 25be620 found bug 67. Its test in `checks/known` later showed this hang, which a developer then traced.

**How it showed.** A member 0.45 s away trailed, and its two partners crashed. In three runs of four, nothing was read for as long as the test went on, which was up to 235 s. The backlog was only 30 MiB.

**Cause.** It was not the replay. No map opened at all: the witnesses made 16 proposals in 30 s.
The member answered in 0.9 to 1.8 s, so each witness found it silent for a part of every probe, and the witnesses did so at different moments.
Whenever the coordinator did, it took its proposal for blocked, and said that it was not proposing. Another witness, which had just heard the member, then overtook it.
That began the member's seal and settling again, which take two of its responses, and so it went on for ever. Any member that could not be done without did this, if its responses took over 1 s.

**Fix.** A silent member counts as *missing* only when it has also been silent for twice as long as its last response took, with its jitter (`node/detector.rs`). That is 3 s at most, and never if it refuses connections.
Until then it ranks as any very late member does, so a proposal that needs it goes on, and so does a salvage. It still does not count towards the three machines, so reads in a small cluster do not wait for it any longer than before.

**Test.** The story `a_map_opens_though_it_needs_a_member_whose_responses_all_take_over_a_second`.
Its first form passed without the fix, because the rig's witnesses all probed at the same moment. It now puts them out of step.

**Cost.** If a member that was slow then stops for good, and is needed, the error that names it comes up to 2 s later. So did a takeover from witnesses that were slow, [until bug 90 was fixed](bug-90-slow-members-beside-spares.md#two-waits-in-a-takeover). No format changed.

**A tester found more of bug 67.** A member that is 0.22 s away passes every trial, and is never replaced. When two of its partners crashed, the longest wait was over 5 s in five runs of nine, and 6.9 s at most. At 0.3 s it is replaced.
`TAKEOVER_TRIP_MAX` allowed for nine trips, and a takeover under load took up to 16. [The limit is now lower, and the trips are fewer](bug-67-long-replay.md#fewer-trips-in-a-takeover).

## The fix sealed nodes for nothing

The test `a_crowd_of_clients_does_not_keep_a_cluster_from_recovering_when_a_rack_comes_back_without_two_nodes` found this. It failed in 7 runs of 24 on a busy machine.

**Cause.** Every member got that further time, even one whose responses had taken 20 ms. So for 40 ms a node that had stopped was silent but not missing. With three stopped, a witness that looked just then proposed a map which needed one of them, and sealed the sequencer.

**Fix.** Slowness now explains a silence of at most eight times a member's last response, with its jitter. A member that responded within 125 ms is missing as soon as it is silent, and nothing changes for one that took over 170 ms.

**Test.** The story `no_map_is_proposed_that_needs_a_member_which_was_quick_until_it_stopped`. The test of the crowd is unchanged. There is no cost.
