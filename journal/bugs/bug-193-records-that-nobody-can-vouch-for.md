# Bug 193: a salvage gave up what a lone trailing survivor held, and its file was not exact

**Who found it.** The manual admitted the loss. A model that tested 1839ed06 showed it, and found that the file had no checksum and lost the bits of a NaN.

**Why the records cannot be served.** Let T hold a record, and be paused. Updates must go on within 5 s, and each needs three machines, so three others go on without T.
Take two runs. In the first, nothing more is updated. In the second, the record is updated on those three, and that is acknowledged. In both, the three then crash,
their clients end, and T wakes. T has heard the same in both, and the configuration store holds the same, since it takes no part in a commit. So T must do the same in both.
If it serves its record, then in the second run a read misses an acknowledged update. The same holds for a former holder.

The ways out are to let updates wait for T, or to keep word of them on something that outlives the three. The store could be told of just the first update
after a member begins to trail. That would help only a cluster that is idle from then on, and updates would wait whenever the store is down. It was not built.
[Bug 192](bug-192-salvage-gives-up-a-trailing-survivor.md) has the cases in which a survivor does know.

**Fix.** The records are handed over exactly. A NaN other than the usual one is written with its bits, which `load` reads. Each file has a BLAKE3 checksum beside it,
which `load` checks. It is not in the file, so that other programs can still read that. A file with no checksum, as 1839ed06 wrote it, loads as before.

**Test.** `the_file_keeps_every_bit_and_is_refused_if_it_has_changed`.

**Cost.** The salvage reads each file twice more, and the load once.
