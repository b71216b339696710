# Bug 64: a pause in a transaction's closure was not counted

**How it showed.** A process was stopped for 5 s in the closure of `transact`. The transaction then committed, over a newer value. The review of 25be620 found it.

**Cause.** The time in a closure was excused, since it cannot be told from work.

**Fix.** A transaction counts as handed over when `transact` is called, and all its pauses [add up](bug-63-short-pauses.md) from then.

**Test.** `a_pause_in_a_transactions_closure_counts` in `crates/cli/tests/client`.

**Cost.** A closure that computes for over 1.1 s without reading, and changes something, now ends as `Paused`, unless the caller has set `resend_after_pause`.
