# Bug 236: a receipt kept the value of an earlier call

A model that tested 1839ed06 found it. An update that had not happened seemed to have handed out the last id again.

**Cause.** Only the engine made a receipt blank, and a call can end before its update gets there.

**Fix.** The failure of a submission does so too, and so do `apply`, `finish` and the start of an `AsyncClient`'s call.

**Tests.** `a_receipt_does_not_keep_the_value_of_an_earlier_call` in `crates/cli/tests/group/keyed.rs`, and one in
`bindings/python/tests/test_awaiting.py`.
