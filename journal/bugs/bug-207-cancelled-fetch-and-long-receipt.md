# Bug 207: a cancelled `fetch_add` lost its value, and a receipt could be too long

A model that tested 1839ed06 found both.

**Causes.** An `AsyncClient` gave every cancelled update the account of `update`. A fetch whose lengths add up to one
was taken for a single id, which stands for all rows.

**Fix.** The account is made by the function that makes the call's result. A fetch with lengths has as many receipts as
those add up to.

**Tests.** `test_a_fetch_that_is_cancelled_when_it_has_committed_gives_its_value` in
`bindings/python/tests/test_awaiting.py`, and the last test of `test_counters.py`.
