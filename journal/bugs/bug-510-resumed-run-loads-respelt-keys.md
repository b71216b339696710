# Bug 510: a run that acc21263 had begun loaded respelt keys after the upgrade

A tester (a model) found that the fix of bug 448 missed it. With vertices such as `1.0`, `--into` added 20,000 keys such as `1`, and left the real ones stale.

**Cause.** Format 2 does not say whether names were respelt, and that was read as "no".

**Fix.** It is read as "not known". A run that loads into a table of names then reads its files again, as one under other rules does, and is refused if they were, or if a part is away.

**Test.** `a_run_whose_names_an_earlier_release_has_respelt_loads_no_keys`, on a checkpoint that acc21263 has written.

**Cost.** Such a run reads its files once more. No release has written format 3, whose state has changed.
