# Bug 367: `all_reduce` added arrays of different shapes

**Cause.** Python flattened the arrays, and the library compared only their lengths and types.

**Fix.** The shape goes with the values, and all members get an error if the shapes differ. A number counts as a row of one, so that it still
meets Rust's and C's arrays. The first fix compared the shapes in Python, in the path for unlike types. That took three meetings for each array
of several dimensions, where the library's comparison takes one. `gather` and `exchange` carry bytes, and combine nothing.

**Test.** `bindings/python/tests/test_misuse.py`.
