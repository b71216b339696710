# Bug 310: `forget` dropped a stage's input parcels before its commit

A tester (a model) found it. The members had their input in memory, and read the kept parcels only when they resumed. After a
change before the commit, the input was gone, or the stage read its own output in its place.

**Cause.** The fix of bug 234 hid only the parcels that some member had read in that stage.

**Fix.** All parcels from before the stage stay until its commit. The first try also held new parcels back after a `forget` that
had found none, and a tester saw them vanish in a program with no commit.

**Test.** `parcels_that_a_stage_forgets_unread_stay_until_its_commit` in `crates/cli/tests/group/resumed.rs`.

**Cost.** Parcels that are forgotten right behind a commit take their memory for one more stage.

**Later.** The rule for parcels has stayed as it is, though queues have gone back to the released meaning (bug 296).
