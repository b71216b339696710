# Bug 241: an `AsyncClient`'s `outcome` held up all its other tasks

A model that tested 1839ed06 found it, with two machines left.

**Cause.** The inquiry kept the client for as long as it waited.

**Fix.** It looks every 5 ms whether the answer is there, and leaves the client to the others in between.

**Test.** `test_many_updates_are_cancelled_together_and_an_inquiry_holds_no_other_call_up` in
`bindings/python/tests/test_awaiting.py`.
