# Bug 77, the rest: a wait of over 5 s outside the envelope

It was found when [the simulator was made strict again](bug-77-tests-that-lost-strictness.md), after the review of 25be620.

**How it showed.** Of three nodes, two are slow, and the link between one of those and the third is down for 7 s. Under one seed of traffic in three, the worker beside the third node waited for as long as the link was down.

**Cause.** The simulator was wrong, and not the store. No map can part the two ends of that link, since two machines take no updates. A real worker reaches the node over a bridge on the other machine
(`cli/tests/failover/links.rs`), but the simulator had no bridges. It excuses a worker that cannot reach a *healthy* node which the cluster must keep. This node was slow, so it required what only a bridge can give.

**Fix.** The simulator now has bridges for workers and relays (`checks/simulator/src/network/bridges.rs`), which came with the fix of bug 72. No excuse was added.
A simpler model of them, written apart for this bug and then dropped, ended the wait too.

**Test.** `a_link_that_is_down_among_three_machines_of_which_two_are_slow_stops_nobody` has the same script, the same 24 seeds and the same 5 s. Without bridges, 4 of the first 8 seeds waited for 5.1 to 6.8 s.

**Cost.** None to the system.

## A second cause, which was the store's

**How it showed.** `checks/simulator/tests/failed-once/63043.ron` failed once other fixes had changed its traffic. Before any of them, it already waited for over 5 s under 4 seeds of 60.
Of four nodes one is cut off, and the sequencer is slow, by up to 0.6 s at each step.

**Cause, in part.** The sequencer had to stay active, since it was one of the last three machines. But it also stayed the sequencer, through two changes of map, and each cut and each client's request passes through that several times.

**Fix.** A new map makes the first prompt serving replica of shard 0 the sequencer (`map/placement.rs`). No map is made only for that. The coordinator goes by its own verdicts, so a sequencer that is merely far away, and makes the map itself, still stays.

**Test.** That script, and the story `a_slow_sequencer_that_has_to_stay_active_leaves_the_cuts_to_another_in_the_next_map`.

**Cost.** None was seen.

## Three more causes

**How it showed.** The same faults still made an operation wait for up to 5.35 s under 3 seeds of 300. Seed 5,000,700,031 waited for over 5 s too.

**Causes.**

- The slow member stayed the primary of a third of the shards, so reads followed their version chains on it, a slow trip for each version.
- A change of map that can wait did not, if a cut had been open for 1 s. Beside a slow member the first cut of each map is, so three maps followed each other, and each started the reads again. That was left in 2 seeds of 1,500.
- A member that had crashed counted as a slow one. So of three, the one that was slow passed for usual, and was made the sequencer. Seed 977 showed that, once other changes had altered its traffic.

**Fix.** A new map makes a late member the primary only of the shards that no other serves (`map/placement.rs`). The 1 s grows by twice the slowest active member's response time (`node/strain.rs`).
A node that refuses connections has no say in what is usual (`node/delays.rs`).

**Tests.** The simulator's `a_seed_that_once_waited_outside_the_envelope_is_served_in_time` has seed 5,000,700,031, and seed 977 is among its fixed ones.
The story `a_late_member_that_has_to_stay_active_leads_only_the_shards_that_no_other_serves` has the first cause alone.

**Cost.** No map is made only to give such a member its shards to lead again. So until the next one, the others serve its share of the reads.

## What is open

With these fixes the script passed under all 300 seeds. Once unrelated changes had altered its traffic, a read waited for up to 5.25 s under seeds 132 and 256.

    farline-simulate 100 --count 300 --strict --script checks/simulator/tests/failed-once/63043.ron

In both, two or three maps follow each other closely, and each needs the slow member and starts the read again. The slow witness also proposes for a change that it takes for half done, since it has yet to hear of the map that ended it.
Whether that proposal adds to the wait has not been found out. Letting a read at a snapshot go on across a change of map has not been tried.

**One more cause is fixed.** Under each of those maps, [the first read needed three trips to the slow member in place of one](bug-first-read-of-an-epoch-fetched-twice.md).
Of the 800 seeds from 100, 2 waited for over 5 s before, and 15 for over 4 s. With that fix and [another](bug-one-broken-link-ended-a-session.md), none waits for over 5 s, and 4 for over 4 s.
The longest wait is 4.8 s, though, and each map still starts the reads again. That is too little to spare to call the bug fixed.

The waits that are left here were taken up again as [bug 219](bug-219-slow-machines.md).
