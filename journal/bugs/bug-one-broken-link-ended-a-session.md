# One broken link to the relay ended a writer's session

A developer found it while tracing [bug 70](bug-70-overload-feeds-on-itself.md). No answer was wrong.

**How it showed.** Under overload a worker left its relay for being late. Its writer then joined again, which cost it about a second, all its updates under way, and half its window.

**Cause.** A batch repeated four broken requests in all, and took a fifth as a sign that a node was gone. But a batch makes a request to each member, and they all share the link to the relay. So with five members or more, one break was enough.

**Fix.** Each request may be repeated four times (`client/commit/batch.rs`).

**Test.** The story `a_writer_keeps_its_session_when_all_the_requests_of_a_batch_break_together`.

**Cost.** A batch with several requests to a node that is gone repeats each of them four times before its writer joins again. No format changed.
