# Bug 278: one awaited array held up every other call of its `AsyncClient`

A model that tested 49c0676d found it. With two machines left, a read waited 14.5 s behind an array of updates.

**Cause.** One thread carries all the awaited calls, and it waited inside them: for room in `update_each` and `read_each`,
for the answer to a question about a table, and for its turn at the client.

**Fix.** It waits for none of these.

- What is left of an array becomes an *errand* (`bindings/python/src/errands.rs`), which gets a step after each poll.
- A call that must ask about a table is put off, and made again after the answer (`crates/farline/src/carried.rs`). One
  question serves all the calls that were made before it.
- While another thread has the client, calls still end at their deadlines, and what has ended is reported every 0.1 s.

Errands take turns. In the order of arrival, a single row would time out behind an array that takes minutes. They are
stepped in Rust, since a call from Python for each would have to win the GIL back each time.

**Tests.** In `bindings/python/tests/test_awaiting_together.py`: `test_reads_go_on_while_a_long_array_waits_for_a_third_machine`,
`test_a_call_ends_at_its_deadline_whatever_the_others_wait_for`, `test_so_it_does_while_another_thread_has_the_client` and
`test_closing_a_client_ends_the_calls_that_wait`. The second caught a mistake of the first try, in which an array that had
sent no row raised `IncompleteError` in place of `TimedOutError`.

**Cost.** An awaited array that does not fit at once is copied. Arrays that are awaited together all end at about the same
time, where the first used to end early.
