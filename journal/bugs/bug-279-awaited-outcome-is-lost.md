# Bug 279: a cancelled `AsyncClient.outcome` could lose the answer

A model that tested 49c0676d found it, with a `wait_for` around `outcome` and then a second `asyncio.run`.

**Cause.** The client gives each answer once, and the inquiry left it in a future of the first loop. That future was kept
even when it had only timed out.

**Fix.** The answer stays with the client until a task has really had it (`bindings/python/src/inquiry.rs`). Any loop, any
`AsyncClient` and the blocking `outcome` find it there. A timeout is not kept.

**Test.** `test_a_cancelled_inquiry_leaves_the_answer_to_the_next_call` in
`bindings/python/tests/test_awaiting_together.py`.
