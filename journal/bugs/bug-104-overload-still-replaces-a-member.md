# Bug 104: overload could still have a healthy member replaced

[Bug 216](bug-216-overload-looks-like-failure.md) has the fix.

A developer found it among new overloaded seeds, while measuring two fixes for [bug 70](bug-70-overload-feeds-on-itself.md). It showed before those fixes too. It is what [bug 75](bug-75-overload-replaces-a-member.md) was meant to end.

**How it shows.** In seed 6,300,000,249, one of 500, two nodes on an overloaded machine trail as `late` for about 4 s, and are then replaced as `behind`. Its faults are in `checks/simulator/tests/overload-replaces-a-member.ron`, and fail under about half the seeds of traffic.

**Cause.** It is the trial of [bug 67](bug-67-long-replay.md) (`node/pace.rs`). A developer logged every trial under six seeds of traffic. In each one that failed, the member had replayed its backlog, but even its quickest response had come 0.31 to 0.64 s late.
The workers on its machine kept that machine's queue so long. Overload excuses a backlog, but not lateness.

**What failed.** Four changes to the trial were tried. "Slow cuts" are those of 50 ms or more, which are the sequencer's only sign of overload.

| Change | Seeds of 40 that fail | Why it was not kept |
|---|---|---|
| None | 22 | |
| Lateness is excused if a quarter of the trial had slow cuts, as a backlog is. | 1 | It brings back bug 67. |
| It is excused if any cut was slow, and it varies by half, as a queue does and a distance does not. | 5 | It brings back bug 67. |
| If any cut was slow, the member must be late in two trials in a row. | 0 | It only puts the bug off: with 13 s of overload, 3 seeds of 40 still fail so, where 7 did. And it adds 3 s to the time in which two crashes cause the wait of bug 67. |
| Lateness never counts. | 0 | It brings back bug 67. It was tried only to confirm the cause. |

Slow cuts do not say why a member is late. They are also slow where all machines are some way apart, and the first two changes then keep a member that is 0.6 to 1.2 s away for good.
The new story `a_member_that_responds_too_slowly_to_take_over_is_replaced_though_every_cut_is_slow` fails with either, while the older story of a late member passes.
Nor need cuts be slow under overload, since the busy machine trails: one trial that failed had them for only a sixth of its time.

Bug 67 breaks the promise of 5 s, and this bug costs a needless copy. So the trial stays as it is.

**What is left to try.** The member would have to say that its own machine's clients are what keeps it busy, since that load ends when they all wait for a takeover. That needs a measure which the node does not have, and a new field in its status.
It may well be safe. With 13 s of overload and two crashes in its last second, the same 2 seeds of 40 waited for over 5 s whether lateness counted or not, and one more only if it did.
