# Bug 240: members in Python and C could not make one `all_reduce`

A model that tested 1839ed06 found it.

**Cause.** Python made a call of its own, in order to find out whether its members had brought the same type.

**Fix.** It makes the common call. If the calls differ, all members see that at the same barrier, and those in Python
then agree on a type.

**Test.** `test_integers_are_combined_exactly_or_not_at_all` in `bindings/python/tests/test_group.py`.
