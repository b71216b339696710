# Bug 242: cancelling 40,000 updates froze the event loop

A model that tested 1839ed06 found it, while the nodes stalled.

**Cause.** Each cancellation looked at every update in flight.

**Fix.** All that are cancelled in one turn of the loop share one look.

**Test.** `test_many_updates_are_cancelled_together_and_an_inquiry_holds_no_other_call_up` in
`bindings/python/tests/test_awaiting.py`.
