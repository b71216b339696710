# Bug 243: a transaction that read ten fields many times was refused as too large

A model that tested 1839ed06 found it.

**How it showed.** A transaction read the sizes of 140,000 neighbours' communities, of which there were ten, and failed as `Invalid`.

**Cause.** Each `get` added a condition, though an earlier one had already fixed that field.

**Fix.** Only the first `get` of a field adds one.

**Test.** `a_field_that_is_read_many_times_is_one_condition` in `crates/cli/tests/client/transactions.rs`, which failed without the fix.

**Cost.** One entry in a hash set for each field that a transaction reads.
