# Bug 237: a transaction that only read succeeded after its generation had ended

A model that tested 1839ed06 found it.

**Cause.** Only updates depended on the guard, and such a transaction sends none.

**Fix.** A member's transaction reads the guard's record with its own, which costs one more record in each read.

**Test.** `test_a_transaction_that_only_reads_is_fenced_too` in `bindings/python/tests/test_fence.py`.
