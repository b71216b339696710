# Bug 364: a refused row of `update_each` was true

**Cause.** NumPy calls a record true if any of its fields is not zero, and a refused row has `refused` set.

**Fix.** The rows have a type of their own, whose truth is `committed`. That alone left `bool` of an array of one row,
`count_nonzero`, `nonzero` and `where` wrong, since those ask the dtype's compiled code. So the array has a class of its own too.
`all`, `any` and `sum` of records were errors already. `asarray` drops the array's class, and `tolist` gives plain tuples, which are true.

**The others of its kind.** The report of `verify` was a dictionary, and so true with any number of differences. It is now false if it has one.
A pending result and a receipt stay true, because `if previous:` is how a program tells them from `None`.

**Test.** `bindings/python/tests/test_misuse.py`.
