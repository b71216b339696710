# Bug 338: members whose threads served a queue each waited for ever

A tester (a model) found it in Python, with two members and no fault.

**Cause.** A `claim` that waited for another member's task kept the client's turn. So the member's other thread could not
`finish` the task that the other member was waiting for.

**Fix.** `claim_step` returns where `claim` would sleep, and Python sleeps without the turn. In Rust and C a client is in one
call at a time by the program's own lock, so those wait as before.

**Test.** `a_claim_that_waits_lets_the_members_other_threads_finish` in `test_group.py` fails without the fix.

A collective call still keeps the turn while it waits. The documents say that it does not wait for the member's updates, so those
must have ended before it.
