# Bug 64: a pause in a transaction's closure was not counted

**How it showed.** A process was stopped for 5 s in the closure of `transact`. The transaction then committed, over a newer value. The review of 25be620 found it.

**Cause.** The time in a closure was excused, since it cannot be told from work.

**Fix.** A transaction counts as handed over when `transact` is called, and all its pauses [add up](bug-63-short-pauses.md) from then.
A tester found that stops of 0.2 s still let a transaction of 1,000 reads land late. So until it begins to commit, a transaction counts every wait of over 100 ms.
A process that is stopped again and again for less than that cannot be told from a slow one, and is still not caught.

**Test.** `a_pause_in_a_transactions_closure_counts` in `crates/cli/tests/client`.

**Cost.** A closure that computes for over 1.1 s without reading, and changes something, now ends as `Paused`, unless the caller has set `resend_after_pause`.
