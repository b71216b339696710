# Bug 318: a large keyed update that named a lost record was left half done

A model that tested 7fffed03 found it. It changed 147,456 records, and then failed as `Partial`.

**Cause.** Loads looked for lost records before their first step, but updates in pieces did not.

**Fix.** They do so too, and fail with `Lost`.

**Test.** `only_an_operator_gives_shards_up_and_nothing_then_takes_their_records_for_zeros` in `crates/cli/tests/failover/salvage.rs`.
