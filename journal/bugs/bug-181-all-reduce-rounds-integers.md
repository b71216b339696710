# Bug 181: Python's `all_reduce` rounded integers, and counted masked items

A model that tested 1839ed06 found it, with `[labels.sum(), len(labels)]`.

**Cause.** NumPy makes floats of signed and unsigned integers together, and `asarray` drops a mask.

**Fix.** Integers stay exact, within a member and between members, or are refused if no type of 64 bits holds them.
Masked items are left out, as NumPy's own sums do. They were first refused, but by bug 180 that ends the generation of a
program that adds up `Receipt.values()`. Calls that send bytes refuse masked items.

**Test.** `test_integers_are_combined_exactly_or_not_at_all` in `bindings/python/tests/test_group.py`.
