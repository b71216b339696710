# Bug 366: copies of an `Update` shared their steps

**Cause.** `copy.copy` copies an object's references, and so shared the list.

**Fix.** An update gives its state as plain data, which serves `copy`, `deepcopy` and `pickle` alike. One with a `fetch_add` is refused,
since both would fill one receipt. Receipts, pending results, transactions and local clusters shared their state in the same way, and now
refuse to be copied. Clients and groups did already. Copies of tables, fields and snapshots were independent.

**Test.** `bindings/python/tests/test_misuse.py`.
