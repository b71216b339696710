# Bug 210: Python refused a list of ids that mixed its own integers with NumPy's

A model that tested 1839ed06 found it, with `[vertex, record["label"]]`. The other parts of this bug concern files.

**Cause.** NumPy makes floats of such a list, and only Python's own integers were rescued from that.

**Fix.** Integers of any kind are, also negative ones.

**Test.** `test_a_list_may_mix_integers_of_all_kinds` in `bindings/python/tests/test_records.py`.
