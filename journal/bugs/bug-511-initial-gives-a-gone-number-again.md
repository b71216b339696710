# Bug 511: `initial=` gave a gone community's number to a new one

A tester (a model) found that the fix of bug 449 missed it, and acc21263 has it too. The highest community merged on the second day, and strangers got its number on the third.
It is fixed for the array that the call returns, and open for labels that have been stored as bare numbers.

**Cause.** An array of labels had nothing like the `.next` note beside a file.

**Fix.** If the labels lack the highest number that was given, their dtype's metadata has the next one, and `initial` is searched for that. Any other result is as it was.
With NumPy 2.4 the note outlasts `copy`, slices, `np.pad`, a pickle and a column of pandas. `astype`, `np.concatenate`, `tolist` and a table lose it. So does `np.save`, which warns of that.

**Why bare numbers cannot be enough.** Let a new community come on the second day and go on the third, while all others keep their members. The labels of the third day are then those of the first.
So a call that has only its arguments cannot tell a second day from a fourth. It must give different numbers to all the different communities that could arise, and there are exponentially many. Small numbers need a memory.

**Options.**

- *A hash of the members as the number* needs no memory, and was tried. It passed the bug's case with lists. But the new community was 2551395210211442468, so `np.bincount(labels)` failed, and a field of `u4` and
  a column of floats both changed it silently. That harms every user of `initial`, to spare those whose highest community goes. A shorter hash only makes the bug rarer.
- *A note in the user's home, found by the labels' digest,* was dropped on paper. A seed would no longer decide the result, and another machine or one edited label would miss the note.
- *To give a surviving community the highest number* would break the promise that it keeps its own.
- *A subclass of `ndarray`* would carry the note as far as the dtype does, but shows in every result that is computed from the labels.

**Left.** Who stores the labels must keep the highest number too, and give it in `initial` after the last vertex. `farline leiden --from --into` does all that by itself.

**Tests.** `test_a_gone_communitys_number_is_not_given_again_on_any_later_day`. `checks/known/initial-gives-a-gone-number-again.py` now passes lists, and is still expected to fail.

**Cost.** `np.save` warns on the days on which there is a note.
