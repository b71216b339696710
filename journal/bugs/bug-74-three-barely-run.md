# Bug 74: three nodes of five that barely run were kept, and blocked everything

Found by the review of 25be620. **It is partly fixed.** Two of the three now step aside, and a light load is then served. The first wait is still 4 to 7 s, and a heavy load still waits throughout.

**How it showed.** Three nodes of five are stopped for 0.8 to 0.94 s at a time, and run for 10 ms between. Updates waited for the whole 15 s.

**Cause.** A member is late only by comparison with most others, and here most are slow. The verdicts also came and went with the phases of the pauses. So the sequencer proposed a map every 2 s, changed its mind before
that was drawn, and evicted every writer for nothing. A cut that needs three such machines in turn takes longer than that.

**Fix.** A node sees its own pauses by its clock. If one of 0.4 s or more follows another after less than a quarter as long a run, it says in its status that it is *starved* (`node/delays.rs`).
It is then late for as long as it says so, provided that two machines are neither starved nor slow (`node/detector.rs`). So all but one of the three step aside, and stay there.

**Test.** `protocol/tests/stories/cluster/stutter.rs`. With periods of about 0.9 s and a well sequencer, an update there waited for over 20 s, through 15 maps or more. Now there is one change of map, the first update takes 3.6 s, and later ones 1 s.
If the three are the witnesses, the first takes 5.05 s, and later ones up to 2.6 s.

**What is left.** `checks/audit/run.py stutter-three` still fails, and stays among the tests that are expected to.

| Real processes, one run each | Longest wait |
|---|---|
| With the audit's loaders | 15.1 s, as before |
| With its recorders alone | 10.6 s, from the start of the fault |

- *No store could serve every load.* Each update must be in memory on three machines, and only two are well. So each needs one of the three, which together run for 3.5% of the time. A load that takes more than that of one machine has a backlog that grows for as long as the fault lasts.
- *But the first wait is farline's own.* The three are the witnesses, and probe often enough that the well members never become monitors. So a starved node coordinates the change, one step in each of its turns, and is the sequencer afterwards. The first map took about 4 s.
- *So is the taking of turns.* The one that is kept is silent for 1 s as soon as it misses a turn. Another of the three then takes its place, and has to replay its log first.

**A second look.** Since [a slow member no longer counts as missing between its responses](bug-67-needed-member-always-silent.md), the one that is kept is not given up for one missed turn. In one run of the audit, the same three machines were active from the first map until the fault ended.
The longest wait was still 14.2 s. The first map came after 6 s, in which the three starved witnesses overtook each other twice. A starved member stayed the sequencer, since it had the only serving replica of shard 0.

**Cost.** The status has one more field. A machine that keeps pausing for 0.4 s is now set aside even if most others do the same, which leaves more work to the two that do not.

## A well member coordinates

- A probe from a witness that has hardly run since a long pause no longer keeps a member from watching for itself. So the two that are well become monitors after 1 s.
- They do not wait for a starved witness's turn, and a starved one waits 1 s longer for its own (`node/reconfig/mod.rs`).
- The new map makes one of them the sequencer, though it is only a spare, and the starved member leads no shard that another serves. These came with the fixes of [bug 90](bug-90-slow-members-beside-spares.md) and [bug 77](bug-77-waits-outside-the-envelope.md).

In the story, every update now takes under 5 s, and the allowance for three starved witnesses is gone. It also requires that no starved node makes the cuts. The probe has one more field.

| Real processes | First map | Longest wait |
|---|---|---|
| With the audit's recorders alone, four runs | 2.0 s, in the run that was looked at | 3.9, 5.3, 5.3 and 6.7 s, each from the start of the fault. Later updates took about 2 s in the first. |
| With its loaders too, one run | 2.0 s | 15.3 s, as before |

So a light load is served, though its first update may be late. That needs the starved member for three or four of its turns after the 2 s, and a store that needed fewer could do better, so it is not excused.
The loaders offer 22,500 moves a second. Each must reach a machine that runs for a ninetieth of the time, and about 2,600 committed in the 15 s. Even all three starved machines together would have to apply
640,000 moves for each second that they run. What a store could do is refuse that load, and serve the rest. farline has no way to tell one from the other, and that was not attempted.

The audit's `long-log-slow-member` ends in a like state: three machines are left under full load, and one runs a twentieth of the time. In one run, a transaction on that machine waited for 8.5 s. It had shown 6.4 s before these fixes.

The waits that are left here were taken up again as [bug 219](bug-219-slow-machines.md).
