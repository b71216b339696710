# Bug 187: a load that had returned landed over another client's update

It is what [an earlier fix](bug-new-stopped-load-lands-later.md) had left. A model that tested 1839ed06 showed it in 25 trials of 25.

**How it showed.** A load waited for a stopped writer's locks, lost its link, and ended as `Partial`. Another client then set a record and read it back. A moment later the record had the load's value.

**Cause.** The load waited 0.25 s for the join that settles its steps, and did not tell its caller if that was in vain. `Error::into_partial` threw the id of an undecided step away.

**Fix.** The rule is that nothing of a call happens after it has returned, unless its error is `Unknown`. A load whose join is not answered now ends so, with one id for all its undecided steps. `outcome` waits for them all, and speaks of the whole load (`crates/farline/src/undecided.rs`). `into_partial` keeps any such id, so no other call of many steps can lose one. C's loads had no place for an id, so there is `farline_last_update_id`.

A program that gets Ctrl-C usually ends, and asks nothing. So an interrupted load waits for the join for the 2 s within which a crashed writer's update appears, and only then ends as `Unknown`.

**What was rejected.** To wait those 2 s always, and keep `Partial`, would have changed no program. But the load would outlast its deadline by 2 s, and a timer is no proof on a slow link.

**Test.** The three in `crates/cli/tests/client/undecided_loads.rs`, which failed without the fix, and `a_load_that_may_yet_land_can_be_asked_about` in C's `faults.c`.

**Cost.** A program that catches only `Partial` from a load must now catch `Unknown` too. Ctrl-C in a load takes up to 2 s, where it took 0.25 s, if the cluster cannot be reached. Nothing changes for a load that succeeds.
