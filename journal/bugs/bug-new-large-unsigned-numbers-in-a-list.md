# Python refused a list of unsigned numbers that held both small and very large ones

Found by a tester, who attacked [the fix for values that NumPy changes](bug-new-masked-records-in-a-list.md).

**How it showed.** `[2**63, 1]` was refused for a field of type `u8`, though both fit. Any list of hashes is like that.

**Cause.** NumPy takes one for unsigned and the other for signed, and so makes floats of both.

**Fix.** A list of Python's integers, none of them negative, becomes an array of unsigned numbers where NumPy would make floats.

**Test.** `test_a_list_may_hold_both_small_and_the_largest_unsigned_numbers` in `bindings/python/tests/test_bad_input.py` failed before the fix.

**Cost.** Such a list is converted twice.
