# Bug 458: a new witness made every member ask etcd for the next map

Found by a tester who traced the hang of 256 machines.

**How it showed.** 29 of 30 members that could not reach etcd stayed sealed, though the witnesses announced the recorded map again and again.

**Cause.** A new witness took its first check of etcd for a break, and had the sealed members vouch. They then renounced the map that was being made.

**Fix.** In a large cluster it [counts only unsealed answers](../false-breaks.md), until it needs the proof. A coordinator that hears of its own map from another node now also announces it,
which had been left to the probes. That part has no test.

**Test.** `a_crowd_opens_the_next_map_without_the_store_though_its_witnesses_make_their_first_checks`, with the story after it, and `OLD_RULE` in `model/breaks.pml`.

**Cost.** None.
