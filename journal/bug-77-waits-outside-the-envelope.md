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

## What is open

The same faults still make an operation wait for up to 5.35 s under 3 seeds of 300. Just before that fix it was 7 of 300.

    farline-simulate 100 --count 300 --strict --script checks/simulator/tests/failed-once/63043.ron

In both runs that were looked at, it is a read at an old snapshot, which starts again with each map. The likely cause is that it follows a version chain on the slow member, and gives up as `SnapshotTooOld` only after six trips, however long those take.
That has not been confirmed. Reading the chain on a prompt replica is the next thing to try.
