# Bug 489: half of an exchange was kept as the whole

A tester of the clients (a model) found it in acc21263. A caller of `exchange_step` gave `keep` in later steps but not in the first.

**Cause.** The steps' names were compared only once keeping had begun.

**Fix.** They are compared from the first step on, and the call is refused.

**Test.** `an_exchange_cannot_begin_to_be_kept_midway`.
