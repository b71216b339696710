# Bug 281: `update_each` waited for room far past its timeout

A model that tested 49c0676d found it. One row with a timeout of 1 s took 15 s, behind 16,384 that were stalled.

**Cause.** The wait for room was added to the call's time only once it was over.

**Fix.** The deadline of [bug 277](bug-277-awaited-arrays-time-out-early.md) runs through any wait.

**Test.** `test_a_blocking_array_waits_for_room_only_until_its_deadline` in
`bindings/python/tests/test_awaiting_together.py`.
